// Passes the phases of an NBD connection to a successor process.

#include <algorithm>
#include <map>

#include "client/saved_time.h"
#include "gateway/nbd/nbd_negotiation.h"
#include "gateway/nbd/nbd_transmission.h"
#include "gateway/saved_gateway.pb.h"

namespace petal {

void NbdNegotiation::SaveState(pb::SavedNbdNegotiation& saved) const {
  if (state_ != State::kAwaitingClientFlags) saved.set_client_flags(client_flags_);
  saved.set_has_structured_replies(has_structured_replies_);
  saved.set_context_disk_name(contexts_.disk_name);
  saved.set_has_allocation_context(contexts_.has_allocation);
  saved.set_bitmap_layer(contexts_.bitmap_layer);
}

void NbdNegotiation::RestoreState(const pb::SavedNbdNegotiation& saved) {
  if (saved.has_client_flags()) state_ = State::kAwaitingOption;
  client_flags_ = saved.client_flags();
  has_tls_ = stream_->GetPeerIdentity() != nullptr;
  has_structured_replies_ = saved.has_structured_replies();
  contexts_ = {saved.context_disk_name(), saved.has_allocation_context(), saved.bitmap_layer()};
}

void ReplyStream::SaveState(pb::SavedReplyStream& saved) {
  UpdateOpenTime();
  saved.set_probe_count(probe_count_);
  saved.set_open_time(SaveTime(open_time_));
  saved.set_output_bytes(output_bytes_);
  for (const Output& output : outputs_) {
    pb::SavedReplyStream::Output& saved_output = *saved.add_outputs();
    saved_output.set_time(SaveTime(output.time));
    saved_output.set_offset(output.offset);
  }
}

void ReplyStream::RestoreState(const pb::SavedReplyStream& saved) {
  probe_count_ = saved.probe_count();
  open_time_ = RestoreTime(saved.open_time());
  output_bytes_ = saved.output_bytes();
  for (const auto& output : saved.outputs())
    outputs_.push_back({RestoreTime(output.time()), output.offset()});
}

// The log is saved as if it had been truncated.
void ConnectionFence::SaveState(pb::SavedConnectionFence& saved) const {
  if (role_ == Role::kWriter) saved.set_role(pb::SavedConnectionFence::WRITER);
  if (role_ == Role::kSuperseded) saved.set_role(pb::SavedConnectionFence::SUPERSEDED);
  Time conflict_time = group_->truncation_time_;
  for (const Access& access : group_->log_) {
    if (access.connection != this) conflict_time = std::max(conflict_time, access.arrival_time);
  }
  saved.set_conflict_time(SaveTime(conflict_time));
  saved.set_start_time(SaveTime(start_time_));
  for (const BlockRange bytes : foreign_ranges_.ListRanges()) {
    saved.add_foreign_range_bounds(bytes.begin);
    saved.add_foreign_range_bounds(bytes.end);
  }
  for (const Access& query : foreign_queries_) {
    saved.add_foreign_range_bounds(query.begin);
    saved.add_foreign_range_bounds(query.end);
  }
}

void ConnectionFence::RestoreState(const pb::SavedConnectionFence& saved) {
  if (saved.role() == pb::SavedConnectionFence::WRITER) role_ = Role::kWriter;
  if (saved.role() == pb::SavedConnectionFence::SUPERSEDED) role_ = Role::kSuperseded;
  group_->truncation_time_ = std::max(group_->truncation_time_, RestoreTime(saved.conflict_time()));
  if (saved.has_start_time()) start_time_ = RestoreTime(saved.start_time());
  const auto& bounds = saved.foreign_range_bounds();
  for (int index = 0; index + 1 < bounds.size(); index += 2)
    foreign_ranges_.Add(bounds[index], bounds[index + 1] - bounds[index]);
}

void NbdTransmission::SaveState(pb::SavedNbdTransmission& saved, std::string& input) {
  saved.set_has_structured_replies(features_.has_structured_replies);
  saved.set_has_allocation_context(features_.has_allocation_context);
  saved.set_export_size(features_.export_size);
  saved.set_bitmap_layer(features_.bitmap_layer);
  saved.set_is_direct(features_.is_direct);
  replies_.SaveState(*saved.mutable_replies());
  fence_.SaveState(*saved.mutable_fence());
  saved.set_is_disconnecting(is_disconnecting_);

  std::map<const NbdRequest*, pb::SavedNbdRequest*> saved_requests;
  const auto save_request = [&](const NbdRequest& request) {
    pb::SavedNbdRequest*& entry = saved_requests[&request];
    if (entry != nullptr) return entry;
    entry = saved.add_requests();
    *entry->mutable_header() = AsStringView(GetStructBytes(request.header));
    entry->set_error(static_cast<uint32_t>(request.error));
    entry->set_unassigned_length(request.unassigned_length);
    entry->set_replied_length(request.replied_length);
    entry->set_is_replied(request.is_replied);
    entry->set_is_current(&request == current_request_);
    return entry;
  };

  if (receiving_operation_ != nullptr && receiving_operation_->buffer) {
    // The successor receives this write again.
    const ByteSpan payload = receiving_operation_->GetData();
    input.insert(0,
                 AsStringView(payload.first(payload.size() - current_request_->unassigned_length)));
    input.insert(0, AsStringView(GetStructBytes(current_request_->header)));
  } else if (current_request_ != nullptr) {
    save_request(*current_request_);
  }
  if (IsIdle()) return;
  for (const NbdOperation* used : resources_.operations.ListUsedObjects()) {
    const NbdOperation& operation = *used;
    if (operation.owner != this || &operation == receiving_operation_) continue;
    pb::SavedNbdRequest::Operation& entry = *save_request(*operation.request)->add_operations();
    entry.set_offset(operation.offset);
    entry.set_length(operation.length);
    entry.set_disk_request(operation.disk_request);
  }
}

void NbdTransmission::RestoreState(const pb::SavedNbdTransmission& saved) {
  replies_.RestoreState(saved.replies());
  fence_.RestoreState(saved.fence());
  write_hold_.Cancel();
  is_disconnecting_ = saved.is_disconnecting();
  for (const pb::SavedNbdRequest& entry : saved.requests()) {
    NbdRequest& request = resources_.requests.Acquire();
    request = {.header = LoadStruct<nbd::RequestHeader>(AsBytes(entry.header())),
               .error = static_cast<nbd::Error>(entry.error()),
               .unassigned_length = entry.unassigned_length(),
               .replied_length = entry.replied_length(),
               .is_replied = entry.is_replied()};
    if (entry.is_current()) {
      current_request_ = &request;
      fence_.BeginRequest(request.header.offset, request.header.length);
    }
    for (const auto& operation : entry.operations()) {
      RestoreOperation(request, operation.offset(), operation.length(), operation.disk_request());
    }
  }
  // Until ResumeRestoredRequests.
  is_blocked_ = true;
  stream_->SetReadingPaused(true);
}

void NbdTransmission::RestoreOperation(NbdRequest& request, uint64_t offset, uint32_t length,
                                       DiskRequestId disk_request) {
  NbdOperation& operation =
      AddOperation(request, offset, length, GetChargedBytes(request.header, length));
  MutableByteSpan read_buffer;
  if (request.header.command == nbd::Command::kRead) {
    operation.buffer = resources_.buffers.Allocate(length);
    read_buffer = operation.GetData();
  } else if (IsLargeWrite(request.header)) {
    operation.ticket = std::make_unique<LargeWriteQueue::Ticket>(
        resources_.large_writes, usage_.GetDiskUsage().large_write_bytes, length,
        [&operation] { operation.ticket->MarkSubmitted(); }, /*on_expired=*/nullptr);
  }
  if (disk_request == 0) return repeated_operations_.push_back(&operation);
  operation.disk_request = disk_request;
  if (request.header.command == nbd::Command::kBlockStatus) {
    return disk_->AdoptExtentsRequest(disk_request, BindBlockStatus(operation));
  }
  disk_->AdoptRequest(disk_request, read_buffer, BindCompletion(operation), &fence_);
}

void NbdTransmission::ResumeRestoredRequests() {
  for (NbdOperation* operation : std::exchange(repeated_operations_, {}))
    SubmitOperation(*operation);
  Resume();
}

}  // namespace petal
