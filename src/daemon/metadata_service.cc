#include "daemon/metadata_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "daemon/credential_files.h"
#include "daemon/host_memory.h"
#include "daemon/node_config.h"
#include "daemon/services.h"
#include "metadata/metadata_server.h"
#include "paxos/sqlite_storage.h"
#include "paxos/witnessed_storage.h"
#include "runtime/future.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {
namespace {

constexpr Duration kDescriptorCheckInterval = 500ms;
// The successor may lack descriptors too, and each change of leader interrupts all sessions.
constexpr Duration kMinTransferInterval = 30s;
constexpr unsigned kMaxMetadataThreadCount = 8;

size_t GetMetadataWorkerCount() {
  return std::clamp(std::thread::hardware_concurrency(), 1U, kMaxMetadataThreadCount) - 1;
}

class MetadataService final : public Service {
 public:
  MetadataService(EventLoop& loop, std::unique_ptr<paxos::Storage> storage,
                  std::unique_ptr<MetadataServer> server)
      : loop_(loop), storage_(std::move(storage)), server_(std::move(server)) {
    tasks_.Spawn(WatchDescriptors());
  }

  void HandOver(Callback on_done) override {
    if (server_->IsSoleVoter()) return on_done();
    server_->HandOver();
    tasks_.Spawn(WaitUntilFollower(std::move(on_done)));
  }

  void RecordStop(Callback on_done) override { server_->RecordStop(std::move(on_done)); }

  void ReportMetrics(MetricSink& sink) override { server_->ReportMetrics(sink); }

 private:
  // A leader without a free file descriptor cannot register a node that has restarted.
  Task<> WatchDescriptors() {
    while (true) {
      co_await Sleep(loop_, kDescriptorCheckInterval);
      if (!server_->IsLeader() || FileDescriptor(eventfd(0, EFD_CLOEXEC)).IsOpen()) continue;
      spdlog::error("no file descriptor is free, so another server should lead; raise ulimit -n");
      server_->HandOver();
      co_await Sleep(loop_, kMinTransferInterval);
    }
  }

  Task<> WaitUntilFollower(Callback on_done) {
    do {
      co_await Sleep(loop_, 10ms);
    } while (server_->IsLeader());
    on_done();
  }

  EventLoop& loop_;
  std::unique_ptr<paxos::Storage> storage_;
  std::unique_ptr<MetadataServer> server_;
  TaskScope tasks_;
};

template <typename Witness>
StatusOr<std::shared_ptr<Witness>> OpenWitness(const ClusterOptions& cluster,
                                               const std::filesystem::path& config_path,
                                               std::string_view layout) {
  PETAL_ASSIGN_OR_RETURN(const HostMemory memory, HostMemory::Open(cluster.cluster_id, config_path,
                                                                   layout, sizeof(Witness)));
  return std::shared_ptr<Witness>(std::make_shared<HostMemory>(memory),
                                  reinterpret_cast<Witness*>(memory.GetBytes().data()));
}

StatusOr<std::unique_ptr<paxos::Storage>> OpenPaxosStorage(
    UringLoop& loop, const ClusterOptions& cluster, const MetadataConfig& config,
    const std::filesystem::path& config_path) {
  const auto post_to_loop = [&loop](Callback callback) {
    loop.PostFromAnyThread(std::move(callback));
  };
  PETAL_ASSIGN_OR_RETURN(auto storage,
                         paxos::OpenSqliteStorage(config.data_directory, post_to_loop));
  PETAL_ASSIGN_OR_RETURN(auto commit_witness,
                         OpenWitness<paxos::CommitWitness>(cluster, config_path, "metadata 1"));
  PETAL_ASSIGN_OR_RETURN(auto history_witness, OpenWitness<paxos::HistoryWitness>(
                                                   cluster, config_path, "metadata history 1"));
  return paxos::AddCommitWitness(std::move(storage), std::move(commit_witness),
                                 std::move(history_witness));
}

StatusOr<MetadataOptions> BuildOptions(const ClusterOptions& cluster, const MetadataConfig& config,
                                       const std::filesystem::path& config_path) {
  MetadataOptions options;
  PETAL_ASSIGN_OR_RETURN(options.change_witness,
                         OpenWitness<ChangeWitness>(cluster, config_path, "metadata change 2"));
  options.cluster = cluster;
  options.worker_count = GetMetadataWorkerCount();
  options.get_unix_time_ms = [] { return absl::ToUnixMillis(absl::Now()); };
  options.address = config.address.Format();
  options.listen_address = GetListenAddress(config.address, config.listen_host).Format();
  return options;
}

Task<ServiceResult> StartMetadataService(UringLoop& loop, Network& network,
                                         const ClusterOptions& cluster,
                                         const MetadataConfig& config,
                                         const std::filesystem::path& config_path) {
  PETAL_CO_ASSIGN_OR_RETURN(auto storage, OpenPaxosStorage(loop, cluster, config, config_path));
  PETAL_CO_ASSIGN_OR_RETURN(const MetadataOptions options,
                            BuildOptions(cluster, config, config_path));
  PETAL_CO_ASSIGN_OR_RETURN(auto server, MetadataServer::Start(loop, network, *storage, options));
  spdlog::info("metadata server listening on {}", options.listen_address);
  if (std::ranges::count(cluster.metadata_addresses, options.address) == 0) {
    spdlog::warn(
        "the address {} is not in metadata_servers; correct it, unless this server joins by `petal "
        "metadata-server replace`",
        options.address);
  }
  co_return std::make_unique<MetadataService>(loop, std::move(storage), std::move(server));
}

}  // namespace

StatusOr<DaemonServices> ConfigureMetadataDaemon(const ClusterOptions& cluster,
                                                 const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const MetadataConfig config, LoadMetadataConfig(path));
  PETAL_RETURN_IF_ERROR(CheckOwnCredential(cluster, pb::ROLE_METADATA, config.address.Format()));
  const auto starter = [cluster, config, path](UringLoop& loop, TlsNetwork& network) {
    network.AddHandshakeWorkers(GetMetadataWorkerCount());
    network.AddListenerWorkers(GetMetadataWorkerCount() / 2);
    return StartMetadataService(loop, network, cluster, config, path);
  };
  return DaemonServices{{starter}, config.metrics_address};
}

StatusOr<RecoverySummary> RecoverMetadataServer(const ClusterOptions& cluster,
                                                const std::filesystem::path& path,
                                                const RecoveryOptions& options) {
  PETAL_ASSIGN_OR_RETURN(const MetadataConfig config, LoadMetadataConfig(path));
  PETAL_RETURN_IF_ERROR(CheckOwnCredential(cluster, pb::ROLE_METADATA, config.address.Format()));
  PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
  TlsNetwork network(*loop, cluster.tls);
  PETAL_ASSIGN_OR_RETURN(const auto storage, OpenPaxosStorage(*loop, cluster, config, path));
  PETAL_ASSIGN_OR_RETURN(const MetadataOptions metadata_options,
                         BuildOptions(cluster, config, path));
  return loop->RunTask(RecoverMetadata(*loop, network, *storage, metadata_options, options));
}

}  // namespace petal
