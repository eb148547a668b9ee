#pragma once

#include <span>
#include <string>
#include <string_view>

#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"

// The states in which data is lost, damaged or less protected than configured, or in which a guest
// waits. The status, events, metrics and alerts all follow from the table in problem_kinds.cc, and
// docs/monitoring.md lists it.
namespace petal {

enum class Severity {
  kNone,
  // Data and guests are unaffected.
  kNotice,
  // Data is less protected than configured, or soon will be.
  kWarning,
  // Data is lost, or requests wait or fail.
  kCritical,
};

// In the order of the table, and of the status: by severity, and causes before their effects.
enum class ProblemKind {
  kMetadataUnavailable,
  kMetadataRolledBack,
  kMetadataUnproven,
  kWitnessMissing,
  kDiskUnavailable,
  kBlocksLost,
  kBlocksUnavailable,
  kCopiesDiffer,
  kWritesMissing,
  kRestoreUnfinished,
  kGatewayDown,
  kAttachmentOutdated,
  kDiskOutOfSpace,
  kDiskErrors,
  kDiskStalled,
  kVmDeviceStopped,
  kProxyWritesRefused,

  kRemirroringHeld,
  kServerDown,
  kDeviceDown,
  kDeviceUnusable,
  kServerUnstable,
  kServerSlow,
  kDeviceSlow,
  kDeviceFailing,
  kChecksumErrors,
  kMetadataServerDown,
  kClusterFull,
  kNoFailureReserve,
  kDiskOversized,
  kDeviceFull,
  kMemoryFull,
  kReplicaBypassed,
  kDiskUnmirrored,
  kDiskDegraded,
  kThirdCopyMissing,
  kCopiesInOneRack,
  kScrubOverdue,

  kServerMaintenance,
  kDeviceDraining,
  kUpgradeUnfinished,
};

struct ProblemDefinition {
  ProblemKind kind;
  // In JSON, metrics and heartbeats, so it never changes.
  std::string_view name;
  Severity severity;
  // The only role whose word the leader takes for it.
  pb::Role reporter;
  // Format strings with the fields of Problem as named arguments. `remedy` is a metric label, so it
  // must not contain {detail}.
  std::string_view description;
  std::string_view remedy;
  // Its start and end are already events, recorded where the leader decides them.
  bool has_own_events = false;
  // The copies that it concerns are `current` but incomplete, so health is at best `degraded`.
  bool degrades_health = false;
};

// One occurrence. All fields but `detail` identify it.
struct Problem {
  ProblemKind kind;
  std::string node;
  std::string device;
  std::string disk;
  std::string detail;
};

std::span<const ProblemDefinition> ListProblemDefinitions();
const ProblemDefinition& GetDefinition(ProblemKind kind);
// Returns null if `name` is unknown, as that of a later release is.
const ProblemDefinition* FindProblemDefinition(std::string_view name);
const char* GetSeverityName(Severity severity);

pb::ProblemInfo DescribeProblem(const Problem& problem);
// Returns a `detail` such as "1 segment" or "2 segments".
std::string FormatCount(uint64_t count, std::string_view noun);

// Adds a report to a pb::ServerHeartbeat, to one of its stores, or to a pb::GatewayHeartbeat. The
// leader supplies the node, a store's device and the disk's name.
template <typename Heartbeat>
pb::ProblemReport& AddProblemReport(Heartbeat& heartbeat, ProblemKind kind, std::string detail,
                                    DiskId disk = 0) {
  pb::ProblemReport& report = *heartbeat.add_problems();
  report.set_kind(std::string(GetDefinition(kind).name));
  report.set_disk(disk);
  report.set_detail(std::move(detail));
  return report;
}

}  // namespace petal
