#include "simulation/seeded_run/run_seed.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/coverage.h"
#include "simulation/seeded_run/episodes.h"
#include "simulation/seeded_run/swarm.h"
#include "simulation/seeded_run/trusting_operator.h"

namespace petal {
namespace {

Status CreateDisks(Run& run) {
  PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  for (uint64_t count = run.random.DrawBetween(1, 2); count > 0; --count) {
    PETAL_RETURN_IF_ERROR(
        run.cluster.CallAdmin("create_disk", run.admin_workload.DrawCreateDiskFields()).status());
  }
  return run.AttachEverything();
}

// Reads everything, and again with each server stopped, which verifies both copies of each block.
Status VerifyCopies(Run& run) {
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(run.AttachEverything());
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  for (StorageNode* node : run.faults.ListStorageNodes()) {
    PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
    node->Kill();
    PETAL_RETURN_IF_ERROR(run.ReadEverything());
    node->Start();
  }
  return run.cluster.WaitUntilHealthy();
}

// Requests to lost data may wait forever; the History checks those that are answered.
Status ReadRemainingData(Run& run) {
  run.faults.Heal();
  run.simulation.RunFor(20s);
  MarkCovered(run.ReadEverything().ok() ? "overlapping destruction: all reads answered"
                                        : "overlapping destruction: some reads wait");
  return absl::OkStatus();
}

struct Episode {
  const char* name;
  EpisodeFunction function;
};

constexpr auto kEpisodes = std::to_array<Episode>({
    {"overlapping faults", RunOverlappingFaults},
    {"single fault", RunSingleFault},
    {"partial partition", RunPartialPartition},
    {"failure beside a metadata partition", RunFailureBesideMetadataPartition},
    {"flapping", RunFlapping},
    {"metadata outage", RunMetadataOutage},
    {"rolling restart", RunRollingRestart},
    {"add server", RunAddServer},
    {"drain server", RunDrainServer},
    {"device replacement", RunDeviceReplacement},
    {"maintenance", RunMaintenance},
    {"expulsion", RunExpulsion},
    {"storage rollback", RunStorageRollback},
    {"metadata rollback", RunMetadataRollback},
    {"drive damage", RunDriveDamage},
    {"damage beside an absence", RunDamageBesideAbsence},
    {"survivor loss", RunSurvivorLoss},
    {"takeover", RunTakeover},
    {"partitioned owner", RunPartitionedOwner},
    {"revoked owner", RunRevokedOwner},
    {"slow snapshot cut", RunSlowSnapshotCut},
    {"snapshot churn", RunSnapshotChurn},
    {"clone creation", RunCloneCreation},
    {"flatten", RunFlatten},
    {"backup and restore", RunBackupAndRestore},
    {"snapshot group", RunSnapshotGroup},
    {"full logs", RunFullLogs},
    {"interrupted sync", RunInterruptedSync},
    {"interrupted merge", RunInterruptedMerge},
    {"interrupted deferred merge", RunInterruptedDeferredMerge},
    {"successive stops", RunSuccessiveStops},
    {"unwitnessed rollback", RunUnwitnessedRollback},
    {"image after a power loss", RunImageAfterPowerLoss},
    {"disk recovery", RunDiskRecovery},
    {"metadata disaster", RunMetadataDisaster},
    {"metadata replacement", RunMetadataReplacement},
    {"outage during migration", RunOutageDuringMigration},
    {"double loss", RunDoubleLoss},
    {"power loss without one server", RunPowerLossWithoutOneServer},
});

void RecordEpisode(const Episode& episode) {
  spdlog::info("episode: {}", episode.name);
  MarkCovered((std::string("episode: ") + episode.name).c_str());
}

// These need an exact order of faults, which the overlapping faults almost never draw.
Status RunRareRace(Run& run) {
  std::vector<Episode> episodes = {{"stalled parent", RunStalledParent},
                                   {"resumed request", RunResumedRequest},
                                   {"handovers", RunHandovers}};
  if (run.config.three_copy_probability > 0) {
    // Only with four servers can a return leave a ring with two, and only before the expulsion.
    const bool has_small_ring = run.faults.ListStorageNodes().size() == 4 &&
                                run.config.cluster.cluster.timing.expulsion_timeout >= 10min;
    episodes.insert(episodes.end(), has_small_ring ? 12 : 1,
                    {"return during re-mirroring", RunReturnDuringRemirroring});
  }
  const Episode& episode = run.random.DrawElement(episodes);
  RecordEpisode(episode);
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(episode.function(run));
  return run.CompareCopies();
}

std::vector<Episode> DrawEpisodes(Run& run) {
  const std::vector<Episode> swarm = DrawSwarm(run.random, kEpisodes);
  std::vector<Episode> episodes = {{"create disks", CreateDisks}};
  if (run.config.has_four_equal_servers)
    episodes.insert(episodes.begin(), {"return to four servers", RunReturnToFourServers});
  const uint64_t clone_count = run.random.DrawOneOf({0, 0, 0, 1, 2});
  episodes.insert(episodes.end(), clone_count, {"clone creation", RunCloneCreation});
  if (run.config.has_small_drives) episodes.push_back({"full logs", RunFullLogs});
  if (run.config.has_small_drives) episodes.push_back({"full drives", RunFullDrives});
  for (size_t index = 0; index < run.config.episode_count; ++index) {
    episodes.push_back(run.random.DrawChance(0.25) ? kEpisodes[0] : run.random.DrawElement(swarm));
  }
  if (clone_count != 0 && run.random.DrawChance(0.5)) episodes.push_back({"flatten", RunFlatten});
  if (run.random.DrawChance(0.15)) episodes.push_back({"backup and restore", RunBackupAndRestore});
  // Few runs of these reach their rarest branch, so they are drawn more often than the swarm would.
  if (run.random.DrawChance(0.25)) episodes.push_back({"interrupted merge", RunInterruptedMerge});
  if (run.random.DrawChance(0.2)) {
    episodes.push_back({"interrupted deferred merge", RunInterruptedDeferredMerge});
  }
  if (run.random.DrawChance(0.15)) episodes.push_back({"abandoned writes", RunAbandonedWrites});
  if (run.random.DrawChance(0.4)) episodes.push_back({"double loss", RunDoubleLoss});
  if (run.random.DrawChance(0.3)) episodes.push_back({"timed failure", RunTimedFailure});
  if (run.random.DrawChance(0.15)) {
    episodes.push_back(
        run.random.DrawOneOf<Episode>({{"overlapping rollbacks", RunOverlappingRollbacks},
                                       {"images of all servers", RunImagesOfAllServers},
                                       {"overlapping drive damage", RunOverlappingDriveDamage}}));
    episodes.push_back({"read remaining data", ReadRemainingData});
  } else {
    episodes.push_back({"verify copies", VerifyCopies});
    if (!run.config.has_small_drives) {
      episodes.push_back({"clone outage", RunCloneOutage});
      episodes.push_back({"rare race", RunRareRace});
      episodes.push_back({"layered repairs", RunLayeredRepairs});
    }
  }
  return episodes;
}

void LogPlacement(Run& run) {
  const auto listing = run.cluster.CallAdmin("list_disks").value_or(pb::AdminResponse());
  for (const pb::DiskInfo& disk : listing.disks()) {
    const auto details = run.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", disk.name()));
    if (details.ok()) spdlog::info("final state: {}", details->ShortDebugString());
  }
}

// Returns the first failure to make progress; empty if none.
std::string RunEpisodes(Run& run) {
  TaskScope operator_task;
  operator_task.Spawn(RunTrustingOperator(run));
  for (const Episode& episode : DrawEpisodes(run)) {
    RecordEpisode(episode);
    run.has_single_fault = false;
    run.admin_workload.SetThreeCopyProbability(run.config.three_copy_probability);
    const Status status = episode.function(run);
    if (status.ok()) continue;
    std::string failure =
        fmt::format("episode '{}' at {:.6f} s: {}", episode.name,
                    ToSeconds(run.simulation.GetElapsedTime()), GetMessage(status));
    LogPlacement(run);
    return failure;
  }
  return "";
}

}  // namespace

SeedResult RunSeed(uint64_t seed, FeatureLevel feature_level) {
  GetCoverageCounts().clear();
  Run run(seed, feature_level);
  spdlog::info("seed {}: {}", seed, run.config.Describe());
  SeedResult result{.failure = RunEpisodes(run)};
  if (const Status safety = run.cluster.CheckSafety(); !safety.ok()) {
    result.failure = GetMessage(safety);
  }
  result.trace_hash = run.simulation.GetTraceHash();
  result.counts = GetCoverageCounts();
  result.counts["total: events"] = run.simulation.GetEventCount();
  result.counts["total: requests"] = run.cluster.GetHistory().GetRequestCount();
  result.counts["total: simulated seconds"] = run.simulation.GetElapsedTime() / 1s;
  return result;
}

}  // namespace petal
