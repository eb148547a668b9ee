#include "protocol/problem_kinds.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace petal {
namespace {

using enum ProblemKind;
using enum Severity;

constexpr pb::Role kLeader = pb::ROLE_METADATA;
constexpr pb::Role kStorage = pb::ROLE_STORAGE;
constexpr pb::Role kGateway = pb::ROLE_GATEWAY;

constexpr ProblemDefinition kDefinitions[] = {
    {kMetadataUnavailable, "metadata_unavailable", kCritical, pb::ROLE_ADMIN,
     "The metadata servers give no status: {detail}",
     "Failures are not handled until a majority of them works."},
    {kMetadataRolledBack, "metadata_rolled_back", kCritical, kLeader,
     "The metadata servers hold an older state than other nodes have seen",
     "Stop the metadata servers, and run `petal metadata recover` on one."},
    {kMetadataUnproven, "metadata_unproven", kCritical, kLeader,
     "A metadata server may have started from an old image, so commands and restarted gateways "
     "wait for {detail}",
     "Start those nodes. If they are lost, and no metadata server was restored from an image, run "
     "`petal server trust {node}`."},
    {kWitnessMissing, "witness_missing", kCritical, kLeader,
     "Disk {disk} waits, because {node} has restarted and may hold an old image: {detail}",
     "If other nodes are named, start them. If none is or none returns, run "
     "`petal server trust {node}`, unless {node} was restored from an image or a copy."},
    {kDiskUnavailable, "disk_unavailable", kCritical, kLeader,
     "Disk {disk} has no usable copy of {detail}, and its requests wait",
     "Start any server that is named, or that once held the disk. If none is left, run "
     "`petal disk recover {disk} --accept-data-loss`."},
    {kBlocksLost, "blocks_lost", kCritical, kLeader,
     "Disk {disk} has lost {detail}: every copy is damaged, and reads fail",
     "Write the blocks again, or restore the disk from a backup, and delete the snapshots that "
     "hold them.",
     /*has_own_events=*/false, /*degrades_health=*/true},
    {kBlocksUnavailable, "blocks_unavailable", kCritical, kLeader,
     "Disk {disk} has no reachable intact copy of {detail}, and reads wait",
     "Start the servers that are down. If they are lost, or none is down, run `petal disk recover "
     "{disk} "
     "--accept-data-loss`.",
     /*has_own_events=*/false,
     /*degrades_health=*/true},
    {kCopiesDiffer, "copies_differ", kCritical, kLeader,
     "The intact copies of {detail} of disk {disk} differ",
     "Check the data on the disk, and report this as a bug.", /*has_own_events=*/true},
    {kWritesMissing, "writes_missing", kCritical, kStorage,
     "Disk {disk} lacks acknowledged writes that device {device} of {node} still holds",
     "Stop its guest, and follow the runbook's section on conflicting histories."},
    {kRestoreUnfinished, "restore_unfinished", kCritical, kLeader,
     "A rollback or incremental import of disk {disk} has stopped unfinished, so it cannot be "
     "attached; its undo snapshot is {detail}",
     "Run that command again, or `petal snapshot rollback` to the undo snapshot that `petal disk "
     "show {disk}` names."},
    {kGatewayDown, "gateway_down", kCritical, kLeader,
     "Disk {disk} is attached to {node}, which is not connected",
     "Start or reconnect the gateway; if no guest uses it, run `petal disk detach {disk} --gateway "
     "{node}`."},
    {kAttachmentOutdated, "attachment_outdated", kCritical, kLeader,
     "The attachment of {disk} to {node} is from 0.3.0, and is not served",
     "Run `petal disk detach {disk} --gateway {node}`, attach it again, and use the new URI."},
    {kDiskOutOfSpace, "disk_out_of_space", kCritical, kGateway,
     "Writes to disk {disk} on {node} have failed for lack of space: {detail}",
     "Add servers or delete data, and then resume the guest."},
    {kDiskErrors, "disk_errors", kCritical, kGateway,
     "Requests to disk {disk} on {node} have failed: {detail}",
     "Run `petal disk scrub {disk}`, and check the guest."},
    {kDiskStalled, "disk_stalled", kCritical, kGateway,
     "A request to disk {disk} on {node} is stalled: {detail}",
     "Resolve the other problems, and check the gateway's network."},
    {kVmDeviceStopped, "vm_device_stopped", kCritical, kGateway,
     "A VM's vhost-user device for disk {disk} on {node} is stopped: {detail}",
     "Follow the description: it names the step that the VM needs."},
    {kProxyWritesRefused, "proxy_writes_refused", kCritical, kGateway,
     "Writes of an NBD proxy ({detail}) to disk {disk} on {node} fail, because another client may "
     "have written the same data since the proxy opened the disk",
     "Restart that qemu-nbd or qemu-storage-daemon."},

    {kRemirroringHeld, "remirroring_held", kWarning, kLeader,
     "{detail} servers are down together, so re-mirroring is held",
     "Start them, or remove those that are lost."},
    {kServerDown, "server_down", kWarning, kLeader, "{node} is down: {detail}",
     "Start it, or run `petal server remove {node}` if it is lost.", /*has_own_events=*/true},
    {kDeviceDown, "device_down", kWarning, kLeader, "Device {device} of {node} is down: {detail}",
     "Run `petal server remove {node} --device {device}`, and add its replacement with `petal "
     "server add-device`.",
     /*has_own_events=*/true},
    {kDeviceUnusable, "device_unusable", kWarning, kStorage,
     "{node} runs without its device {device}: {detail}",
     "Repair or replace it and run `petal server add-device {node} {device}`, or run `petal server "
     "remove {node} --device {device}` and delete it from `devices`."},
    {kServerUnstable, "server_unstable", kWarning, kLeader,
     "{node} has failed repeatedly, and rejoins in {detail}", "Check its network and its load.",
     /*has_own_events=*/true},
    {kServerSlow, "server_slow", kWarning, kLeader,
     "{node} is bypassed because it answers much later than other servers",
     "Check its CPU, its memory and its network.", /*has_own_events=*/true},
    {kDeviceSlow, "device_slow", kWarning, kLeader,
     "Device {device} of {node} is bypassed because it is slow",
     "Check the device, and replace it if it does not recover.", /*has_own_events=*/true},
    {kDeviceFailing, "device_failing", kWarning, kLeader,
     "Device {device} of {node} has damaged many blocks, and is {detail}",
     "Once it is drained, run `petal server remove {node} --device {device}`, and replace it."},
    {kChecksumErrors, "checksum_errors", kWarning, kStorage,
     "Device {device} of {node} has returned damaged data: {detail}",
     "Drain and replace it if the count grows."},
    {kMetadataServerDown, "metadata_server_down", kWarning, kLeader,
     "Metadata server {node} is {detail}", "Start it, or run `petal metadata-server replace`."},
    {kClusterFull, "cluster_full", kWarning, kLeader, "The usable capacity is {detail} full",
     "Add servers or delete data."},
    {kNoFailureReserve, "no_failure_reserve", kWarning, kLeader,
     "The data takes {detail} of the space that the failure of another server would leave",
     "Start or replace the expelled servers, add servers, or delete data."},
    {kDiskOversized, "disk_oversized", kWarning, kLeader,
     "The slots of disk {disk} have outgrown the devices",
     "Add larger devices, or delete its data or snapshots."},
    {kDeviceFull, "device_full", kWarning, kLeader, "Device {device} of {node} is {detail} full",
     "Add servers or delete data."},
    {kMemoryFull, "memory_full", kWarning, kStorage,
     "The indexes of {node} take {detail} of its memory; device {device} accepts no new data above "
     "90%",
     "Add memory or servers, or delete data or snapshots."},
    {kReplicaBypassed, "replica_bypassed", kWarning, kLeader,
     "Disk {disk} bypasses {node}, although that is up",
     "Check the server's free space, and its network to the disk's gateway.",
     /*has_own_events=*/true},
    {kDiskUnmirrored, "disk_unmirrored", kWarning, kLeader,
     "Disk {disk} has one copy of {detail}, even for new writes",
     "Start the servers that are down, or add a server."},
    {kDiskDegraded, "disk_degraded", kWarning, kLeader, "Disk {disk} has one copy of {detail}",
     "Start or remove the servers that are down, and wait for the repair."},
    {kThirdCopyMissing, "third_copy_missing", kWarning, kLeader,
     "Disk {disk} has two of three copies of {detail}",
     "Start or replace the servers that are down, and wait for the repair or conversion."},
    {kCopiesInOneRack, "copies_in_one_rack", kWarning, kLeader,
     "Disk {disk} has two copies of {detail} in one rack",
     "Add servers to the other racks, unless rebalancing is under way."},
    {kScrubOverdue, "scrub_overdue", kWarning, kStorage,
     "Device {device} of {node} has finished no scrub pass in {detail}",
     "Reduce its load, or raise `timing.scrub_period`."},

    {kServerMaintenance, "server_maintenance", kNotice, kLeader,
     "{node} is in maintenance, so its data is not re-mirrored for another {detail}",
     "When the work is done, run `petal server maintenance {node} --end`.",
     /*has_own_events=*/true},
    {kDeviceDraining, "device_draining", kNotice, kLeader, "Device {device} of {node} is {detail}",
     "Once it is drained, run `petal server remove {node} --device {device}`.",
     /*has_own_events=*/true},
    {kUpgradeUnfinished, "upgrade_unfinished", kNotice, kLeader,
     "The upgrade waits for {node}, which runs an older release or is not connected",
     "Upgrade and start it, or remove it."},
};

constexpr bool IsTableValid() {
  for (size_t index = 0; index < std::size(kDefinitions); ++index) {
    const ProblemDefinition& definition = kDefinitions[index];
    if (static_cast<size_t>(definition.kind) != index ||
        (index > 0 && definition.severity > kDefinitions[index - 1].severity) ||
        definition.remedy.find("{detail}") != std::string_view::npos) {
      return false;
    }
  }
  return true;
}

static_assert(IsTableValid(),
              "rows must follow ProblemKind, descend in severity, and keep {detail} out of remedy");

}  // namespace

std::span<const ProblemDefinition> ListProblemDefinitions() { return kDefinitions; }

const ProblemDefinition& GetDefinition(ProblemKind kind) {
  PETAL_CHECK(static_cast<size_t>(kind) < std::size(kDefinitions));
  return kDefinitions[static_cast<size_t>(kind)];
}

const ProblemDefinition* FindProblemDefinition(std::string_view name) {
  const auto* definition = std::ranges::find(kDefinitions, name, &ProblemDefinition::name);
  return definition == std::end(kDefinitions) ? nullptr : definition;
}

const char* GetSeverityName(Severity severity) {
  constexpr const char* kNames[] = {"none", "notice", "warning", "critical"};
  return kNames[static_cast<int>(severity)];
}

pb::ProblemInfo DescribeProblem(const Problem& problem) {
  const auto expand_fields = [&](std::string_view pattern) {
    return fmt::format(fmt::runtime(pattern), fmt::arg("node", problem.node),
                       fmt::arg("device", problem.device), fmt::arg("disk", problem.disk),
                       fmt::arg("detail", problem.detail));
  };
  const ProblemDefinition& definition = GetDefinition(problem.kind);
  pb::ProblemInfo info;
  info.set_kind(std::string(definition.name));
  info.set_severity(GetSeverityName(definition.severity));
  info.set_node(problem.node);
  info.set_device(problem.device);
  info.set_disk(problem.disk);
  info.set_description(expand_fields(definition.description));
  info.set_remedy(expand_fields(definition.remedy));
  return info;
}

std::string FormatCount(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace petal
