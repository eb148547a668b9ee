#include "loadgen/disk_set.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/temporary_gateway.h"
#include "loadgen/nbd_disk.h"
#include "loadgen/vhost_user_disk.h"
#include "protocol/admin_client.h"
#include "runtime/address.h"

namespace petal::bench {
namespace {

class ExportSet final : public DiskSet {
 public:
  ExportSet(UringLoop& loop, Network& network, const BenchOptions& options)
      : loop_(loop), network_(network), options_(options) {}

  Task<StatusOr<Disk*>> OpenDisk(uint32_t run_index) override {
    return OpenUri(options_.target.uris[run_index]);
  }
  Task<Status> CloseDisk(uint32_t /*run_index*/) override { co_return absl::OkStatus(); }

  Task<StatusOr<Disk*>> OpenUri(std::string uri) {
    PETAL_CO_ASSIGN_OR_RETURN(std::unique_ptr<Disk> disk,
                              co_await OpenNbdDisk(loop_, network_, uri, options_.timeout));
    co_return disks_.emplace_back(std::move(disk)).get();
  }

  Task<StatusOr<Disk*>> OpenVhostUser(std::string name, std::string endpoint_address) {
    PETAL_CO_ASSIGN_OR_RETURN(const Address address, ParseAddress(endpoint_address));
    PETAL_CO_ASSIGN_OR_RETURN(
        std::unique_ptr<Disk> disk,
        co_await OpenVhostUserDisk(loop_, name, address.unix_path, options_.timeout));
    co_return disks_.emplace_back(std::move(disk)).get();
  }

 private:
  UringLoop& loop_;
  Network& network_;
  const BenchOptions& options_;
  std::vector<std::unique_ptr<Disk>> disks_;
};

class CreatedDiskSet final : public DiskSet {
 public:
  CreatedDiskSet(UringLoop& loop, TlsNetwork& network, const BenchOptions& options)
      : loop_(loop),
        network_(network),
        target_(options.target),
        timeout_(options.timeout),
        thread_count_(options.thread_count),
        admin_(loop, network, target_.cluster),
        exports_(loop, network.GetTransport(), options) {}

  Task<StatusOr<Disk*>> OpenDisk(uint32_t run_index) override;
  Task<Status> CloseDisk(uint32_t run_index) override;

 private:
  std::string GetDiskName(uint32_t run_index) const {
    return fmt::format("{}-{}", target_.name_prefix, run_index);
  }
  std::string GetGatewayName(uint32_t run_index) const;
  Task<StatusOr<pb::AdminResponse>> SendRequest(const pb::AdminRequest& request) {
    return admin_.Call(request, timeout_);
  }

  UringLoop& loop_;
  Network& network_;
  const TargetOptions& target_;
  Duration timeout_;
  uint32_t thread_count_;
  AdminClient admin_;
  // The run indexes of the disks that this set created.
  std::set<uint32_t> created_disks_;
  ExportSet exports_;
  std::map<std::string, TemporaryGateway> clients_;
  std::vector<std::shared_ptr<Disk>> client_disks_;
};

std::string CreatedDiskSet::GetGatewayName(uint32_t run_index) const {
  if (!target_.gateways.empty()) return target_.gateways[run_index % target_.gateways.size()];
  // Thread t has the disks and the clients whose index is t modulo the thread count.
  const uint32_t thread_index = run_index % thread_count_;
  const uint64_t client_count =
      DivideRoundingUp(target_.client_count - thread_index, thread_count_);
  return fmt::format("{}-client-{}", target_.name_prefix,
                     run_index / thread_count_ % client_count * thread_count_ + thread_index);
}

Task<StatusOr<Disk*>> CreatedDiskSet::OpenDisk(uint32_t run_index) {
  const std::string name = GetDiskName(run_index);
  const std::string gateway = GetGatewayName(run_index);
  pb::AdminRequest request;
  request.mutable_create_disk()->set_name(name);
  request.mutable_create_disk()->set_ring_of(target_.ring_of);
  request.mutable_create_disk()->set_copy_count(target_.copy_count);
  request.mutable_create_disk()->set_size_bytes(target_.disk_bytes);
  PETAL_CO_ASSIGN_OR_RETURN(pb::AdminResponse response, co_await SendRequest(request));
  created_disks_.insert(run_index);

  if (target_.gateways.empty()) {
    const ClientOptions options{
        .cluster = target_.cluster, .name = gateway, .shifts_reads = target_.shifts_reads};
    TemporaryGateway& client =
        clients_.try_emplace(gateway, loop_, network_, options, timeout_).first->second;
    PETAL_CO_ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, co_await client.AttachDisk(admin_, name));
    co_return client_disks_.emplace_back(std::move(disk)).get();
  }
  request.mutable_attach_disk()->set_name(name);
  request.mutable_attach_disk()->set_gateway(gateway);
  request.mutable_attach_disk()->set_protocol(target_.protocol);
  PETAL_CO_ASSIGN_OR_RETURN(response, co_await SendRequest(request));
  if (target_.protocol == pb::Attachment::VHOST_USER) {
    co_return co_await exports_.OpenVhostUser(name, response.endpoint().address());
  }
  co_return co_await exports_.OpenUri(response.uri());
}

Task<Status> CreatedDiskSet::CloseDisk(uint32_t run_index) {
  if (!created_disks_.contains(run_index)) co_return absl::OkStatus();
  const std::string name = GetDiskName(run_index);
  pb::AdminRequest request;
  request.mutable_detach_disk()->set_name(name);
  request.mutable_detach_disk()->set_gateway(GetGatewayName(run_index));
  StatusOr<pb::AdminResponse> response = co_await SendRequest(request);
  // If the attachment had failed, so has the detachment, and the deletion still succeeds.
  if (!target_.keep_disks && !absl::IsDeadlineExceeded(response.status())) {
    request.mutable_delete_disk()->set_name(name);
    response = co_await SendRequest(request);
  }
  if (response.ok()) co_return absl::OkStatus();
  co_return Status(response.status().code(),
                   fmt::format("disks named {}-* remain; detach and delete them: {}",
                               target_.name_prefix, GetMessage(response.status())));
}

}  // namespace

std::unique_ptr<DiskSet> CreateDiskSet(UringLoop& loop, TlsNetwork& network,
                                       const BenchOptions& options) {
  if (!options.target.uris.empty())
    return std::make_unique<ExportSet>(loop, network.GetTransport(), options);
  return std::make_unique<CreatedDiskSet>(loop, network, options);
}

}  // namespace petal::bench
