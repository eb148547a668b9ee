#pragma once

#include <string>

#include "protocol/geometry.h"
#include "simulation/scenarios/scenario.h"

namespace petal {

// A Scenario whose disk has two slots by default, so that both segments are on the same two
// servers. States and progress are those of segment 0, which holds the even stripes.
class MirrorScenario : public Scenario {
 public:
  // Flips a bit in the stored copy of the disk's block at `offset`, as request `write` wrote it.
  static void CorruptBlock(const StorageNode& node, RequestId write, uint64_t offset);

 protected:
  static constexpr DiskRequest kReadFirstBlock{RequestKind::kRead};
  static constexpr DiskRequest kWriteFirstBlock{RequestKind::kWrite};

  explicit MirrorScenario(const ClusterConfig& config, int slot_count = 2)
      : Scenario(config, slot_count) {}

  void SetUp() override;

  pb::SegmentInfo DescribeSegment();
  StorageNode* FindStorage(const std::string& name);
  // Returns the first server whose replica is in `state`; null if there is none.
  StorageNode* FindReplica(const std::string& state);
  // "current", "merging", "syncing", "spare" or "offline"; empty if `node` has no replica.
  std::string GetState(const StorageNode& node);
  size_t CountReplicas(const std::string& state);
  Status WaitForState(const StorageNode& node, const std::string& state);
  // `node` must have opened its store.
  static const ReplicaProgress& GetProgress(const StorageNode& node);

  static void CorruptFirstBlock(const StorageNode& node, RequestId write = 1) {
    CorruptBlock(node, write, /*offset=*/0);
  }

  // Kills `node` and waits until it is bypassed.
  Status TakeOffline(StorageNode& node);

  // These use gateway-0.
  Status RunRequest(const DiskRequest& request,
                    Duration timeout = SimulatedCluster::kRequestTimeout) {
    return cluster_.RunRequest(GetGateway(0), "disk", request, timeout);
  }
  // Blocks the link to `skipped`, and returns once `request` is durable on `receiver`.
  Status WriteToOneReplica(const StorageNode& receiver, const StorageNode& skipped,
                           const DiskRequest& request = kWriteFirstBlock);
  // Powers gateway-0 off, drops its packets in flight and unblocks every link.
  void CrashOwner();

  // Reads all of `name` from each of the two servers, while every other one is stopped.
  Status ReadEachCopy(size_t gateway_index = 0, const std::string& name = "disk");

  // The two servers in the disk's slots.
  StorageNode* left_ = nullptr;
  StorageNode* right_ = nullptr;
};

// With two servers, there is no spare. Repair copies one block at a time, so that it takes long.
template <size_t kStorageCount>
class MirrorScenarioWithServers : public MirrorScenario {
 protected:
  MirrorScenarioWithServers()
      : MirrorScenario({.storage_count = kStorageCount, .storage = {.repair_batch_records = 1}}) {}
};

}  // namespace petal
