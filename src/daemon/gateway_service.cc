#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <mutex>
#include <thread>
#include <utility>

#include "daemon/credential_files.h"
#include "daemon/gateway_runtime.h"
#include "daemon/handover/gateway_handover.h"
#include "daemon/host_watermarks.h"
#include "daemon/last_update_file.h"
#include "daemon/node_config.h"
#include "daemon/revocation_file.h"
#include "daemon/services.h"
#include "gateway/gateway.h"
#include "runtime/address.h"
#include "runtime/files.h"
#include "runtime/workers/stream_balancer.h"

namespace petal {
namespace {

// One thread serves about 100,000 requests per second. Each further one splits the batches, which
// costs CPU. See journal/gateway-threads.md.
constexpr uint32_t kMaxDefaultThreadCount = 2;
constexpr uint32_t kCoresPerDefaultThread = 8;
constexpr char kFinalWatermarksFileName[] = "final-watermarks";
constexpr char kLastUpdateFileName[] = "last-update";
// A copy of that file, which names the installation of the final watermarks after a reboot.
constexpr char kFinalUpdateFileName[] = "final-update";

// What the threads of one gateway daemon share. It outlives them.
struct GatewayDaemon {
  std::filesystem::path config_path;
  GatewayConfig config;
  std::mutex mutex;  // Threads start one at a time, and the first is thread 0.
  uint32_t started_count = 0;
  Status start_status;
  std::shared_ptr<GatewayHandover> handover;
  std::shared_ptr<HostWatermarks> watermarks;
  GatewayOptions options;
};

struct GatewayService final : Service {
  void ReportMetrics(MetricSink& sink) override { gateway->ReportMetrics(sink); }

  std::unique_ptr<Gateway> gateway;
};

StatusOr<uint32_t> ChooseThreadCount(const GatewayConfig& config) {
  const StatusOr<Address> address = ParseAddress(config.nbd_address);
  if (config.nbd_tls || (address.ok() && !address->IsLocal())) {
    if (config.thread_count <= 1) return 1;
    return absl::InvalidArgumentError(
        "a gateway that serves NBD over TLS has one thread; remove the key threads");
  }
  if (config.thread_count != 0) return config.thread_count;
  return std::clamp(std::thread::hardware_concurrency() / kCoresPerDefaultThread, 1U,
                    kMaxDefaultThreadCount);
}

StatusOr<HostMemory> OpenHostMemory(const GatewayDaemon& daemon) {
  const int id = daemon.handover->IsSuccessor() ? daemon.handover->GetOffer().host_memory_id() : -1;
  const std::string& cluster_id = daemon.options.client.cluster.cluster_id;
  if (id >= 0) return HostMemory::Attach(cluster_id, id, HostWatermarks::kMemorySize);
  return HostMemory::Open(cluster_id, daemon.config_path, HostWatermarks::kMemoryLayout,
                          HostWatermarks::kMemorySize);
}

// Starts a new instance, or continues that of the running process.
Status ChooseInstance(EventLoop& loop, GatewayDaemon& daemon) {
  const std::filesystem::path& directory = daemon.config.runtime_directory;
  ClientOptions& client = daemon.options.client;
  GatewayHandover& handover = *daemon.handover;
  client.is_successor = handover.IsSuccessor();
  if (client.is_successor) {
    client.instance_id = handover.GetOffer().instance();
  } else {
    client.instance_id = loop.GetRandom() | 1;
    PETAL_ASSIGN_OR_RETURN(InstanceLock lock, LockGatewayInstance(directory, client.instance_id));
    handover.SetInstanceLock(std::move(lock.file));
    client.exited_instance_ids = lock.exited_instance_ids;
  }
  PETAL_ASSIGN_OR_RETURN(const HostMemory memory, OpenHostMemory(daemon));
  daemon.watermarks = std::make_shared<HostWatermarks>(memory);
  client.watermark_store = daemon.watermarks;
  if (!client.is_successor) {
    PETAL_RETURN_IF_ERROR(daemon.watermarks->CheckInstancesHaveEnded(client.exited_instance_ids));
    daemon.watermarks->RestoreFinalArrays(daemon.config.state_directory / kFinalWatermarksFileName);
    client.earlier_watermarks = daemon.watermarks->LoadArrays();
  }
  handover.SetInstance(client.instance_id, memory.GetId());
  return absl::OkStatus();
}

Status SaveFinalWitness(const GatewayDaemon& daemon) {
  const GatewayConfig& config = daemon.config;
  PETAL_RETURN_IF_ERROR(
      daemon.watermarks->SaveFinalArrays(config.state_directory / kFinalWatermarksFileName));
  const std::string position =
      ReadFile(config.runtime_directory / kLastUpdateFileName).value_or("");
  return position.empty() ? absl::OkStatus()
                          : WriteFile(config.state_directory / kFinalUpdateFileName, position);
}

Status ClaimRuntimeDirectory(EventLoop& loop, GatewayDaemon& daemon) {
  const GatewayConfig& config = daemon.config;
  GatewayOptions& options = daemon.options;
  PETAL_RETURN_IF_ERROR(ChooseInstance(loop, daemon));
  PETAL_RETURN_IF_ERROR(CreateDirectories(config.state_directory));
  options.client.known_servers = OpenServerAddressCache(config.state_directory);
  const auto last_update = std::make_shared<LastUpdateFile>();
  PETAL_ASSIGN_OR_RETURN(options.client.earlier_update,
                         last_update->Open(config.runtime_directory / kLastUpdateFileName));
  if (options.client.earlier_update.installation_id == 0) {
    PETAL_ASSIGN_OR_RETURN(const UpdatePosition position,
                           LastUpdateFile().Open(config.state_directory / kFinalUpdateFileName));
    options.client.earlier_update.installation_id = position.installation_id;
  }
  options.client.save_update_position =
      [last_update, directory = config.runtime_directory, instance_id = options.client.instance_id,
       once = std::make_shared<std::once_flag>()](const UpdatePosition& position) {
        last_update->SavePosition(position);
        std::call_once(*once, [&] {
          const Status status = MarkInstanceRegistered(directory, instance_id);
          if (!status.ok()) spdlog::warn("{}", GetMessage(status));
        });
      };
  const auto revocations = std::make_shared<RevocationFile>();
  PETAL_ASSIGN_OR_RETURN(options.client.revoked_serials,
                         revocations->Open(config.state_directory / "revocations"));
  options.client.save_revocations = std::bind_front(&RevocationFile::AddSerials, revocations);
  PETAL_ASSIGN_OR_RETURN(const auto socket_directory,
                         ChooseSocketDirectory(config.runtime_directory, config.nbd_address));
  PETAL_ASSIGN_OR_RETURN(const auto link_directory, ChooseLinkDirectory(socket_directory));
  options.sockets =
      std::make_shared<SocketDirectory>(socket_directory, config.nbd_group_access, link_directory);
  if (options.nbd_address.empty()) {
    PETAL_ASSIGN_OR_RETURN(const auto socket_path, ChooseSocketPath(config.runtime_directory));
    options.nbd_address = "unix:" + socket_path.string();
  }
  return absl::OkStatus();
}

ServiceResult StartNextThread(UringLoop& loop, TlsNetwork& network, GatewayDaemon& daemon) {
  GatewayOptions& options = daemon.options;
  const uint32_t index = options.client.shard_index = daemon.started_count++;
  if (index == 0) PETAL_RETURN_IF_ERROR(ClaimRuntimeDirectory(loop, daemon));
  auto service = std::make_unique<GatewayService>();
  PETAL_ASSIGN_OR_RETURN(service->gateway, Gateway::Start(loop, network, options));
  daemon.handover->AddThread({&loop, service->gateway.get()});
  if (index != 0) return service;
  if (daemon.config.nbd_group_access && options.nbd_address.starts_with("unix:")) {
    const std::string path = options.nbd_address.substr(options.nbd_address.find(':') + 1);
    if (chmod(path.c_str(), 0660) != 0) return MakeFileError("change the mode of", path);
  }
  spdlog::info("gateway {} listening on {}; threads: {}", options.client.name, options.nbd_address,
               options.threads->GetCount());
  return service;
}

Task<ServiceResult> StartGatewayService(UringLoop& loop, TlsNetwork& network,
                                        GatewayDaemon& daemon) {
  const std::lock_guard lock(daemon.mutex);
  PETAL_CO_RETURN_IF_ERROR(daemon.start_status);
  ServiceResult service = StartNextThread(loop, network, daemon);
  daemon.start_status = service.status();
  co_return std::move(service);
}

StatusOr<DaemonServices> ConfigureGateway(const ClusterOptions& cluster,
                                          const std::filesystem::path& path, bool takes_over) {
  PETAL_ASSIGN_OR_RETURN(const GatewayConfig config, LoadGatewayConfig(path));
  PETAL_RETURN_IF_ERROR(CheckOwnCredential(cluster, pb::ROLE_GATEWAY, config.name));
  PETAL_ASSIGN_OR_RETURN(uint32_t thread_count, ChooseThreadCount(config));
  std::optional<AcceptedOffer> predecessor;
  if (takes_over) {
    PETAL_ASSIGN_OR_RETURN(predecessor, RequestHandoverOffer(cluster.cluster_id, config));
    thread_count = predecessor->offer.threads_size();
  }
  const auto daemon = std::make_shared<GatewayDaemon>();
  daemon->config_path = path;
  daemon->config = config;
  daemon->handover =
      std::make_shared<GatewayHandover>(cluster.cluster_id, config, std::move(predecessor));
  daemon->options.client.cluster = cluster;
  daemon->options.client.name = config.name;
  daemon->options.client.allows_polling = config.allows_polling;
  daemon->options.nbd_address = config.nbd_address;
  daemon->options.nbd_multi_conn = config.nbd_multi_conn;
  daemon->options.nbd_tls = config.nbd_tls;
  daemon->options.connections_path = config.state_directory / "nbd-connections";
  daemon->options.client_directory = config.runtime_directory / "clients";
  daemon->options.threads = std::make_shared<GatewayThreads>(thread_count);
  const auto starter = [daemon](UringLoop& loop, TlsNetwork& network) {
    return StartGatewayService(loop, network, *daemon);
  };
  return DaemonServices{
      std::vector<ServiceStarter>(thread_count, starter), config.metrics_address,
      config.uses_socket_workers ? StreamBalancer::ChooseWorkerCount(thread_count) : 0,
      daemon->handover, [daemon] { return SaveFinalWitness(*daemon); }};
}

}  // namespace

StatusOr<DaemonServices> ConfigureGatewayDaemon(const ClusterOptions& cluster,
                                                const std::filesystem::path& path) {
  return ConfigureGateway(cluster, path, /*takes_over=*/false);
}

StatusOr<DaemonServices> ConfigureGatewaySuccessor(const ClusterOptions& cluster,
                                                   const std::filesystem::path& path) {
  return ConfigureGateway(cluster, path, /*takes_over=*/true);
}

}  // namespace petal
