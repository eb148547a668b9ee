// Passes a vhost-user connection to a successor process. Restoring writes to no shared memory.

#include "client/saved_time.h"
#include "gateway/saved_gateway.pb.h"
#include "gateway/vhost_user/connection.h"
#include "protocol/conversions.h"

namespace petal::vhost_user {
namespace {

using SavedOperation = pb::SavedBlockQueue::Operation;
using SavedGuestBuffer = google::protobuf::RepeatedPtrField<pb::SavedBlockQueue::GuestRange>;

void SaveGuestBuffer(const GuestBuffer& buffer, SavedGuestBuffer& saved) {
  for (const GuestBuffer::Range& range : buffer.ranges) {
    pb::SavedBlockQueue::GuestRange& entry = *saved.Add();
    entry.set_address(range.address);
    entry.set_length(range.length);
  }
}

GuestBuffer RestoreGuestBuffer(const SavedGuestBuffer& saved) {
  GuestBuffer buffer;
  for (const auto& range : saved) buffer.Append(range.address(), range.length());
  return buffer;
}

void SaveSharedFile(ByteSpan description, const SharedMemory& memory, SavedFiles& files,
                    pb::SavedVhostUserConnection::SharedFile& saved) {
  *saved.mutable_description() = AsStringView(description);
  saved.set_file(files.AddFile(memory.GetFile().Get()));
}

}  // namespace

void Virtqueue::SaveState(pb::SavedVirtqueue& saved) const {
  saved.mutable_recovered_heads()->Add(recovered_heads_.begin(), recovered_heads_.end());
  saved.mutable_deferred_heads()->Add(deferred_heads_.begin(), deferred_heads_.end());
  saved.set_next_available(next_available_);
  if (end_index_) saved.set_end_index(*end_index_);
  saved.set_used_index(used_index_);
  if (inflight_) saved.set_next_inflight_counter(inflight_->GetNextCounter());
}

Status Virtqueue::RestoreState(const pb::SavedVirtqueue& saved) {
  recovered_heads_.assign(saved.recovered_heads().begin(), saved.recovered_heads().end());
  deferred_heads_.assign(saved.deferred_heads().begin(), saved.deferred_heads().end());
  next_available_ = saved.next_available();
  if (saved.has_end_index()) end_index_ = saved.end_index();
  notified_index_ = used_index_ = saved.used_index();
  if (inflight_) inflight_->SetNextCounter(saved.next_inflight_counter());
  return MapRings(config_.address);
}

void BlockDevice::SaveState(pb::SavedVhostUserConnection& saved) const {
  *saved.mutable_failure() = Encode(failure_);
  saved.set_has_stopped_queue(has_stopped_queue_);
}

void BlockDevice::RestoreState(const pb::SavedVhostUserConnection& saved) {
  failure_ = Decode(saved.failure());
  has_stopped_queue_ = saved.has_stopped_queue();
}

void BlockDevice::SaveQueue(uint32_t queue_index, pb::SavedBlockQueue& saved) const {
  const Queue& queue = queues_.at(queue_index);
  if (queue.ring != nullptr) queue.ring->SaveState(*saved.mutable_ring());
  saved.set_is_stopping(queue.is_stopping);
  for (const Operation* used : operations_.ListUsedObjects()) {
    const Operation& operation = *used;
    if (operation.queue != &queue) continue;
    SavedOperation& entry = *saved.add_operations();
    entry.set_head(operation.chain.head);
    SaveGuestBuffer(operation.chain.readable, *entry.mutable_readable());
    SaveGuestBuffer(operation.chain.writable, *entry.mutable_writable());
    entry.set_kind(SavedOperation::ZERO);
    if (operation.request.kind == BlockRequest::Kind::kRead) entry.set_kind(SavedOperation::READ);
    if (operation.request.kind == BlockRequest::Kind::kWrite) entry.set_kind(SavedOperation::WRITE);
    entry.set_offset(operation.request.offset);
    entry.set_length(operation.request.length);
    entry.set_finished_length(operation.finished_length);
    entry.set_part_length(operation.part_length);
    entry.set_disk_request(operation.disk_request);
  }
}

Status BlockDevice::RestoreQueue(const Virtqueue::Config& config,
                                 std::optional<InflightTable> inflight,
                                 const pb::SavedBlockQueue& saved) {
  const uint32_t index = config.address.index;
  Queue& queue =
      queues_[index] = {.index = index, .base = config.base, .is_stopping = saved.is_stopping()};
  if (!saved.has_ring()) return absl::OkStatus();
  queue.ring = std::make_unique<Virtqueue>(memory_, config, inflight);
  PETAL_RETURN_IF_ERROR(queue.ring->RestoreState(saved.ring()));
  for (const SavedOperation& entry : saved.operations()) {
    BlockRequest request{BlockRequest::Kind::kZero, entry.offset(), entry.length()};
    if (entry.kind() == SavedOperation::READ) request.kind = BlockRequest::Kind::kRead;
    if (entry.kind() == SavedOperation::WRITE) request.kind = BlockRequest::Kind::kWrite;
    Operation& operation =
        AddOperation(queue, request,
                     {static_cast<uint16_t>(entry.head()), RestoreGuestBuffer(entry.readable()),
                      RestoreGuestBuffer(entry.writable())});
    operation.finished_length = entry.finished_length();
    operation.part_length = entry.part_length();
    operation.disk_request = entry.disk_request();
    disk_->AdoptRequest(operation.disk_request,
                        {operation.buffer.get(), operation.buffer ? operation.part_length : 0},
                        std::bind_front(&BlockDevice::FinishPart, this, std::ref(operation)),
                        requester_);
  }
  return absl::OkStatus();
}

void BlockDevice::ResumeRestoredRequests() {
  ScheduleRetry();
  for (const auto& [index, queue] : queues_) {
    // The previous process may have consumed a kick, or left an interrupt unsent.
    KickQueue(index);
    delegate_.NotifyGuest(index);
  }
}

void MessageSocket::SaveState(SavedFiles& files, pb::SavedVhostUserConnection& saved) const {
  saved.set_socket_file(files.AddFile(socket_.Get()));
  std::string bytes(AsStringView(GetStructBytes(message_.header)));
  bytes += AsStringView(message_.payload);
  saved.set_partial_message(bytes.substr(0, received_size_));
  for (const FileDescriptor& file : message_.files)
    saved.add_partial_message_files(files.AddFile(file.Get()));
}

void MessageSocket::RestoreState(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files) {
  std::string bytes = saved.partial_message();
  received_size_ = bytes.size();
  bytes.resize(std::max(received_size_, sizeof(Header)));
  message_.header = LoadStruct<Header>(AsBytes(bytes));
  message_.payload.assign(bytes.begin() + sizeof(Header), bytes.end());
  if (received_size_ >= sizeof(Header)) message_.payload.resize(message_.header.size);
  for (const uint32_t file : saved.partial_message_files())
    message_.files.push_back(files.TakeFile(file));
}

void Connection::SaveState(SavedFiles& files, pb::SavedVhostUserConnection& saved) const {
  saved.set_disk_name(disk_->GetName());
  socket_->SaveState(files, saved);
  saved.set_back_end_channel_file(files.AddFile(back_end_channel_.Get()));
  if (silence_start_) saved.set_silence_start(SaveTime(*silence_start_));
  saved.set_features(features_);
  saved.set_device_status(device_status_);
  if (reported_size_) saved.set_reported_size(*reported_size_);
  for (const auto& [description, memory] : memory_.GetRegions()) {
    SaveSharedFile(GetStructBytes(description), *memory, files, *saved.add_memory_regions());
  }
  if (inflight_region_) {
    SaveSharedFile(GetStructBytes(inflight_region_->GetDescription()),
                   inflight_region_->GetMemory(), files, *saved.mutable_inflight_region());
  }
  device_.SaveState(saved);
  for (const auto& [index, queue] : queues_) {
    pb::SavedVhostUserConnection::Queue& entry = *saved.add_queues();
    entry.set_size(queue.config.size);
    entry.set_base(queue.config.base);
    *entry.mutable_address() = AsStringView(GetStructBytes(queue.config.address));
    entry.set_uses_event_index(queue.config.uses_event_index);
    entry.set_is_enabled(queue.is_enabled);
    if (queue.kick) entry.set_kick_file(files.AddFile(queue.kick->GetFile().Get()));
    if (queue.call) entry.set_call_file(files.AddFile(queue.call->GetFile().Get()));
    if (device_.IsStarted(index)) device_.SaveQueue(index, *entry.mutable_started());
  }
}

Status Connection::RestoreSharedMemory(const pb::SavedVhostUserConnection& saved,
                                       ReceivedFiles& files) {
  std::vector<MemoryRegion> regions;
  std::vector<FileDescriptor> region_files;
  for (const auto& region : saved.memory_regions()) {
    regions.push_back(LoadStruct<MemoryRegion>(AsBytes(region.description())));
    region_files.push_back(files.TakeFile(region.file()));
  }
  PETAL_RETURN_IF_ERROR(memory_.SetRegions(regions, region_files));
  if (!saved.has_inflight_region()) return absl::OkStatus();
  const auto description =
      LoadStruct<InflightDescription>(AsBytes(saved.inflight_region().description()));
  PETAL_ASSIGN_OR_RETURN(
      inflight_region_,
      InflightRegion::MapFile(files.TakeFile(saved.inflight_region().file()), description));
  return absl::OkStatus();
}

Status Connection::RestoreState(const pb::SavedVhostUserConnection& saved, ReceivedFiles& files) {
  socket_->RestoreState(saved, files);
  back_end_channel_ = files.TakeFile(saved.back_end_channel_file());
  silence_start_.reset();
  if (saved.has_silence_start()) silence_start_ = RestoreTime(saved.silence_start());
  features_ = saved.features();
  device_status_ = saved.device_status();
  if (saved.has_reported_size()) reported_size_ = saved.reported_size();
  PETAL_RETURN_IF_ERROR(RestoreSharedMemory(saved, files));
  device_.RestoreState(saved);
  for (const pb::SavedVhostUserConnection::Queue& entry : saved.queues()) {
    const auto address = LoadStruct<VringAddress>(AsBytes(entry.address()));
    Queue& queue = queues_[address.index];
    queue.config = {entry.size(), static_cast<uint16_t>(entry.base()), address,
                    entry.uses_event_index()};
    queue.is_enabled = entry.is_enabled();
    if (entry.kick_file() != 0) ReceiveKicks(queue, files.TakeFile(entry.kick_file()));
    if (entry.call_file() != 0) {
      queue.call =
          std::make_unique<EventSender>(loop_.GetRing(), files.TakeFile(entry.call_file()));
    }
    if (!entry.has_started()) continue;
    is_stopping_queue_ |= entry.started().is_stopping();
    PETAL_ASSIGN_OR_RETURN(const auto inflight, FindInflightTable(queue.config));
    PETAL_RETURN_IF_ERROR(device_.RestoreQueue(queue.config, inflight, entry.started()));
  }
  return absl::OkStatus();
}

}  // namespace petal::vhost_user
