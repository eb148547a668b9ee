#include "loadgen/vhost_user_front_end.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "gateway/vhost_user/virtio.h"
#include "runtime/future.h"
#include "runtime/uring/socket.h"

namespace petal::bench {
namespace {

using vhost_user::GetFeatureMask;
using vhost_user::Message;
using vhost_user::Request;
using vhost_user::VringState;

// Short, so that a stall measures the gateway's outage. QEMU waits for at least 1 s.
constexpr Duration kReconnectDelay = 5ms;
constexpr uint64_t kRequiredFeatures =
    GetFeatureMask(VIRTIO_F_VERSION_1) | GetFeatureMask(VIRTIO_RING_F_INDIRECT_DESC) |
    GetFeatureMask(VIRTIO_RING_F_EVENT_IDX) | vhost_user::kFeatureProtocolFeatures;
constexpr uint64_t kProtocolFeatures = vhost_user::kProtocolConfig | vhost_user::kProtocolInflight;

struct CapacityConfig {
  vhost_user::ConfigHeader header{.size = sizeof(uint64_t)};
  std::array<uint8_t, sizeof(uint64_t)> sector_count{};
};

Status CheckFeatures(const Message& reply, uint64_t required_features) {
  PETAL_ASSIGN_OR_RETURN(const auto features, reply.ReadPayload<uint64_t>());
  if ((features & required_features) == required_features) return absl::OkStatus();
  return absl::FailedPreconditionError("the vhost-user back end lacks a required feature");
}

}  // namespace

Task<> VhostUserFrontEnd::Run(std::function<void(Status)> on_opened) {
  Status status = co_await Negotiate();
  on_opened(status);
  if (!status.ok()) co_return;
  while (true) {
    while (status.ok()) {
      const StatusOr<Message> message = co_await Receive();
      status = message.status();
    }
    socket_.reset();
    co_await Sleep(loop_, kReconnectDelay);
    status = co_await Negotiate();
  }
}

Status VhostUserFrontEnd::Connect() {
  PETAL_ASSIGN_OR_RETURN(const Address address, ParseAddress("unix:" + options_.socket_path));
  PETAL_ASSIGN_OR_RETURN(const auto candidates, ResolveAddress(address));
  FileDescriptor socket = CreateSocket(candidates[0]);
  if (!socket.IsOpen() || connect(socket.Get(), candidates[0].Get(), candidates[0].length) != 0) {
    return MakeConnectionError(errno);
  }
  socket_ = std::make_unique<vhost_user::MessageSocket>(
      loop_.GetRing(), std::move(socket),
      [this](StatusOr<Message> message) { on_message_(std::move(message)); });
  return absl::OkStatus();
}

Task<Status> VhostUserFrontEnd::Negotiate() {
  PETAL_CO_RETURN_IF_ERROR(Connect());
  const ByteSpan no_payload;
  PETAL_CO_RETURN_IF_ERROR(vhost_user::SendMessage(socket_->GetSocket(), {Request::kSetOwner}));
  PETAL_CO_ASSIGN_OR_RETURN(Message reply, co_await Call(Request::kGetFeatures, no_payload));
  PETAL_CO_RETURN_IF_ERROR(CheckFeatures(reply, kRequiredFeatures));
  is_read_only_ = CheckFeatures(reply, GetFeatureMask(VIRTIO_BLK_F_RO)).ok();
  PETAL_CO_ASSIGN_OR_RETURN(reply, co_await Call(Request::kGetProtocolFeatures, no_payload));
  PETAL_CO_RETURN_IF_ERROR(CheckFeatures(reply, kProtocolFeatures));
  PETAL_CO_RETURN_IF_ERROR(Send(Request::kSetProtocolFeatures, kProtocolFeatures));
  PETAL_CO_RETURN_IF_ERROR(Send(Request::kSetFeatures, kRequiredFeatures));

  const CapacityConfig config;
  PETAL_CO_ASSIGN_OR_RETURN(reply, co_await Call(Request::kGetConfig, GetStructBytes(config)));
  PETAL_CO_ASSIGN_OR_RETURN(const auto sector_count,
                            reply.ReadPayload<uint64_t>(sizeof(config.header)));
  disk_size_ = sector_count * vhost_user::kSectorSize;

  if (!inflight_file_.IsOpen()) {
    inflight_description_ = {.queue_count = 1, .queue_size = options_.queue_size};
    PETAL_CO_ASSIGN_OR_RETURN(
        reply, co_await Call(Request::kGetInflightFd, GetStructBytes(inflight_description_)));
    PETAL_CO_ASSIGN_OR_RETURN(inflight_description_,
                              reply.ReadPayload<vhost_user::InflightDescription>());
    PETAL_CO_ASSIGN_OR_RETURN(inflight_file_, reply.TakeFile());
  }
  co_return StartQueue();
}

Status VhostUserFrontEnd::StartQueue() {
  const struct {
    vhost_user::MemoryTableHeader header;
    vhost_user::MemoryRegion region;
  } table{{.region_count = 1}, {.size = options_.memory_size}};
  FileDescriptor kick_file(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  FileDescriptor call_file(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  constexpr uint64_t kQueueIndex = 0;
  PETAL_RETURN_IF_ERROR(Send(Request::kSetInflightFd, inflight_description_, &inflight_file_));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetMemoryTable, table, &options_.memory_file));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringSize, VringState{kQueueIndex, options_.queue_size}));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringBase, VringState{kQueueIndex, 0}));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringAddress, options_.ring_address));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringCall, kQueueIndex, &call_file));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringKick, kQueueIndex, &kick_file));
  PETAL_RETURN_IF_ERROR(Send(Request::kSetVringEnable, VringState{kQueueIndex, 1}));
  kick_ = std::make_unique<vhost_user::EventSender>(loop_.GetRing(), std::move(kick_file));
  call_ = std::make_unique<vhost_user::EventReceiver>(loop_.GetRing(), std::move(call_file),
                                                      [this] { options_.on_interrupt(); });
  Kick();
  return absl::OkStatus();
}

Task<StatusOr<Message>> VhostUserFrontEnd::Call(Request request, ByteSpan payload) {
  PETAL_CO_RETURN_IF_ERROR(vhost_user::SendMessage(socket_->GetSocket(), {request}, payload));
  co_return co_await Receive();
}

Task<StatusOr<Message>> VhostUserFrontEnd::Receive() {
  Future<StatusOr<Message>> message(loop_);
  on_message_ = message.GetSetter();
  co_return co_await message;
}

}  // namespace petal::bench
