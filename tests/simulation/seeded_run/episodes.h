#pragma once

#include "simulation/seeded_run/run.h"

namespace petal {

// An episode injects one pattern of faults and checks the progress that is promised during it.
// It may start and end with faults active. One that does not suit the cluster does nothing.
using EpisodeFunction = Status (*)(Run& run);

// In transient_episodes.cc: no durable data is destroyed.
Status RunOverlappingFaults(Run& run);
Status RunSingleFault(Run& run);
// Bounds the stall at the failure of one server, and perhaps of the leader with it.
Status RunTimedFailure(Run& run);
Status RunPartialPartition(Run& run);
Status RunFailureBesideMetadataPartition(Run& run);
Status RunFlapping(Run& run);
Status RunMetadataOutage(Run& run);
Status RunRollingRestart(Run& run);
Status RunFullDrives(Run& run);

// In log_space_episodes.cc.
Status RunFullLogs(Run& run);
Status RunSnapshotChurn(Run& run);

// In ownership_episodes.cc.
Status RunTakeover(Run& run);
Status RunPartitionedOwner(Run& run);
Status RunRevokedOwner(Run& run);
Status RunSlowSnapshotCut(Run& run);
Status RunHandovers(Run& run);

// In repair_episodes.cc.
Status RunInterruptedSync(Run& run);
Status RunInterruptedMerge(Run& run);
Status RunInterruptedDeferredMerge(Run& run);
Status RunSuccessiveStops(Run& run);
// At most once in a run.
Status RunLayeredRepairs(Run& run);
Status RunUnwitnessedRollback(Run& run);
Status RunAbandonedWrites(Run& run);
Status RunDiskRecovery(Run& run);

// In membership_episodes.cc.
Status RunMetadataReplacement(Run& run);
Status RunOutageDuringMigration(Run& run);
Status RunAddServer(Run& run);
Status RunDrainServer(Run& run);
Status RunExpulsion(Run& run);
// At most once in a run.
Status RunReturnDuringRemirroring(Run& run);
// The same for each slot of a disk of four, as the first episode; see has_four_equal_servers.
Status RunReturnToFourServers(Run& run);

// In device_episodes.cc.
Status RunDeviceReplacement(Run& run);
Status RunMaintenance(Run& run);

// In destructive_episodes.cc: one copy is destroyed while another is intact.
Status RunStorageRollback(Run& run);
Status RunMetadataRollback(Run& run);
Status RunDriveDamage(Run& run);
Status RunDamageBesideAbsence(Run& run);
Status RunSurvivorLoss(Run& run);

// In three_copy_episodes.cc: every disk gets three copies first.
// Two servers, or a rack and a server, lose their data at once or during the first repair.
Status RunDoubleLoss(Run& run);
Status RunPowerLossWithoutOneServer(Run& run);

// These may destroy every copy, so only safety can be checked after them.
Status RunOverlappingRollbacks(Run& run);
Status RunOverlappingDriveDamage(Run& run);

// In image_episodes.cc. The second may destroy every copy.
Status RunImageAfterPowerLoss(Run& run);
Status RunImagesOfAllServers(Run& run);

// In clone_episodes.cc.
Status RunCloneCreation(Run& run);
Status RunFlatten(Run& run);

// In clone_outage_episode.cc. At most once in a run.
Status RunCloneOutage(Run& run);

// In stalled_parent_episode.cc. At most once in a run.
Status RunStalledParent(Run& run);

// In resumed_request_episode.cc. At most once in a run.
Status RunResumedRequest(Run& run);

// In backup_episodes.cc.
Status RunBackupAndRestore(Run& run);
Status RunSnapshotGroup(Run& run);

// recovery_episodes.cc
Status RunMetadataDisaster(Run& run);

}  // namespace petal
