// Measures real metadata servers under a large fleet of emulated storage servers and gateways, on
// one machine. docs/scale.md explains the columns.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <future>
#include <sstream>

#include "cli/local/layout.h"
#include "daemon/credential_files.h"
#include "emulated_fleet.h"
#include "initial_state.h"
#include "loadgen/parallel.h"
#include "metadata/placement.h"
#include "metadata_process.h"
#include "paxos/sqlite_storage.h"
#include "paxos/state.pb.h"
#include "protocol/admin_client.h"
#include "runtime/files.h"

namespace petal::leader_load {
namespace {

constexpr uint32_t kMetadataServerCount = 5;
// One failover is short enough to miss or to meet the periodic work of the leader.
constexpr int kServerFaultCount = 3;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStatusInterval = 1s;
constexpr Duration kSteadyTime = 10s;
constexpr Duration kOutageTime = 5s;

const std::set<std::string> kFaults = {"none", "server", "rack", "leader", "power"};

struct Options {
  std::string executable = "build/petal";
  std::filesystem::path directory;
  std::filesystem::path state_cache;
  FleetShape fleet;
  DiskShape disks;
  std::set<std::string> faults = kFaults;
  bool has_empty_followers = false;
  uint32_t base_port = 7400;
  uint32_t timeout_seconds = 120;
  uint32_t election_timeout_ms = Timing::kDefaultElectionTimeout / 1ms;
};

class Experiment {
 public:
  Experiment(UringLoop& loop, const Options& options, const ClusterOptions& cluster)
      : options_(options),
        network_(loop, cluster.tls),
        node_{loop, network_, cluster, pb::ROLE_ADMIN, "admin"},
        admin_(loop, network_, cluster),
        fleet_(options.directory, cluster, options.fleet) {
    for (uint32_t index = 0; index < kMetadataServerCount; ++index) {
      processes_.emplace_back(node_, options.executable,
                              LocalNode{options.directory, pb::ROLE_METADATA, index});
    }
  }

  Task<Status> Run() {
    const uint32_t server_count = options_.fleet.server_count;
    const uint32_t rack_size = options_.fleet.rack_size;
    fmt::print("{:<23}{:>9}{:>10}{:>10}{:>7}{:>8}{:>9}{:>9}{:>10}{:>14}\n", "phase", "served s",
               "changed s", "settled s", "CPU s", "ping ms", "admin ms", "views", "elections",
               "registrations");
    PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("set-up", SetUp()));
    if (options_.faults.contains("none"))
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("steady", Wait(kSteadyTime)));
    for (int count = 0; count < kServerFaultCount && options_.faults.contains("server"); ++count) {
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("kill a server", KillServers(1)));
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("it returns", StartServers(1)));
    }
    if (options_.faults.contains("rack")) {
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("kill a rack", KillServers(rack_size)));
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("it returns", StartServers(rack_size)));
    }
    for (const bool is_silent : {true, false}) {
      if (!options_.faults.contains("leader")) break;
      const char* name = is_silent ? "pause leader, kill one" : "kill leader, kill one";
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase(name, FailLeader(is_silent)));
      PETAL_CO_RETURN_IF_ERROR(co_await RunPhase("they return", RestartFailedLeader()));
    }
    if (!options_.faults.contains("power")) co_return absl::OkStatus();
    for (MetadataProcess& process : processes_) process.Kill();
    co_await RunInBackground([&] { fleet_.KillServers(server_count); });
    co_await Sleep(node_.loop, kOutageTime);
    co_return co_await RunPhase("cold start", StartServers(server_count));
  }

 private:
  // Keeps this loop, which times the pings, running while `function` waits for the fleet.
  Task<> RunInBackground(std::function<void()> function) {
    const std::future<void> finished = std::async(std::launch::async, std::move(function));
    while (finished.wait_for(0s) != std::future_status::ready) co_await Sleep(node_.loop, 1ms);
  }

  Task<Status> Wait(Duration duration) {
    co_await Sleep(node_.loop, duration);
    co_return absl::OkStatus();
  }

  Task<Status> StartServers(uint32_t server_count) {
    for (MetadataProcess& process : processes_) process.Start();
    co_await RunInBackground([&] { fleet_.StartServers(server_count); });
    up_server_count_ += server_count;
    up_server_count_ = std::min(up_server_count_, options_.fleet.server_count);
    co_return absl::OkStatus();
  }

  Task<Status> KillServers(uint32_t server_count) {
    up_server_count_ -= server_count;
    co_await RunInBackground([&] { fleet_.KillServers(server_count); });
    co_return absl::OkStatus();
  }

  // A storage server fails with it, so that serving needs the next leader.
  Task<Status> FailLeader(bool is_silent) {
    const auto leader = std::ranges::find_if(processes_, &MetadataProcess::IsLeader);
    if (leader == processes_.end()) co_return absl::UnavailableError("no metadata server leads");
    failed_leader_ = &*leader;
    is_silent ? leader->Pause() : leader->Kill();
    co_return co_await KillServers(1);
  }

  Task<Status> RestartFailedLeader() {
    failed_leader_->Kill();
    PETAL_CO_RETURN_IF_ERROR(co_await StartServers(1));
    co_return co_await Wait(kSteadyTime);
  }

  Task<Status> SetUp() {
    PETAL_CO_RETURN_IF_ERROR(co_await StartServers(options_.fleet.server_count));
    co_return co_await WaitUntilSettled();
  }

  Task<StatusOr<pb::AdminResponse>> TimeCall(const pb::AdminRequest& request) {
    const Time start_time = node_.loop.GetTime();
    StatusOr<pb::AdminResponse> response = co_await admin_.Call(request, GetTimeout());
    longest_call_ = std::max(longest_call_, node_.loop.GetTime() - start_time);
    co_return response;
  }

  // Creates a snapshot of an attached disk and a disk, and deletes them.
  Task<Status> RunAdminCommands() {
    const std::string name = fmt::format("probe-{:x}", node_.loop.GetRandom());
    std::vector<pb::AdminRequest> requests(4);
    requests[0].mutable_create_snapshot()->set_disk("disk-0");
    requests[0].mutable_create_snapshot()->set_snapshot(name);
    requests[1].mutable_create_disk()->set_name(name);
    requests[1].mutable_create_disk()->set_size_bytes(200 * kGiB);
    requests[2].mutable_delete_snapshot()->set_disk("disk-0");
    requests[2].mutable_delete_snapshot()->set_snapshot(name);
    requests[3].mutable_delete_disk()->set_name(name);
    for (const pb::AdminRequest& request : requests)
      PETAL_CO_RETURN_IF_ERROR((co_await TimeCall(request)).status());
    co_return absl::OkStatus();
  }

  Duration GetTimeout() const { return options_.timeout_seconds * 1s; }

  bool HasAllFollowers(const pb::ClusterStatus& status) const {
    return std::ranges::count(status.metadata_servers(), "follower",
                              &pb::MetadataServerInfo::state) +
               1 ==
           std::ranges::count_if(processes_, &MetadataProcess::IsRunning);
  }

  // Every running node is registered, and no segment is worse off than the failures require.
  bool IsSettled(const pb::ClusterStatus& status) const {
    const bool is_complete = up_server_count_ == options_.fleet.server_count;
    return HasAllFollowers(status) && status.up_server_count() == up_server_count_ &&
           status.unavailable_segment_count() == 0 && (!is_complete || status.health() == "ok") &&
           std::ranges::count_if(status.gateways(), &pb::GatewayInfo::connected) ==
               options_.fleet.gateway_count;
  }

  Task<Status> WaitUntilSettled() {
    pb::AdminRequest request;
    request.mutable_get_status();
    for (const Time deadline = node_.loop.GetTime() + GetTimeout();
         node_.loop.GetTime() < deadline;) {
      const StatusOr<pb::AdminResponse> response = co_await TimeCall(request);
      if (response.ok() && IsSettled(response->status())) co_return absl::OkStatus();
      co_await Sleep(node_.loop, kStatusInterval);
    }
    co_return absl::DeadlineExceededError("the cluster did not settle");
  }

  Task<SegmentProgress> WaitUntilServed(Time deadline) {
    SegmentProgress progress;
    while (true) {
      co_await RunInBackground([&] { progress = fleet_.GetProgress(); });
      if (IsServed(progress) || node_.loop.GetTime() > deadline) co_return progress;
      co_await Sleep(node_.loop, kPollInterval);
    }
  }

  bool IsServed(const SegmentProgress& progress) const {
    return progress.served_count == size_t{options_.disks.disk_count} * kDefaultSlotCount;
  }

  Task<Status> RunPhase(const char* name, Task<Status> action) {
    for (MetadataProcess& process : processes_) process.TakeUsage();
    const uint64_t registration_count = fleet_.GetRegistrationCount();
    const uint64_t view_count = fleet_.GetViewCount();
    const Time start_time = node_.loop.GetTime();
    PETAL_CO_RETURN_IF_ERROR(co_await action);
    longest_call_ = Duration::zero();
    const Status status = co_await bench::RunInParallel(node_.loop, 2, 2, [this](uint64_t index) {
      return index == 0 ? WaitUntilSettled() : RunAdminCommands();
    });
    const SegmentProgress progress = co_await WaitUntilServed(start_time + GetTimeout());
    const auto get_seconds = [&](Time time) {
      return ToSeconds(std::max(time, start_time) - start_time);
    };
    MetadataProcess::Usage total;
    for (MetadataProcess& process : processes_) {
      const MetadataProcess::Usage usage = process.TakeUsage();
      total.cpu_time = std::max(total.cpu_time, usage.cpu_time);
      total.longest_ping = std::max(total.longest_ping, usage.longest_ping);
      total.election_count += usage.election_count;
    }
    fmt::print("{:<23}{:>9.3f}{:>10.2f}{:>10.1f}{:>7.2f}{:>8}{:>9}{:>9}{:>10}{:>14}\n", name,
               IsServed(progress) ? get_seconds(progress.served_time) : NAN,
               get_seconds(progress.view_time), get_seconds(node_.loop.GetTime()),
               ToSeconds(total.cpu_time), total.longest_ping / 1ms, longest_call_ / 1ms,
               fleet_.GetViewCount() - view_count, total.election_count,
               fleet_.GetRegistrationCount() - registration_count);
    std::fflush(stdout);
    co_return IsServed(progress) ? status
                                 : absl::DeadlineExceededError("some segments are not served");
  }

  const Options& options_;
  TlsNetwork network_;
  Node node_;
  AdminClient admin_;
  EmulatedFleet fleet_;
  std::deque<MetadataProcess> processes_;
  MetadataProcess* failed_leader_ = nullptr;
  uint32_t up_server_count_ = 0;
  // Of the administration requests in this phase.
  Duration longest_call_ = Duration::zero();
};

// Writes the storage of the voter with that `index` in the configuration of `snapshot`.
Task<Status> WriteMember(UringLoop& loop, const std::filesystem::path& directory,
                         const paxos::Snapshot& snapshot, int index) {
  const std::function<void(Callback)> post_to_loop = [&loop](Callback callback) {
    loop.PostFromAnyThread(std::move(callback));
  };
  PETAL_CO_ASSIGN_OR_RETURN(
      const auto storage,
      paxos::OpenSqliteStorage(directory / fmt::format("metadata-{}/data", index), post_to_loop));
  paxos::MemberState member;
  member.set_address(snapshot.configuration().voters(index).address());
  member.mutable_history()->set_member_id(snapshot.configuration().voters(index).member_id());
  int write_count = 0;
  storage->Commit({.member_state = member.SerializeAsString()}, [&] { ++write_count; });
  storage->SaveSnapshot(std::make_shared<const std::string>(snapshot.SerializeAsString()),
                        [&] { ++write_count; });
  while (write_count < 2) co_await Sleep(loop, 1ms);
  co_return absl::OkStatus();
}

Task<Status> InstallInitialState(UringLoop& loop, const Options& options,
                                 const ClusterOptions& cluster) {
  const std::filesystem::path path =
      options.state_cache.empty() ? options.directory / "initial-state" : options.state_cache;
  if (!exists(path)) {
    const std::string new_state = BuildInitialState(options.fleet, options.disks);
    std::ofstream(path) << new_state;
  }
  std::ostringstream content;
  if (!(content << std::ifstream(path).rdbuf()))
    co_return absl::NotFoundError("cannot read " + path.string());
  paxos::Snapshot snapshot;
  snapshot.set_slot(1);
  snapshot.set_state(std::move(content).str());
  paxos::Configuration& configuration = *snapshot.mutable_configuration();
  configuration.set_group_id(loop.GetRandom() | 1);
  for (const std::string& address : cluster.metadata_addresses) {
    if (options.has_empty_followers && !configuration.voters().empty()) {
      configuration.add_vacant_addresses(address);
      continue;
    }
    paxos::Voter& voter = *configuration.add_voters();
    voter.set_address(address);
    voter.set_member_id(loop.GetRandom() | 1);
  }
  for (int index = 0; index < configuration.voters_size(); ++index) {
    PETAL_CO_RETURN_IF_ERROR(co_await WriteMember(loop, options.directory, snapshot, index));
  }
  co_return absl::OkStatus();
}

Status RunExperiment(Options& options) {
  RaiseOpenFileLimit();
  // The metadata servers use two ports each.
  options.fleet.base_port = options.base_port + 2 * kMetadataServerCount;
  const ClusterShape shape{.metadata_server_count = kMetadataServerCount,
                           .gateway_count = 0,
                           .base_port = options.base_port,
                           .timing = {.election_timeout = options.election_timeout_ms * 1ms}};
  if (exists(options.directory)) return absl::AlreadyExistsError("the directory exists; remove it");
  PETAL_RETURN_IF_ERROR(CreateDirectories(options.directory));
  PETAL_RETURN_IF_ERROR(WriteClusterLayout(options.directory, shape));
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster,
                         LoadClusterWithCredential(GetClusterConfigPath(options.directory)));
  PETAL_ASSIGN_OR_RETURN(const std::unique_ptr<UringLoop> loop, UringLoop::Create());
  PETAL_RETURN_IF_ERROR(loop->RunTask(InstallInitialState(*loop, options, cluster)));
  Experiment experiment(*loop, options, cluster);
  return loop->RunTask(experiment.Run());
}

}  // namespace
}  // namespace petal::leader_load

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  petal::leader_load::Options options;
  CLI::App app("Measures the metadata servers under emulated storage servers and gateways.");
  app.option_defaults()->always_capture_default();
  app.add_option("--petal", options.executable)->check(CLI::ExistingFile);
  app.add_option("--directory", options.directory, "for the metadata servers' data and logs")
      ->required();
  app.add_option("--state-cache", options.state_cache,
                 "keeps the initial state for later runs with the same options");
  app.add_option("--servers", options.fleet.server_count)->check(CLI::Range(4, 10000));
  app.add_option("--rack-size", options.fleet.rack_size)->check(CLI::PositiveNumber);
  app.add_option("--gateways", options.fleet.gateway_count)->check(CLI::PositiveNumber);
  app.add_option("--disks", options.disks.disk_count)->check(CLI::PositiveNumber);
  app.add_option("--snapshots-per-disk", options.disks.snapshots_per_disk);
  app.add_option("--copies", options.disks.copy_count)->check(CLI::Range(2, 3));
  app.add_option("--faults", options.faults)->check(CLI::IsMember(petal::leader_load::kFaults));
  app.add_flag("--empty-followers", options.has_empty_followers,
               "starts four metadata servers without data, as after `petal metadata recover`");
  app.add_option("--threads", options.fleet.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--base-port", options.base_port, "each server takes a port above it");
  app.add_option("--timeout-seconds", options.timeout_seconds, "for each phase");
  app.add_option("--election-timeout-ms", options.election_timeout_ms);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  const petal::Status status = petal::leader_load::RunExperiment(options);
  if (!status.ok()) fmt::print(stderr, "leader_load: {}\n", petal::GetMessage(status));
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
