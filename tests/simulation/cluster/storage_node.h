#pragma once

#include <map>
#include <vector>

#include "simulation/checker/durability_checker.h"
#include "simulation/cluster/simulated_node.h"

namespace petal {

// A storage server with its drives. It formats blank drives when it starts.
class StorageNode final : public SimulatedNode {
 public:
  using Image = std::vector<DriveImage>;

  StorageNode(Simulation& simulation, const ClusterConfig& config, DurabilityChecker& checker,
              size_t index, uint64_t size_factor);

  const std::vector<SimulatedDrive*>& GetDrives() const { return drives_; }

  // The server uses the blank drive from its next start.
  void AddDrive(uint64_t size);

  // A crash-consistent copy of every drive.
  Image SaveImage() const;

  // The node must be stopped. Wipe also repairs the drives.
  void RestoreImage(const Image& image);
  void Wipe();
  // True from RestoreImage until MarkCaughtUp.
  bool MayHoldOldImage() const { return may_hold_old_image_; }
  void MarkCaughtUp() { may_hold_old_image_ = false; }

  // Until the next Wipe, the server starts without a drive whose store does not open.
  void MarkDamaged() { is_damaged_ = true; }

  // Null until the stores are open.
  StorageServer* GetServer() const { return server_.lock().get(); }
  // The block stores of the running server; empty if GetServer is null.
  std::span<const BlockStore* const> GetStores() const {
    return std::span(stores_).first(server_.expired() ? 0 : stores_.size());
  }

 private:
  void Launch() override;
  void ClearHostMemory() override;
  Task<> OpenStoresAndServe();

  std::function<void(ByteSpan)> on_durable_;
  std::string rack_;
  std::vector<SimulatedDrive*> drives_;
  std::vector<const BlockStore*> stores_;
  // By store UUID.
  std::map<std::string, HostCounter> host_counters_;
  bool is_damaged_ = false;
  bool may_hold_old_image_ = false;
  std::weak_ptr<StorageServer> server_;
};

}  // namespace petal
