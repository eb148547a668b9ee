#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <utility>

#include "cli/credentials/credential_files.h"
#include "cli/daemon/gateway_runtime.h"
#include "cli/daemon/node_config.h"
#include "cli/daemon/services.h"
#include "cli/files.h"
#include "gateway/gateway.h"

namespace petal {
namespace {

struct GatewayService final : Service {
  void ReportMetrics(MetricSink& sink) override { gateway->ReportMetrics(sink); }

  InstanceLock lock;
  std::unique_ptr<Gateway> gateway;  // Destroyed before `lock` is released.
};

Task<ServiceResult> StartGatewayService(UringLoop& loop, TlsNetwork& network,
                                        const ClusterOptions& cluster,
                                        const GatewayConfig& config) {
  auto service = std::make_unique<GatewayService>();
  GatewayOptions options;
  options.client.cluster = cluster;
  options.client.name = config.name;
  options.client.instance_id = loop.GetRandom() | 1;
  PETAL_CO_ASSIGN_OR_RETURN(
      service->lock, LockGatewayInstance(config.runtime_directory, options.client.instance_id));
  options.client.exited_instance_ids = service->lock.exited_instance_ids;
  options.nbd_address = config.nbd_address;
  options.nbd_tls = config.nbd_tls;
  if (options.nbd_address.empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(const auto socket_path, ChooseSocketPath(config.runtime_directory));
    options.nbd_address = "unix:" + socket_path.string();
  }
  PETAL_CO_ASSIGN_OR_RETURN(service->gateway, Gateway::Start(loop, network, options));
  if (config.nbd_group_access && options.nbd_address.starts_with("unix:")) {
    const std::string path = options.nbd_address.substr(options.nbd_address.find(':') + 1);
    if (chmod(path.c_str(), 0660) != 0) co_return MakeFileError("change the mode of", path);
  }
  spdlog::info("gateway {} listening on {}", config.name, options.nbd_address);
  co_return std::move(service);
}

}  // namespace

StatusOr<DaemonServices> ConfigureGatewayDaemon(const ClusterOptions& cluster,
                                                const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const GatewayConfig config, LoadGatewayConfig(path));
  PETAL_RETURN_IF_ERROR(CheckOwnCredential(cluster, pb::ROLE_GATEWAY, config.name));
  const auto starter = [cluster, config](UringLoop& loop, TlsNetwork& network) {
    return StartGatewayService(loop, network, cluster, config);
  };
  return DaemonServices{{starter}, config.metrics_address};
}

}  // namespace petal
