// Passes the requests of a RequestPipeline to a successor process.
//
// A replica may already hold an issued part under its sequence number, so issued writes are copied
// exactly. Nothing that a request does before it is issued has an effect, so the others start
// again. The exception is an overtaken read, which has taken effect on some of its blocks.

#include <algorithm>
#include <map>
#include <set>

#include "client/requests/request_pipeline.h"
#include "client/saved_client.pb.h"
#include "client/saved_time.h"
#include "protocol/conversions.h"
#include "protocol/range_set.h"

namespace petal {
namespace {

static_assert(static_cast<int>(SegmentWrite::Outcome::kStored) == pb::SavedSegmentWrite::STORED &&
              static_cast<int>(SegmentWrite::Outcome::kUnreplicated) ==
                  pb::SavedSegmentWrite::UNREPLICATED &&
              static_cast<int>(SegmentWrite::Outcome::kUnknown) == pb::SavedSegmentWrite::UNKNOWN);

// The requester of a restored write, unless a connection adopts it.
class ClosedRequester final : public Requester {
 public:
  State CheckOpenSince(Time /*time*/) override { return State::kClosed; }
};

void SaveBlocks(SegmentBlocks part, pb::SavedBlocks& saved) {
  saved.set_segment(part.segment);
  saved.set_begin(part.blocks.begin);
  saved.set_end(part.blocks.end);
}

BlockRange RestoreBlocks(const pb::SavedBlocks& saved) { return {saved.begin(), saved.end()}; }

bool IsSubspan(ByteSpan part, ByteSpan whole) {
  return std::less_equal()(whole.data(), part.data()) &&
         std::less_equal()(part.data() + part.size(), whole.data() + whole.size());
}

void SaveSegmentWrite(uint32_t segment, const SegmentWrite& write, pb::SavedSegmentWrite& saved) {
  const Request& request = *write.request;
  saved.set_request(request.id);
  SaveBlocks({segment, write.blocks}, *saved.mutable_blocks());
  saved.set_layer(write.layer);
  saved.set_operation(static_cast<uint32_t>(write.operation));
  saved.set_is_sent(write.is_sent);
  saved.set_outcome(static_cast<pb::SavedSegmentWrite::Outcome>(write.outcome));
  if (write.operation == IoOperation::kPatch) saved.set_patch_length(write.data.size());
  saved.set_needs_base(write.needs_base);
  if (write.data.empty()) return;
  if (IsSubspan(write.data, request.edge_blocks)) {
    return saved.set_edge_blocks_offset(write.data.data() - request.edge_blocks.data());
  }
  PETAL_CHECK(IsSubspan(write.data, request.write_data));
  saved.set_data_offset(write.data.data() - request.write_data.data());
}

ByteSpan FindSegmentWriteData(const pb::SavedSegmentWrite& saved, const Request& request) {
  if (request.kind == Request::Kind::kFill) return request.write_data;
  const uint64_t length = saved.patch_length() != 0
                              ? saved.patch_length()
                              : RestoreBlocks(saved.blocks()).GetCount() * kBlockSize;
  if (saved.has_data_offset()) return request.write_data.subspan(saved.data_offset(), length);
  if (!saved.has_edge_blocks_offset()) return {};
  return ByteSpan(request.edge_blocks).subspan(saved.edge_blocks_offset(), length);
}

WritePayload GetPayload(const Request& request) {
  return {&request, request.id, request.start_time, request.write_data};
}

void SaveRequest(const Request& request, bool has_segment_writes, PayloadStore* payloads,
                 pb::SavedRequest& saved) {
  saved.set_id(request.id);
  if (request.kind == Request::Kind::kWrite) saved.set_kind(pb::SavedRequest::WRITE);
  if (request.kind == Request::Kind::kZero) saved.set_kind(pb::SavedRequest::ZERO);
  if (request.kind == Request::Kind::kFill) saved.set_kind(pb::SavedRequest::FILL);
  if (request.kind == Request::Kind::kExtents) saved.set_kind(pb::SavedRequest::EXTENTS);
  saved.set_offset(request.offset);
  saved.set_length(request.length);
  saved.set_layer(request.layer);
  const bool has_result = request.is_merged && !request.IsWrite();
  if (const auto offset = payloads ? payloads->SavePayload(GetPayload(request)) : std::nullopt) {
    saved.set_payload_offset(*offset);
    saved.set_payload_length(request.write_data.size());
  } else {
    *saved.mutable_data() = AsStringView(has_result ? request.read_buffer : request.write_data);
  }
  saved.set_start_time(SaveTime(request.start_time));
  saved.set_admission_time(SaveTime(request.admission_time));
  saved.set_overtake_time(SaveTime(request.overtake_time));
  saved.set_suspension_deadline(SaveTime(request.suspension_deadline));
  if (request.IsIssuedWrite() || request.is_merged)
    *saved.mutable_status() = Encode(request.status);
  *saved.mutable_edge_blocks() = AsStringView(request.edge_blocks);
  for (const auto& [segment, ranges] : request.whiteouts) {
    for (const BlockRange blocks : ranges) SaveBlocks({segment, blocks}, *saved.add_whiteouts());
  }
  saved.set_sends_patches(request.sends_patches);
  saved.set_ownership_period(request.ownership_period);
  saved.set_was_withdrawn(request.was_withdrawn);
  saved.set_issued_part_count(request.issued_part_count);
  saved.set_issue_layer(request.issue_layer);
  for (const SegmentBlocks& part : request.missing_parts)
    SaveBlocks(part, *saved.add_missing_parts());
  saved.set_may_be_overwritten(request.may_be_overwritten);
  saved.set_refusal_count(request.refusal_count);
  SaveBlocks({.blocks = request.unissued_blocks}, *saved.mutable_unissued_blocks());
  saved.set_are_unissued_blocks_zeroed(request.are_unissued_blocks_zeroed);
  saved.mutable_early_stripes()->Add(request.early_stripes.begin(), request.early_stripes.end());
  for (const Request* merged : request.merged_requests) saved.add_merged_requests(merged->id);
  if (!request.merged_requests.empty())
    *saved.mutable_unmerged_data() = AsStringView(request.unmerged_data);
  saved.set_is_merged(request.is_merged);
  if (!has_segment_writes) return;
  for (const SpaceClaim& claim : request.space_claims) {
    pb::SavedRequest::Claim& saved_claim = *saved.add_space_claims();
    saved_claim.set_store(claim.store->id);
    saved_claim.set_byte_count(claim.byte_count);
    saved_claim.set_is_reserved(claim.is_reserved);
  }
}

// Restores all but `merged_requests` and `space_claims`. Moves the data out of `saved`.
void RestoreRequest(pb::SavedRequest& saved, PayloadStore* payloads, Request& request) {
  static ClosedRequester closed_requester;
  request.id = saved.id();
  if (saved.kind() == pb::SavedRequest::WRITE) request.kind = Request::Kind::kWrite;
  if (saved.kind() == pb::SavedRequest::ZERO) request.kind = Request::Kind::kZero;
  if (saved.kind() == pb::SavedRequest::FILL) request.kind = Request::Kind::kFill;
  if (saved.kind() == pb::SavedRequest::EXTENTS) request.kind = Request::Kind::kExtents;
  request.offset = saved.offset();
  request.length = saved.length();
  request.layer = saved.layer();
  request.on_done = [](const Status&) {};
  request.restored_buffers = std::make_unique<Request::RestoredBuffers>();
  auto& [data, unmerged_data, allocated, payload, read_progress] = *request.restored_buffers;
  request.allocated = &allocated;
  data = std::move(*saved.mutable_data());
  unmerged_data = std::move(*saved.mutable_unmerged_data());
  if (request.IsWrite()) {
    request.write_data = AsBytes(data);
    if (saved.payload_length() != 0) {
      payload = payloads->LoadPayload(saved.payload_offset(), saved.payload_length());
      request.write_data = {payload.get(), saved.payload_length()};
    }
    request.unmerged_data = AsBytes(unmerged_data);
    request.requester = &closed_requester;
  }
  request.start_time = RestoreTime(saved.start_time());
  request.admission_time = RestoreTime(saved.admission_time());
  request.overtake_time = RestoreTime(saved.overtake_time());
  request.suspension_deadline = RestoreTime(saved.suspension_deadline());
  request.status = Decode(saved.status());
  request.edge_blocks.assign(saved.edge_blocks().begin(), saved.edge_blocks().end());
  for (const pb::SavedBlocks& part : saved.whiteouts()) {
    request.whiteouts[part.segment()].push_back(RestoreBlocks(part));
  }
  request.sends_patches = saved.sends_patches();
  request.ownership_period = saved.ownership_period();
  request.was_withdrawn = saved.was_withdrawn();
  request.issued_part_count = saved.issued_part_count();
  request.issue_layer = saved.issue_layer();
  for (const pb::SavedBlocks& part : saved.missing_parts()) {
    request.missing_parts.push_back({part.segment(), RestoreBlocks(part)});
  }
  request.may_be_overwritten = saved.may_be_overwritten();
  request.refusal_count = saved.refusal_count();
  request.unissued_blocks = RestoreBlocks(saved.unissued_blocks());
  request.are_unissued_blocks_zeroed = saved.are_unissued_blocks_zeroed();
  request.early_stripes = {saved.early_stripes().begin(), saved.early_stripes().end()};
  request.is_merged = saved.is_merged();
  if (!saved.has_read_progress()) return;
  read_progress.emplace();
  for (const pb::SavedBlocks& part : saved.read_progress().finished_blocks())
    request.finished_parts.push_back({part.segment(), RestoreBlocks(part)});
  for (const pb::SavedBlocks& part : saved.read_progress().parent_blocks())
    read_progress->parent_parts.push_back({part.segment(), RestoreBlocks(part)});
  for (const pb::SavedBlocks& part : saved.read_progress().allocated_blocks())
    read_progress->allocated.push_back(RestoreBlocks(part));
}

}  // namespace

void RequestPool::SaveState(const std::set<const Request*>& requests_with_segment_writes,
                            pb::SavedPipeline& saved) const {
  for (const Request* request : requests_.ListUsedObjects()) {
    if (!request->IsSavable()) continue;
    SaveRequest(*request, requests_with_segment_writes.contains(request),
                context_.GetPayloadStore(), *saved.add_requests());
  }
}

void RequestPool::ListPayloads(std::vector<WritePayload>& payloads) const {
  for (const Request* request : requests_.ListUsedObjects()) {
    // A merge replaces the data of a write within one block.
    if (request->IsSavable() && request->kind == Request::Kind::kWrite &&
        request->length > kBlockSize)
      payloads.push_back(GetPayload(*request));
  }
}

void RequestPool::RestoreState(pb::SavedPipeline& saved) {
  for (pb::SavedRequest& saved_request : *saved.mutable_requests()) {
    Request& request = requests_.Acquire();
    RestoreRequest(saved_request, context_.GetPayloadStore(), request);
    restored_requests_[request.id] = &request;
    last_request_id_ = std::max(last_request_id_, request.id);
  }
  for (const pb::SavedRequest& saved_request : saved.requests()) {
    Request& request = GetRestoredRequest(saved_request.id());
    for (const DiskRequestId id : saved_request.merged_requests()) {
      request.merged_requests.push_back(&GetRestoredRequest(id));
    }
    for (const pb::SavedRequest::Claim& claim : saved_request.space_claims()) {
      ChargeClaim({&context_.GetCondition(claim.store()), claim.byte_count(), claim.is_reserved()},
                  request);
    }
  }
}

std::vector<Request*> RequestPool::FinishRestoring() {
  std::vector<Request*> snapshot_reads;
  for (const auto& [id, request] : std::exchange(restored_requests_, {})) {
    if (request->IsWrite()) continue;
    if (request->kind == Request::Kind::kRead && request->read_buffer.empty()) {
      std::string& data = request->restored_buffers->data;
      data.resize(request->length);
      request->read_buffer = {reinterpret_cast<uint8_t*>(data.data()), data.size()};
    }
    if (request->layer != kTopLayer && request->admission_time != Time::max())
      snapshot_reads.push_back(request);
  }
  return snapshot_reads;
}

std::set<const Request*> ReplicationStage::SaveState(pb::SavedPipeline& saved) const {
  saved.set_ownership_period(ownership_period_);
  std::set<const Request*> requests_with_segment_writes;
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    for (const SegmentWrite& write : segments_[index].GetWrites()) {
      SaveSegmentWrite(index, write, *saved.add_segment_writes());
      requests_with_segment_writes.insert(write.request);
    }
  }
  return requests_with_segment_writes;
}

void ReplicationStage::RestoreState(const pb::SavedPipeline& saved) {
  ownership_period_ = saved.ownership_period();
  for (const pb::SavedSegmentWrite& write : saved.segment_writes()) {
    Request& request = stages_.pool.GetRestoredRequest(write.request());
    segments_.at(write.blocks().segment())
        .RestoreWrite(
            {.blocks = RestoreBlocks(write.blocks()),
             .layer = write.layer(),
             .data = FindSegmentWriteData(write, request),
             .on_done = BeginWritePart(request),
             .request = &request,
             .operation = static_cast<IoOperation>(write.operation()),
             .patch_offset = static_cast<uint32_t>(write.edge_blocks_offset() % kBlockSize),
             .needs_base = write.needs_base(),
             .is_sent = write.is_sent(),
             .outcome = static_cast<SegmentWrite::Outcome>(write.outcome())});
  }
}

void ReadStage::SaveState(pb::SavedPipeline& saved) const {
  std::map<DiskRequestId, const Request*> overtaken_reads;
  stages_.ordering.GetLock().ForEachRequest([&](const Request& request) {
    if (!request.IsWrite() && request.pending_part_count != 0 && request.overtake_time != Time())
      overtaken_reads[request.id] = &request;
  });
  for (pb::SavedRequest& saved_request : *saved.mutable_requests()) {
    const auto entry = overtaken_reads.find(saved_request.id());
    if (entry != overtaken_reads.end()) SaveProgress(*entry->second, saved_request);
  }
}

void ReadStage::SaveProgress(const Request& request, pb::SavedRequest& saved) const {
  pb::SavedReadProgress& saved_progress = *saved.mutable_read_progress();
  for (const SegmentBlocks& part : request.finished_parts)
    SaveBlocks(part, *saved_progress.add_finished_blocks());
  const bool is_query = request.kind == Request::Kind::kExtents;
  std::vector<uint8_t> data(request.read_buffer.begin(), request.read_buffer.end());
  std::vector<BlockRange> allocated = is_query ? *request.allocated : std::vector<BlockRange>();
  Status status = request.status;
  for (const CloneReader::Progress& progress : clone_reader_.ListProgress(request.id)) {
    status.Update(progress.status);
    RangeSet finished;
    finished.Add(progress.blocks);
    for (const BlockRange blocks : progress.own_parts) finished.Remove(blocks);
    for (const BlockRange blocks : progress.parent_parts) {
      finished.Remove(blocks);
      SaveBlocks({progress.segment, blocks}, *saved_progress.add_parent_blocks());
    }
    for (const BlockRange blocks : finished.ListRanges(progress.blocks, finished.GetRangeCount()))
      SaveBlocks({progress.segment, blocks}, *saved_progress.add_finished_blocks());
    const SegmentBlocks part{progress.segment, progress.blocks};
    is_query ? AppendExtents(part, progress.payload, allocated)
             : CopyData(request, part, progress.payload, data);
  }
  for (const BlockRange blocks : allocated)
    SaveBlocks({.blocks = blocks}, *saved_progress.add_allocated_blocks());
  *saved.mutable_data() = AsStringView(data);
  *saved.mutable_status() = Encode(status);
}

void OrderingStage::SaveState(pb::SavedPipeline& saved) const {
  SaveRequestIds(lock_.ListRequests(), *saved.mutable_locked_requests());
}

void OrderingStage::RestoreState(const pb::SavedPipeline& saved) {
  for (const DiskRequestId id : saved.locked_requests())
    lock_.Acquire(stages_.pool.GetRestoredRequest(id));
}

std::vector<Request*> OrderingStage::QueueRestoredRequests() {
  std::vector<Request*> withdrawn_writes;
  std::vector<Request*> overtaken_reads;
  for (Request* request : lock_.ListRequests()) {
    request->is_started = request->IsIssuedWrite();
    if (request->restored_buffers != nullptr && request->restored_buffers->read_progress) {
      request->is_started = true;
      overtaken_reads.push_back(request);
    } else if (!request->is_started) {
      if (request->blocker_count == 0) ready_.push_back(request);
    } else if (request->pending_part_count == 0 &&
               std::ranges::count(stages_.cut.GetHeldWrites(), request) == 0) {
      withdrawn_writes.push_back(request);
    }
  }
  for (Request* read : stages_.pool.FinishRestoring()) ready_.push_back(read);
  for (Request* read : overtaken_reads) stages_.read.ResumeRead(*read);
  return withdrawn_writes;
}

void ConfirmationStage::SaveState(pb::SavedPipeline& saved) const {
  for (const auto& [request, time] : suspended_writes_) {
    pb::SavedPipeline::SuspendedWrite& write = *saved.add_suspended_writes();
    write.set_request(request->id);
    write.set_required_open_time(SaveTime(time));
  }
}

void ConfirmationStage::RestoreState(const pb::SavedPipeline& saved) {
  for (const pb::SavedPipeline::SuspendedWrite& write : saved.suspended_writes()) {
    suspended_writes_.emplace_back(&stages_.pool.GetRestoredRequest(write.request()),
                                   RestoreTime(write.required_open_time()));
  }
}

void ConfirmationStage::NotifyRestoredRequesters() {
  for (const auto& [request, time] : suspended_writes_) request->requester->HandleSuspendedWrite();
}

void CutStage::SaveState(pb::SavedPipeline& saved) const {
  SaveRequestIds(held_writes_, *saved.mutable_held_writes());
  saved.set_head_layer(head_layer_);
  saved.set_head_write_count(head_write_count_);
  saved.set_older_write_count(older_write_count_);
}

void CutStage::RestoreState(const pb::SavedPipeline& saved) {
  for (const DiskRequestId id : saved.held_writes())
    held_writes_.push_back(&stages_.pool.GetRestoredRequest(id));
  head_layer_ = saved.head_layer();
  head_write_count_ = saved.head_write_count();
  older_write_count_ = saved.older_write_count();
}

void RequestPipeline::SaveState(pb::SavedPipeline& saved) const {
  stages_.pool.SaveState(stages_.replication.SaveState(saved), saved);
  stages_.read.SaveState(saved);
  stages_.ordering.SaveState(saved);
  stages_.cut.SaveState(saved);
  stages_.confirmation.SaveState(saved);
  saved.set_disk_size(stages_.partial_block.GetDiskSize());
}

void RequestPipeline::RestoreState(pb::SavedPipeline& saved) {
  stages_.pool.RestoreState(saved);
  stages_.replication.RestoreState(saved);
  stages_.ordering.RestoreState(saved);
  stages_.cut.RestoreState(saved);
  stages_.confirmation.RestoreState(saved);
  SetDiskSize(saved.disk_size());
}

void RequestPipeline::AdoptRequest(DiskRequestId id, MutableByteSpan read_buffer,
                                   StatusCallback on_done, Requester* requester) {
  Request& request = GetRestoredRequest(id);
  request.on_done = std::move(on_done);
  if (request.IsWrite()) {
    request.requester = requester;
    return;
  }
  PETAL_CHECK(read_buffer.size() == request.length);
  request.read_buffer = read_buffer;
  std::ranges::copy(request.restored_buffers->data, read_buffer.begin());
}

void RequestPipeline::ResumeRestoredRequests() {
  const std::vector<Request*> withdrawn_writes = stages_.ordering.QueueRestoredRequests();
  if (!HasRequests()) return;
  for (Request* request : withdrawn_writes) {
    request->status = absl::ResourceExhaustedError("the segment has no space");
    stages_.space.RestartWrite(*request);
  }
  stages_.confirmation.NotifyRestoredRequesters();
  stages_.ordering.StartReadyRequests();
  stages_.confirmation.PollSuspendedWrites();
  stages_.ordering.ScheduleOvertaking(Duration::zero());
}

}  // namespace petal
