#pragma once

#include "blockstore/block_store.h"
#include "protocol/messages.pb.h"

namespace petal {

// Moves `records` into the fields and data of `message`.
void EncodeRecords(RecordSet records, pb::Records& message);

// Returns the records of `message` without their data. Fails unless they ascend.
StatusOr<std::vector<BlockRecord>> DecodeRecordFields(const pb::Records& message);

// Moves the records out of `message`. Fails unless they ascend and match the size of the data.
StatusOr<RecordSet> DecodeRecords(pb::Records& message);

}  // namespace petal
