#pragma once

#include "client/requests/request_pool.h"
#include "client/requests/stages/confirmation_stage.h"
#include "client/requests/stages/cut_stage.h"
#include "client/requests/stages/fill_stage.h"
#include "client/requests/stages/ordering_stage.h"
#include "client/requests/stages/partial_block_stage.h"
#include "client/requests/stages/read_stage.h"
#include "client/requests/stages/replication_stage.h"
#include "client/requests/stages/space_stage.h"
#include "client/requests/stages/trim_stage.h"

namespace petal {

// The stages of one RequestPipeline. A request starts and ends in `ordering`. Between, it passes:
//
//   read, query   read
//   write         confirmation, space, partial_block, replication, cut
//   trim          confirmation, trim, space, partial_block, replication, cut
//   fill          confirmation, space, fill, replication, cut
struct RequestStages {
  RequestPool pool;
  OrderingStage ordering;
  ReadStage read;
  ConfirmationStage confirmation;
  TrimStage trim;
  SpaceStage space;
  PartialBlockStage partial_block;
  FillStage fill;
  ReplicationStage replication;
  CutStage cut;
};

}  // namespace petal
