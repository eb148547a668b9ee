#include "client/temporary_gateway.h"

#include <fmt/format.h>

#include "runtime/future.h"

namespace petal {

TemporaryGateway::TemporaryGateway(EventLoop& loop, Network& network, ClientOptions options,
                                   Duration timeout)
    : loop_(loop), options_(std::move(options)), timeout_(timeout) {
  options_.instance_id = loop.GetRandom() | 1;
  client_ = Client::Start(loop, network, options_);
}

Task<Status> TemporaryGateway::CheckMayAttach(AdminClient& admin) {
  pb::AdminRequest request;
  request.mutable_attach_disk();
  const StatusOr<pb::AdminResponse> probe = co_await admin.Call(request, timeout_);
  co_return absl::IsInvalidArgument(probe.status()) ? absl::OkStatus() : probe.status();
}

Task<> TemporaryGateway::WatchCredential(AdminClient& admin,
                                         std::function<void(Status)> on_refused) {
  while (true) {
    co_await Sleep(loop_, 2s);
    const Status status = co_await CheckMayAttach(admin);
    if (absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status))
      co_return on_refused(status);
  }
}

Task<Status> TemporaryGateway::WaitForRegistration(AdminClient& admin) {
  // A credential that may attach nothing cannot register either, which would take the timeout.
  PETAL_CO_RETURN_IF_ERROR(co_await CheckMayAttach(admin));
  Future<bool> ready(loop_);
  ready.SetAfter(timeout_, false);
  client_->WaitUntilReady([set_ready = ready.GetSetter()] { set_ready(true); });
  const bool is_ready = co_await ready;
  if (!is_ready) {
    co_return absl::DeadlineExceededError(fmt::format(
        "gateway {} could not register within --timeout; check `petal status`", options_.name));
  }
  co_return absl::OkStatus();
}

Task<StatusOr<std::shared_ptr<Disk>>> TemporaryGateway::AttachDisk(AdminClient& admin,
                                                                   std::string name,
                                                                   bool is_for_restore) {
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForRegistration(admin));
  pb::AdminRequest request;
  request.mutable_attach_disk()->set_name(name);
  request.mutable_attach_disk()->set_gateway(options_.name);
  request.mutable_attach_disk()->set_is_for_restore(is_for_restore);
  const StatusOr<pb::AdminResponse> response = co_await admin.Call(request, timeout_);
  PETAL_CO_RETURN_IF_ERROR(response.status());
  std::shared_ptr<Disk> disk = client_->FindDisk(name);
  if (disk != nullptr) co_return disk;
  co_return absl::AbortedError(fmt::format("disk {} was detached from {}", name, options_.name));
}

}  // namespace petal
