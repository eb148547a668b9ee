#include "client/clones/flatten_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "client/temporary_gateway.h"
#include "runtime/future.h"

namespace petal {
namespace {

constexpr Duration kMinProgressInterval = 5ms;
constexpr Duration kMaxProgressInterval = 500ms;

Status CheckFlattenContinues(const pb::DiskInfo& disk) {
  const pb::FlattenInfo& flatten = disk.flatten();
  if (flatten.state() == "running" || flatten.state() == "paused") return absl::OkStatus();
  if (flatten.state() != "failed") {
    return absl::CancelledError(
        fmt::format("another command has cancelled the flatten of disk \"{}\"", disk.name()));
  }
  return {
      static_cast<StatusCode>(std::max(1U, flatten.error_code())),
      fmt::format(
          "disk \"{}\" is unchanged and keeps its parent: {}; running the command again resumes it",
          disk.name(), flatten.error())};
}

}  // namespace

Task<StatusOr<pb::DiskInfo>> DriveFlatten(EventLoop& loop, Network& network,
                                          ClientOptions gateway_options, std::string name,
                                          Duration timeout,
                                          std::function<Status(const pb::DiskInfo&)> on_progress) {
  AdminClient admin(loop, network, gateway_options.cluster);
  pb::AdminRequest request;
  request.mutable_flatten_disk()->set_name(name);
  StatusOr<pb::AdminResponse> response = co_await admin.Call(request, timeout);
  PETAL_CO_RETURN_IF_ERROR(response.status());
  request.mutable_flatten_disk()->set_action(pb::AdminRequest::FlattenDisk::ASSIGN_GATEWAY);
  request.mutable_flatten_disk()->set_gateway(gateway_options.name);
  pb::AdminRequest query;
  query.mutable_show_disk()->set_name(name);
  std::optional<TemporaryGateway> gateway;
  for (Duration delay = kMinProgressInterval;;
       delay = std::min(delay * 9 / 8, kMaxProgressInterval)) {
    response = co_await admin.Call(query, timeout);
    PETAL_CO_RETURN_IF_ERROR(response.status());
    if (response->disks().empty())
      co_return absl::InternalError("the leader has described no disk");
    const pb::DiskInfo disk = response->disks(0);
    const bool is_owner = disk.owner() == gateway_options.name;
    // The temporary gateway stays until it has released the disk.
    if (!is_owner && disk.parent().empty()) co_return disk;
    if (!is_owner) PETAL_CO_RETURN_IF_ERROR(CheckFlattenContinues(disk));
    if (disk.has_flatten()) PETAL_CO_RETURN_IF_ERROR(on_progress(disk));
    if (disk.owner().empty() && disk.attachments().empty()) {
      if (!gateway) gateway.emplace(loop, network, gateway_options, timeout);
      response = co_await admin.Call(request, timeout);
      PETAL_CO_RETURN_IF_ERROR(response.status());
    }
    co_await Sleep(loop, delay);
  }
}

}  // namespace petal
