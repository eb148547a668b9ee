#include "client/requests/stages/space_stage.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/requests/partial_blocks.h"
#include "client/requests/stages/request_stages.h"

namespace petal {

SpaceStage::SpaceStage(const StageContext& context)
    : Stage(context), space_checker_(context_, segments_, [this](Request& request) {
        request.status.ok() ? AdmitWrite(request) : RefuseWrite(request);
      }) {}

void SpaceStage::ClaimSpace(Request& request) {
  request.claim_layer = request.was_withdrawn ? request.layer : stages_.cut.GetHeadLayer();
  if (!space_checker_.TryClaim(request)) return space_checker_.StartCheck(request);
  AdmitWrite(request);
}

void SpaceStage::AdmitWrite(Request& request) {
  if (request.kind == Request::Kind::kFill) return stages_.fill.PrepareFill(request);
  if (!request.was_withdrawn) return stages_.partial_block.ReadEdges(request);
  if (request.ownership_period == stages_.replication.GetOwnershipPeriod())
    return stages_.replication.IssueWrite(request);
  space_checker_.ReleaseClaims(request);
  request.status = MakeTakeoverError();
  RefuseWrite(request);
}

void SpaceStage::RefuseWrite(Request& request) {
  if (!request.was_withdrawn && request.issued_part_count == 0)
    return stages_.ordering.Finish(request);
  if (absl::IsResourceExhausted(request.status)) {
    if (request.GetBlocks().GetCount() == 1) return RefuseUnlessStored(request);
    request.status = absl::FailedPreconditionError(GetMessage(request.status));
  }
  request.was_withdrawn ? stages_.cut.FinishInLayerOrder(request)
                        : stages_.ordering.Finish(request);
}

// A replica may have applied a withdrawn write just before the seal. It must then succeed.
void SpaceStage::RefuseUnlessStored(Request& request) {
  stages_.read.ReadBlock(
      request.GetBlocks().begin, [this, &request](const Status& status, ByteSpan data) {
        std::vector<uint8_t> content = request.edge_blocks;
        content.resize(kBlockSize);
        if (request.sends_patches) std::ranges::copy(data, content.begin());
        if (request.length == kBlockSize || request.sends_patches)
          ApplyToBlock(request, request.GetBlocks().begin, content);
        if (!status.ok()) {
          request.status = status;
        } else if (request.ownership_period != stages_.replication.GetOwnershipPeriod()) {
          request.status = MakeTakeoverError();
        } else if (!std::ranges::equal(data, content)) {
          UnmergeRequests(request);
        } else {
          request.status = absl::OkStatus();
          return IsRepeatedlyRefused(request) ? ClaimSpace(request)
                                              : stages_.replication.IssueWrite(request);
        }
        stages_.cut.FinishInLayerOrder(request);
      });
}

// It keeps its layer and still counts as issued, so that no snapshot contains a part of it.
void SpaceStage::RestartWrite(Request& request) {
  MarkCovered("client.withdraw_write");
  request.was_withdrawn = true;
  // Only for a single block can a read show that the write has changed nothing.
  const bool may_fail = IsRepeatedlyRefused(request) && request.GetBlocks().GetCount() == 1;
  // Repeated zeros cannot be limited to their missing parts.
  if (may_fail || (request.RepeatsZeros() && request.may_be_overwritten))
    return RefuseWrite(request);
  request.early_stripes.clear();
  request.status = absl::OkStatus();
  stages_.confirmation.WaitForLeases(request);
}

void SpaceStage::AbortWrites(const Status& status) {
  for (Request* request : space_checker_.CancelAll()) {
    request->status = status;
    RefuseWrite(*request);
  }
}

}  // namespace petal
