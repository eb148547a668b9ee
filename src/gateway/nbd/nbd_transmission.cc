#include "gateway/nbd/nbd_transmission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "gateway/nbd/nbd_messages.h"

namespace petal {

using nbd::Command;
using nbd::Error;

namespace {

// Requests that need no operation, such as flushes, are limited by nothing else.
constexpr size_t kMaxStepsPerCall = 1024;

ConnectionFence::RequestKind GetRequestKind(Command command) {
  if (command == Command::kRead) return ConnectionFence::RequestKind::kRead;
  if (command == Command::kBlockStatus) return ConnectionFence::RequestKind::kQuery;
  return ConnectionFence::RequestKind::kWrite;
}

}  // namespace

NbdTransmission::NbdTransmission(Stream& stream, std::shared_ptr<Disk> disk, nbd::Features features,
                                 NbdResources& resources, NbdDiskUsage& disk_usage,
                                 ConnectionFence::Proxies proxies, Callback on_finished)
    : stream_(&stream),
      disk_(std::move(disk)),
      features_(features),
      resources_(resources),
      usage_(resources, disk_usage),
      on_finished_(std::move(on_finished)),
      replies_(resources.loop, stream, features,
               [this] {
                 suspension_timer_.StartIfIdle(Duration::zero(),
                                               [this] { ReleaseExecutionShare(); });
               }),
      write_hold_(resources.loop, *disk_,
                  [this] { return is_blocked_ && stream_->GetQueuedBytes() == 0; }),
      fence_(
          resources.loop, disk_usage.fences, replies_, write_hold_, features.is_direct,
          std::move(proxies), [this] { Resume(); }, [this] { on_finished_(); }),
      memory_account_(
          resources.client_memory, disk_usage.memory_accounts, [this] { Resume(); },
          [this] { on_finished_(); }) {}

size_t NbdTransmission::Consume(ByteSpan data) {
  ByteSpan input = data;
  Step step = Step::kProgress;
  for (size_t step_count = 0; step == Step::kProgress; ++step_count) {
    if (step_count >= kMaxStepsPerCall && stream_->GetQueuedBytes() != 0) {
      step = Step::kBlocked;
      break;
    }
    step = current_request_ == nullptr ? ReadHeader(input) : AdvanceCurrentRequest(input);
    if (step == Step::kRefused) step = Step::kProgress;
  }
  UpdateUsage();
  if (is_blocked_ != (step == Step::kBlocked)) {
    is_blocked_ = !is_blocked_;
    stream_->SetReadingPaused(is_blocked_);
  }
  if (step == Step::kFatal || (is_disconnecting_ && IsIdle() && usage_.GetBytes() == 0))
    on_finished_();
  return data.size() - input.size();
}

void NbdTransmission::Resume() {
  UpdateUsage();
  if (stream_ == nullptr) {
    if (IsIdle()) on_finished_();
  } else if (is_blocked_) {
    Consume({});
  }
}

void NbdTransmission::Abandon() {
  stream_ = nullptr;
  suspension_timer_.Cancel();
  replies_.Close();
  write_hold_.Cancel();
  fence_.Close();
  memory_account_.Close();
  std::erase_if(usage_.GetDiskUsage().waiters,
                [this](const auto& waiter) { return waiter.transmission == this; });
  if (receiving_operation_ != nullptr) ReleaseOperation(*std::exchange(receiving_operation_, {}));
  for (const auto& [offset, operation] : reordered_operations_) ReleaseOperation(*operation);
  reordered_operations_.clear();
  if (current_request_ != nullptr) FinishIfComplete(*std::exchange(current_request_, nullptr));
  UpdateUsage();
}

NbdTransmission::Step NbdTransmission::ReadHeader(ByteSpan& input) {
  // Requests without an operation also add output.
  if (is_disconnecting_ || !HasCapacity(sizeof(nbd::SimpleReply))) return Step::kBlocked;
  if (input.size() < sizeof(nbd::RequestHeader)) return Step::kNeedsInput;
  const auto header = LoadStruct<nbd::RequestHeader>(input);
  input = input.subspan(sizeof(header));
  if (header.magic != nbd::kRequestMagic) {
    spdlog::warn("closing an NBD connection to disk {}: invalid request magic number",
                 disk_->GetName());
    return Step::kFatal;
  }
  if (header.command == Command::kDisconnect) {
    is_disconnecting_ = true;
    return Step::kBlocked;
  }

  const Error error = nbd::ValidateRequest(header, *disk_, features_);
  // A flush has no length, because every acknowledged write is durable. There is no cache to fill.
  const bool has_work = header.command == Command::kWrite ||
                        (error == Error::kNone && header.command != Command::kCache);
  current_request_ = &resources_.requests.Acquire();
  *current_request_ = {header, error, has_work ? uint32_t{header.length} : 0};
  fence_.BeginRequest(header.offset, header.length);
  if (!features_.is_direct && error == Error::kNone && has_work && header.length != 0 &&
      GetRequestKind(header.command) == ConnectionFence::RequestKind::kWrite)
    write_hold_.BeginWrite();
  return Step::kProgress;
}

NbdTransmission::Step NbdTransmission::AdvanceCurrentRequest(ByteSpan& input) {
  NbdRequest& request = *current_request_;
  if (request.unassigned_length != 0 || receiving_operation_ != nullptr) {
    return request.header.command == Command::kWrite ? ReceivePayload(input)
                                                     : SubmitNextOperation();
  }
  if (request.operation_count != 0 && IsOrderedRead(request.header)) return Step::kBlocked;
  current_request_ = nullptr;
  FinishIfComplete(request);
  return Step::kProgress;
}

NbdTransmission::Step NbdTransmission::ReceivePayload(ByteSpan& input) {
  NbdRequest& request = *current_request_;
  const uint32_t length = request.header.length;
  if (request.error == Error::kNone && receiving_operation_ == nullptr) {
    receiving_operation_ = CreateOperation(length);
    if (receiving_operation_ == nullptr) return Step::kBlocked;
    if (IsLargeWrite(request.header)) {
      receiving_operation_->ticket = std::make_unique<LargeWriteQueue::Ticket>(
          resources_.large_writes, usage_.GetDiskUsage().large_write_bytes, length,
          [this] { Resume(); },
          [this] {
            spdlog::warn("closing an NBD connection to disk {}: its incomplete write blocks others",
                         disk_->GetName());
            on_finished_();
          });
    }
  }

  // The payload of a refused write has no operation, and is discarded.
  NbdOperation* operation = receiving_operation_;
  const ByteSpan part = input.first(std::min<size_t>(input.size(), request.unassigned_length));
  if (operation != nullptr) {
    if (operation->ticket && !operation->ticket->IsAdmitted()) return Step::kBlocked;
    if (operation->ticket && request.unassigned_length != 0 && !memory_account_.AdmitPayload()) {
      operation->ticket->ResetPayloadTimeout();
      return Step::kBlocked;
    }
    if (operation->ticket) operation->ticket->RecordPayload(part.size());
    received_payload_bytes_ += part.size();
    write_hold_.RecordPayload(part.size());
    if (!operation->buffer) operation->buffer = resources_.buffers.Allocate(length);
    // GCC 12 compiles std::ranges::copy from a const span to a loop over single bytes.
    std::copy(part.begin(), part.end(),
              operation->GetData().last(request.unassigned_length).begin());
  }
  input = input.subspan(part.size());
  request.unassigned_length -= part.size();
  if (request.unassigned_length != 0) return Step::kNeedsInput;
  if (operation != nullptr) {
    if (const Step step = PassFence(); step != Step::kProgress) return step;
    if (operation->ticket) operation->ticket->MarkSubmitted();
    receiving_operation_ = nullptr;
    SubmitOperation(*operation);
    if (operation->ticket && disk_->IsThrottled()) operation->ticket->MarkStalled();
  }
  return Step::kProgress;
}

NbdTransmission::Step NbdTransmission::SubmitNextOperation() {
  NbdRequest& request = *current_request_;
  const nbd::RequestHeader& header = request.header;
  const bool is_first = request.unassigned_length == header.length;
  const bool has_earlier_operations = usage_.GetOperationCount() != request.operation_count;
  if (is_first && IsOrderedRead(header) && has_earlier_operations) return Step::kBlocked;

  const bool has_buffer = header.command == Command::kRead;
  const size_t max_length = resources_.limits.reserved_bytes_per_connection;
  uint32_t length = request.unassigned_length;
  if (has_buffer && length > max_length) {
    // Operations meet at block boundaries, so that no block is torn.
    length = max_length - (header.offset + (header.length - length)) % kBlockSize;
  }
  if (receiving_operation_ == nullptr) {
    receiving_operation_ = CreateOperation(length);
    if (receiving_operation_ == nullptr) return Step::kBlocked;
  }
  if (is_first) {
    if (const Step step = PassFence(); step != Step::kProgress) return step;
  }
  NbdOperation* operation = std::exchange(receiving_operation_, nullptr);
  request.unassigned_length -= length;
  if (has_buffer) operation->buffer = resources_.buffers.Allocate(length);

  SubmitOperation(*operation);
  return Step::kProgress;
}

void NbdTransmission::SubmitOperation(NbdOperation& operation) {
  const nbd::RequestHeader& header = operation.request->header;
  if (header.command == Command::kBlockStatus) {
    if (!features_.has_allocation_context) {
      BeginExecution(operation);
      return QueryChanges(operation, {});
    }
    disk_->GetExtents(operation.offset, operation.length, BindBlockStatus(operation));
  } else if (header.command == Command::kRead) {
    disk_->Read(operation.offset, operation.GetData(), BindCompletion(operation));
  } else if (header.command == Command::kWrite) {
    disk_->Write(operation.offset, operation.GetData(), BindCompletion(operation), &fence_);
  } else if (header.HasFlag(nbd::kCommandFlagNoHole)) {
    disk_->WriteAllocatedZeroes(operation.offset, operation.length, BindCompletion(operation),
                                &fence_);
  } else {
    disk_->WriteZeroes(operation.offset, operation.length, BindCompletion(operation), &fence_);
  }
  operation.disk_request = disk_->GetLastRequestId();
  write_hold_.RecordSubmission(operation.disk_request);
}

NbdTransmission::Step NbdTransmission::PassFence() {
  const bool has_unsent_replies = usage_.GetOperationCount() > 1 || stream_->GetQueuedBytes() != 0;
  const ConnectionFence::Result result = fence_.AdmitRequest(
      GetRequestKind(current_request_->header.command), receiving_operation_, has_unsent_replies);
  if (result == ConnectionFence::Result::kClosed) return Step::kFatal;
  if (result == ConnectionFence::Result::kRefused) {
    if (fence_.RefuseWrite() == ConnectionFence::Refusal::kClose) return Step::kFatal;
    current_request_->error = Error::kIo;
    current_request_->unassigned_length = 0;
    ReleaseOperation(*std::exchange(receiving_operation_, nullptr));
    write_hold_.RecordSubmission(0);
    return Step::kRefused;
  }
  return result == ConnectionFence::Result::kAdmitted ? Step::kProgress : Step::kBlocked;
}

bool NbdTransmission::IsLargeWrite(const nbd::RequestHeader& header) const {
  return header.command == Command::kWrite &&
         header.length > resources_.limits.reserved_bytes_per_connection;
}

size_t NbdTransmission::GetChargedBytes(const nbd::RequestHeader& header, uint32_t length) const {
  size_t bytes = 0;
  if (header.command == Command::kBlockStatus) {
    // The disk may list an extent for each block, although the reply holds few of them.
    bytes = std::max(nbd::kMaxBlockDescriptorCount * sizeof(nbd::BlockDescriptor),
                     length / kBlockSize * sizeof(DiskExtent));
  } else if (header.command == Command::kRead || header.HasFlag(nbd::kCommandFlagNoHole) ||
             (header.command == Command::kWrite && !IsLargeWrite(header))) {
    // Allocated zeros take memory in the connections to the storage servers.
    bytes = length;
  }
  return BufferPool::RoundUpCapacity(
      std::min(bytes, resources_.limits.reserved_bytes_per_connection));
}

NbdOperation* NbdTransmission::CreateOperation(uint32_t length) {
  NbdRequest& request = *current_request_;
  const size_t charged_bytes = GetChargedBytes(request.header, length);
  if (!HasCapacity(charged_bytes) ||
      !memory_account_.AdmitOperation(usage_.GetBytes() + charged_bytes,
                                      usage_.GetDiskUsage().bytes, has_execution_turn_) ||
      !TakeExecutionTurn(charged_bytes))
    return nullptr;
  const uint64_t offset =
      request.header.offset + (request.header.length - request.unassigned_length);
  return &AddOperation(request, offset, length, charged_bytes);
}

NbdOperation& NbdTransmission::AddOperation(NbdRequest& request, uint64_t offset, uint32_t length,
                                            size_t charged_bytes) {
  NbdOperation& operation = resources_.operations.Acquire();
  operation.owner = this;
  operation.request = &request;
  operation.offset = offset;
  operation.length = length;
  operation.charged_bytes = charged_bytes;
  ++request.operation_count;
  usage_.AddOperation(charged_bytes);
  return operation;
}

void NbdTransmission::BeginExecution(NbdOperation& operation) {
  operation.executor = this;
  usage_.BeginExecution(operation.charged_bytes);
}

void NbdTransmission::EndExecution(NbdOperation& operation) {
  if (std::exchange(operation.executor, nullptr) != nullptr)
    usage_.EndExecution(operation.charged_bytes);
}

void NbdTransmission::ReleaseExecutionShare() {
  for (NbdOperation* operation : resources_.operations.ListUsedObjects()) {
    if (operation->executor != this) continue;
    EndExecution(*operation);
    if (operation->ticket) operation->ticket->MarkWaitingForClient();
  }
  ResumeWaiters();
}

StatusCallback NbdTransmission::BindCompletion(NbdOperation& operation) {
  BeginExecution(operation);
  return [this, &operation](const Status& status) { OnOperationDone(operation, status); };
}

Disk::ExtentsCallback NbdTransmission::BindBlockStatus(NbdOperation& operation) {
  BeginExecution(operation);
  return [this, &operation](const StatusOr<std::vector<DiskExtent>>& extents) {
    if (extents.ok() && stream_ != nullptr) {
      if (features_.bitmap_layer != 0) return QueryChanges(operation, *extents);
      const uint32_t described_length =
          nbd::WriteBlockStatusChunk(replies_, operation.request->header, nbd::kAllocationContextId,
                                     *extents, /*is_final=*/true);
      fence_.FinishQuery(&operation, described_length);
      operation.request->is_replied = true;
    }
    OnOperationDone(operation, extents.status());
  };
}

void NbdTransmission::QueryChanges(NbdOperation& operation, std::vector<DiskExtent> allocation) {
  // A successor process repeats the whole operation.
  operation.disk_request = 0;
  auto on_done = [this, &operation, allocation = std::move(allocation)](
                     const StatusOr<std::vector<DiskExtent>>& changes) {
    if (changes.ok() && stream_ != nullptr) {
      const nbd::RequestHeader& header = operation.request->header;
      if (!allocation.empty()) {
        nbd::WriteBlockStatusChunk(replies_, header, nbd::kAllocationContextId, allocation,
                                   /*is_final=*/false);
      }
      nbd::WriteBlockStatusChunk(replies_, header, nbd::kBitmapContextId, *changes,
                                 /*is_final=*/true);
      operation.request->is_replied = true;
    }
    OnOperationDone(operation, changes.status());
  };
  disk_->GetChanges(features_.bitmap_layer, operation.offset, operation.length, std::move(on_done));
}

void NbdTransmission::OnOperationDone(NbdOperation& operation, const Status& status) {
  operation.disk_request = 0;
  // A query that has failed, or that has a dirty bitmap, counts with its whole range.
  if (operation.request->header.command == Command::kBlockStatus)
    fence_.FinishQuery(&operation, operation.length);
  // The client may still be there. It repeats its writes after a disconnection, but not after EIO.
  if (absl::IsCancelled(status) && stream_ != nullptr) {
    if (!features_.is_direct) {
      spdlog::warn(
          "refusing a write of an NBD connection to disk {}, because it would follow a request of "
          "another client; see nbd_multi_conn",
          disk_->GetName());
    }
    if (fence_.RefuseWrite() == ConnectionFence::Refusal::kClose) on_finished_();
  }
  if (features_.repeats_requests && stream_ != nullptr && !status.ok() &&
      status == MakeTakeoverError()) {
    spdlog::warn("closing an NBD connection to disk {}: {}", disk_->GetName(), GetMessage(status));
    on_finished_();
  }
  EndExecution(operation);
  ResumeWaiters();
  NbdRequest& request = *operation.request;
  operation.error = nbd::ConvertToError(status);
  if (stream_ != nullptr && IsOrderedRead(request.header)) {
    reordered_operations_.emplace(operation.offset, &operation);
    if (!WriteOrderedReadData()) {
      spdlog::warn("closing an NBD connection to disk {}: a read failed after its reply started",
                   disk_->GetName());
      return on_finished_();
    }
  } else {
    if (request.error == Error::kNone) request.error = operation.error;
    if (stream_ != nullptr && request.header.command == Command::kRead) WriteReadData(operation);
    ReleaseOperation(operation);
    FinishIfComplete(request);
  }
  Resume();
}

void NbdTransmission::WriteReadData(NbdOperation& operation) {
  NbdRequest& request = *operation.request;
  if (request.error != Error::kNone) return;
  request.replied_length += operation.length;
  request.is_replied = request.replied_length == request.header.length;
  if (features_.has_structured_replies) {
    nbd::WriteDataChunkHeader(replies_, request.header, operation.offset, operation.length,
                              request.is_replied);
  } else {
    nbd::WriteFinalReply(replies_, request.header, features_, Error::kNone);
  }
  largest_reply_bytes_ = std::max(largest_reply_bytes_, operation.length);
  replies_.WriteBuffer(std::move(operation.buffer), operation.length);
}

bool NbdTransmission::WriteOrderedReadData() {
  NbdRequest& request = *current_request_;
  const nbd::RequestHeader& header = request.header;
  while (const auto entry = reordered_operations_.extract(header.offset + request.replied_length)) {
    NbdOperation& operation = *entry.mapped();
    if (request.error == Error::kNone) request.error = operation.error;
    if (features_.has_structured_replies) {
      if (request.replied_length == 0) {
        nbd::WriteDataChunkHeader(replies_, header, header.offset, header.length, false);
      }
      // The chunk is padded, and an error chunk follows it.
      if (request.error != Error::kNone) std::ranges::fill(operation.GetData(), 0);
      replies_.Write(operation.GetData());
    } else if (request.error == Error::kNone) {
      if (!std::exchange(request.is_replied, true)) {
        nbd::WriteFinalReply(replies_, header, features_, Error::kNone);
      }
      replies_.Write(operation.GetData());
    }
    request.replied_length += operation.length;
    ReleaseOperation(operation);
  }
  return !request.is_replied || request.error == Error::kNone;
}

void NbdTransmission::ReleaseOperation(NbdOperation& operation) {
  --operation.request->operation_count;
  usage_.RemoveOperation(operation.charged_bytes);
  operation.buffer.reset();
  operation.ticket.reset();
  operation.owner = nullptr;
  resources_.operations.Release(operation);
}

void NbdTransmission::FinishIfComplete(NbdRequest& request) {
  if (request.operation_count != 0 || &request == current_request_) return;
  if (stream_ != nullptr && !request.is_replied) {
    nbd::WriteFinalReply(replies_, request.header, features_, request.error);
  }
  resources_.requests.Release(request);
}

bool NbdTransmission::IsOrderedRead(const nbd::RequestHeader& header) const {
  return header.command == Command::kRead &&
         header.length > resources_.limits.reserved_bytes_per_connection &&
         (!features_.has_structured_replies || header.HasFlag(nbd::kCommandFlagDontFragment));
}

bool NbdTransmission::HasCapacity(size_t bytes) {
  UpdateUsage();
  return usage_.HasCapacity(bytes);
}

bool NbdTransmission::TakeExecutionTurn(size_t bytes) {
  auto& waiters = usage_.GetDiskUsage().waiters;
  if (std::exchange(has_execution_turn_, false) || (waiters.empty() && usage_.MayExecute(bytes))) {
    return true;
  }
  if (!std::exchange(is_waiter_, true)) waiters.push_back({this, bytes});
  return false;
}

void NbdTransmission::ResumeWaiters() {
  auto& waiters = usage_.GetDiskUsage().waiters;
  while (!waiters.empty() && usage_.MayExecute(waiters.front().bytes)) {
    NbdTransmission& next = *waiters.front().transmission;
    waiters.erase(waiters.begin());
    next.is_waiter_ = false;
    next.has_execution_turn_ = true;
    next.Resume();
    next.has_execution_turn_ = false;
  }
}

void NbdTransmission::UpdateUsage() {
  if (stream_ == nullptr) return usage_.SetOutputBytes(0);
  const size_t queued_bytes = stream_->GetQueuedBytes();
  usage_.SetOutputBytes(queued_bytes);
  // The stream keeps the whole buffer of a partly sent reply.
  if (queued_bytes == 0) largest_reply_bytes_ = 0;
  ClientMemory::Usage usage{.output_bytes = queued_bytes + largest_reply_bytes_};
  // The queue may also hold replies to options, and the overhead of TLS.
  const uint64_t total_bytes = received_payload_bytes_ + replies_.GetWrittenBytes();
  usage.transferred_bytes = total_bytes - std::min<uint64_t>(total_bytes, queued_bytes);
  if (const NbdOperation* operation = receiving_operation_;
      operation != nullptr && operation->ticket) {
    usage.missing_payload_bytes = operation->request->unassigned_length;
    usage.payload_bytes = operation->length - usage.missing_payload_bytes;
  } else if (operation != nullptr && operation->buffer) {
    usage.payload_bytes = operation->charged_bytes;
  }
  memory_account_.SetUsage(usage);
}

}  // namespace petal
