#include "gateway/vhost_user/connection.h"

#include <fmt/format.h>

#include <bit>
#include <string>
#include <utility>
#include <vector>

#include "runtime/uring/socket.h"

namespace petal::vhost_user {
namespace {

constexpr uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolReplyAck |
                                       kProtocolBackEndChannel | kProtocolConfig |
                                       kProtocolInflight | kProtocolStatus;
// QEMU passes on features that only it offered, such as VIRTIO_F_ANY_LAYOUT. Only these change the
// meaning of the rings.
constexpr uint64_t kIncompatibleFeatures =
    GetFeatureMask(VIRTIO_F_RING_PACKED) | GetFeatureMask(VIRTIO_F_ACCESS_PLATFORM);

constexpr Duration kFirstMessageTimeout = 3s;

}  // namespace

Connection::Connection(UringLoop& loop, FileDescriptor socket, std::shared_ptr<Disk> disk,
                       BufferPool& buffers, ErrorCallback on_error)
    : loop_(loop),
      on_error_(std::move(on_error)),
      disk_(std::move(disk)),
      device_(loop, disk_, memory_, buffers, *this, {}, this) {
  socket_ = std::make_unique<MessageSocket>(
      loop.GetRing(), std::move(socket), [this](StatusOr<Message> message) {
        CloseOnError(message.ok() ? HandleMessage(*message) : message.status());
      });
}

void Connection::ReportSize() {
  // QEMU ignores the message while the device is stopped.
  if (!device_.HasStartedQueues() || reported_size_ == disk_->GetSize()) return;
  // If the channel is full, it already holds this message.
  SendMessage(back_end_channel_, {.request = kConfigChangeRequest}).IgnoreError();
}

Status Connection::CheckServing() const {
  if (disk_ == nullptr) return absl::OkStatus();
  // If the connection ends while the device is stopped, QEMU 7.2 ignores all later connections
  // until it next starts the device. That start crashes if an initialization was interrupted.
  if (silence_start_ && loop_.GetTime() - *silence_start_ > kFirstMessageTimeout) {
    return absl::UnavailableError(
        "QEMU has not started it after connecting; restart QEMU if its log says that the "
        "device's initialization failed, and otherwise pause and resume the VM before saving or "
        "migrating it");
  }
  if (device_.GetFailure().ok()) return absl::OkStatus();
  const char* remedy = absl::IsDataLoss(device_.GetFailure())
                           ? "; kill this QEMU. If the guest has never run in it, resume the "
                             "source; otherwise kill the source's QEMU too, and boot the VM"
                           : "; reset the VM";
  return absl::UnavailableError(GetMessage(device_.GetFailure()) + remedy);
}

void Connection::Close() {
  device_.Close();
  queues_.clear();
  memory_ = GuestMemory();
  inflight_region_.reset();
  back_end_channel_ = FileDescriptor();
  disk_.reset();
  socket_.reset();
}

void Connection::NotifyGuest(uint32_t queue_index) {
  if (const auto& call = queues_.at(queue_index).call) call->Signal();
}

void Connection::OnQueueStopped(uint32_t queue_index, uint16_t next_available_index) {
  is_stopping_queue_ = false;
  queues_.at(queue_index).config.base = next_available_index;
  const VringState state{queue_index, next_available_index};
  CloseOnError(SendReply(Request::kGetVringBase, GetStructBytes(state)));
}

// It polls in every event, because another connection of this gateway may have the newer request.
Requester::State Connection::CheckOpenSince(Time /*time*/) {
  const uint64_t event_number = loop_.GetEventNumber();
  if (!socket_ || (event_number != open_event_number_ && IsDisconnected(socket_->GetSocket())))
    return State::kClosed;
  open_event_number_ = event_number;
  return State::kOpen;
}

void Connection::CloseOnError(const Status& status) {
  if (status.ok()) return;
  // `status` may belong to the socket.
  const Status error = status;  // NOLINT(performance-unnecessary-copy-initialization)
  Close();
  on_error_(error);
}

Status Connection::HandleMessage(Message& message) {
  const Header& header = message.header;
  if (header.request == Request::kSetOwner || header.request == Request::kSetVringKick) {
    silence_start_.reset();
  }
  if (is_stopping_queue_) {
    return absl::InvalidArgumentError("a message arrived before the reply to GET_VRING_BASE");
  }
  Status status = AnswerQuery(message);
  if (absl::IsUnimplemented(status)) {
    status = ApplySetting(message);
    if ((header.flags & kFlagNeedsReply) != 0) {
      const uint64_t result = status.ok() ? 0 : 1;
      status.Update(SendReply(header.request, GetStructBytes(result)));
    }
  }
  return {status.code(),
          fmt::format("message {}: {}", static_cast<uint32_t>(header.request), GetMessage(status))};
}

Status Connection::AnswerQuery(Message& message) {
  const Request request = message.header.request;
  const auto send_number = [&](uint64_t value) {
    return SendReply(request, GetStructBytes(value));
  };
  switch (request) {
    case Request::kGetFeatures:
      return send_number(GetBlockFeatures(*disk_) | kFeatureProtocolFeatures);
    case Request::kGetProtocolFeatures:
      return send_number(kProtocolFeatures);
    case Request::kGetQueueCount:
      return send_number(kMaxQueueCount);
    case Request::kGetStatus:
      // QEMU asks at the end of a start, and runs the guest only after the reply. It permits a
      // migration while it is disconnected, or connected to 0.5.0, and that guest must not run.
      if (device_.HasStartedQueues() && absl::IsDataLoss(device_.GetFailure())) {
        return absl::OkStatus();
      }
      return send_number(device_status_);
    case Request::kGetConfig:
      return SendConfig(message);
    case Request::kGetInflightFd:
      return SendInflightFile(message);
    case Request::kGetVringBase:
      return StopQueue(message);
    default:
      return absl::UnimplementedError("not a query");
  }
}

Status Connection::ApplySetting(Message& message) {
  switch (message.header.request) {
    case Request::kSetLogBase:
      // QEMU's calc-dirty-rate sends it without a file, whatever the features. A file means that
      // QEMU still uses the features that it negotiated with 0.5.0.
      return message.files.empty() ? absl::OkStatus()
                                   : absl::InvalidArgumentError("dirty logging is not supported");
    case Request::kSetOwner:
    case Request::kResetOwner:
    case Request::kSetProtocolFeatures:
    case Request::kSetLogFd:
    case Request::kSetVringError:
      return absl::OkStatus();
    case Request::kSetFeatures:
      return SetFeatures(message);
    case Request::kSetStatus: {
      PETAL_ASSIGN_OR_RETURN(device_status_, message.ReadPayload<uint64_t>());
      return absl::OkStatus();
    }
    case Request::kSetMemoryTable:
      return SetMemoryTable(message);
    case Request::kSetInflightFd:
      return SetInflightFile(message);
    case Request::kSetVringSize:
    case Request::kSetVringBase:
    case Request::kSetVringEnable:
      return SetQueueState(message);
    case Request::kSetVringAddress:
      return SetQueueAddress(message);
    case Request::kSetVringKick:
    case Request::kSetVringCall:
      return SetQueueEventFd(message);
    case Request::kSetBackEndChannel: {
      PETAL_ASSIGN_OR_RETURN(back_end_channel_, message.TakeFile());
      return absl::OkStatus();
    }
    default:
      return absl::InvalidArgumentError("the message is not supported");
  }
}

Status Connection::SendReply(Request request, ByteSpan payload, const FileDescriptor* file) {
  return SendMessage(socket_->GetSocket(), {request, kVersion | kFlagReply}, payload, file);
}

Status Connection::SendConfig(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto header, message.ReadPayload<ConfigHeader>());
  if (header.offset > kMaxConfigSize || header.size > kMaxConfigSize - header.offset) {
    return SendReply(Request::kGetConfig, {});
  }
  const virtio_blk_config config = GetBlockConfig(*disk_);
  std::string space(AsStringView(GetStructBytes(config)));
  space.resize(kMaxConfigSize);
  std::string reply(AsStringView(GetStructBytes(header)));
  reply.append(space, header.offset, header.size);
  reported_size_ = disk_->GetSize();
  return SendReply(Request::kGetConfig, AsBytes(reply));
}

Status Connection::SendInflightFile(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(auto description, message.ReadPayload<InflightDescription>());
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, InflightRegion::CreateFile(description));
  return SendReply(Request::kGetInflightFd, GetStructBytes(description), &file);
}

Status Connection::StopQueue(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(auto state, message.ReadPayload<VringState>());
  PETAL_ASSIGN_OR_RETURN(Queue * queue, GetQueue(state.index));
  queue->kick.reset();
  // This connection does not know the base. After an empty reply, QEMU takes the used index.
  if (queue->config.size == 0) return SendReply(Request::kGetVringBase, {});
  if (!device_.IsStarted(state.index)) {
    state.value = queue->config.base;
    return SendReply(Request::kGetVringBase, GetStructBytes(state));
  }
  is_stopping_queue_ = true;
  device_.StopQueue(state.index);
  return absl::OkStatus();
}

Status Connection::SetFeatures(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto features, message.ReadPayload<uint64_t>());
  if ((features & kIncompatibleFeatures) != 0) {
    return absl::InvalidArgumentError("packed rings and an IOMMU are not supported");
  }
  features_ = features;
  return absl::OkStatus();
}

Status Connection::SetMemoryTable(Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto header, message.ReadPayload<MemoryTableHeader>());
  std::vector<MemoryRegion> regions;
  for (size_t index = 0; index < header.region_count; ++index) {
    const size_t offset = sizeof(header) + index * sizeof(MemoryRegion);
    PETAL_ASSIGN_OR_RETURN(regions.emplace_back(), message.ReadPayload<MemoryRegion>(offset));
  }
  PETAL_RETURN_IF_ERROR(memory_.SetRegions(regions, message.files));
  for (const auto& [index, queue] : queues_) {
    if (device_.IsStarted(index)) PETAL_RETURN_IF_ERROR(device_.MapRings(queue.config.address));
  }
  return absl::OkStatus();
}

Status Connection::SetInflightFile(Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto description, message.ReadPayload<InflightDescription>());
  if (device_.HasStartedQueues()) return absl::InvalidArgumentError("a queue is started");
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, message.TakeFile());
  PETAL_ASSIGN_OR_RETURN(inflight_region_, InflightRegion::MapFile(file, description));
  return absl::OkStatus();
}

Status Connection::SetQueueState(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto state, message.ReadPayload<VringState>());
  PETAL_ASSIGN_OR_RETURN(Queue * queue, GetQueue(state.index));
  if (message.header.request == Request::kSetVringEnable) {
    queue->is_enabled = state.value != 0;
    if (queue->is_enabled && device_.IsStarted(state.index)) device_.KickQueue(state.index);
    return StartQueueIfReady(*queue);
  }
  if (device_.IsStarted(state.index)) return absl::InvalidArgumentError("the queue is started");
  if (message.header.request == Request::kSetVringBase) {
    queue->config.base = state.value;
  } else {
    queue->config.size = state.value;
  }
  return absl::OkStatus();
}

Status Connection::SetQueueAddress(const Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto address, message.ReadPayload<VringAddress>());
  PETAL_ASSIGN_OR_RETURN(Queue * queue, GetQueue(address.index));
  queue->config.address = address;
  return device_.IsStarted(address.index) ? device_.MapRings(address) : absl::OkStatus();
}

Status Connection::SetQueueEventFd(Message& message) {
  PETAL_ASSIGN_OR_RETURN(const auto value, message.ReadPayload<uint64_t>());
  const uint32_t index = value % kMaxQueueCount;
  PETAL_ASSIGN_OR_RETURN(Queue * queue, GetQueue(index));
  const bool is_call = message.header.request == Request::kSetVringCall;
  if (is_call && (value & kVringHasNoDescriptor) != 0) {
    queue->call.reset();
    return absl::OkStatus();
  }
  PETAL_ASSIGN_OR_RETURN(FileDescriptor file, message.TakeFile());
  PETAL_RETURN_IF_ERROR(CheckIsEventFd(file));
  if (is_call) {
    queue->call = std::make_unique<EventSender>(loop_.GetRing(), std::move(file));
    // The front end may already have stopped reading the previous descriptor.
    if (device_.IsStarted(index)) NotifyGuest(index);
    return absl::OkStatus();
  }
  if ((features_ & kFeatureProtocolFeatures) == 0) queue->is_enabled = true;
  ReceiveKicks(*queue, std::move(file));
  return StartQueueIfReady(*queue);
}

void Connection::ReceiveKicks(Queue& queue, FileDescriptor file) {
  queue.kick = std::make_unique<EventReceiver>(loop_.GetRing(), std::move(file), [this, &queue] {
    const uint32_t index = queue.config.address.index;
    if (queue.is_enabled && device_.IsStarted(index)) device_.KickQueue(index);
  });
}

StatusOr<std::optional<InflightTable>> Connection::FindInflightTable(
    const Virtqueue::Config& config) const {
  if (!inflight_region_) return std::nullopt;
  return inflight_region_->GetTable(config.address.index, config.size);
}

StatusOr<Connection::Queue*> Connection::GetQueue(uint32_t index) {
  if (index >= kMaxQueueCount) {
    return absl::InvalidArgumentError(fmt::format("invalid queue index {}", index));
  }
  Queue& queue = queues_[index];
  queue.config.address.index = index;
  return &queue;
}

Status Connection::StartQueueIfReady(Queue& queue) {
  Virtqueue::Config& config = queue.config;
  const uint32_t index = config.address.index;
  if (device_.IsStarted(index) || !queue.is_enabled || queue.kick == nullptr) {
    return absl::OkStatus();
  }
  if (!std::has_single_bit(config.size) || config.size > kMaxQueueSize) {
    return absl::InvalidArgumentError(fmt::format("invalid queue size {}", config.size));
  }
  PETAL_ASSIGN_OR_RETURN(const auto inflight, FindInflightTable(config));
  config.uses_event_index = (features_ & GetFeatureMask(VIRTIO_RING_F_EVENT_IDX)) != 0;
  const bool is_first = !device_.HasStartedQueues();
  const bool had_data_loss = !is_first && absl::IsDataLoss(device_.GetFailure());
  device_.StartQueue(config, inflight);
  if (!had_data_loss && absl::IsDataLoss(device_.GetFailure())) {
    // A disconnection would end QEMU's wait for the reply to GET_STATUS. It does not read the
    // back-end channel meanwhile, so a descriptor queued there keeps the socket open.
    SendMessage(back_end_channel_, {}, {}, &socket_->GetSocket()).IgnoreError();
  }
  // The previous back end may have ended between a completion and its interrupt.
  NotifyGuest(index);
  if (is_first) ReportSize();
  return absl::OkStatus();
}

}  // namespace petal::vhost_user
