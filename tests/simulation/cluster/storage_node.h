#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulation/checker/durability_checker.h"
#include "simulation/cluster/simulated_node.h"

namespace petal {

// A storage server with its drives. It formats blank drives when it starts.
class StorageNode final : public SimulatedNode, private DeviceHost {
 public:
  using Image = std::vector<DriveImage>;

  StorageNode(Simulation& simulation, const ClusterConfig& config, DurabilityChecker& checker,
              size_t index, uint64_t size_factor);

  const std::vector<SimulatedDrive*>& GetDrives() const { return drives_; }
  static std::string GetDriveLabel(size_t index);
  // Without those that are unlisted or were removed.
  size_t CountUsedDrives() const;

  // The server uses the blank drive from its next start.
  void AddDrive(uint64_t size);
  // Returns the label of a new blank drive, which the server uses only after `add_device`.
  std::string InsertDrive(uint64_t size);
  // As an operator who deletes the drive from the configuration: the next start omits it.
  void UnlistDrive(const std::string& label) { unlisted_labels_.insert(label); }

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
  void UpdateStores();
  Task<StatusOr<StorageDevice>> OpenDrive(size_t index, StoreUuidCheck check_uuid);

  DeviceInventory ListDevices() override;
  Task<StatusOr<StorageDevice>> AddDevice(std::string label, StoreUuidCheck check_uuid) override;
  void RecordClosedDevice(const std::string& label, const std::string& reason) override;
  Task<Status> ForgetDevice(std::string label) override;
  Status ExchangeRefusal(const std::string& label, Status refusal) override {
    return std::exchange(refusals_[label], std::move(refusal));
  }

  std::function<void(ByteSpan)> on_durable_;
  std::string rack_;
  std::vector<SimulatedDrive*> drives_;
  std::vector<const BlockStore*> stores_;
  std::set<std::string> inserted_labels_;
  std::set<std::string> unlisted_labels_;
  // The running process has forgotten them.
  std::set<std::string> released_labels_;
  std::map<std::string, Status> refusals_;
  // By label. A store that is being opened is null.
  std::map<std::string, const BlockStore*> open_stores_;
  // By store UUID.
  std::map<std::string, HostCounter> host_counters_;
  bool is_damaged_ = false;
  bool may_hold_old_image_ = false;
  std::weak_ptr<StorageServer> server_;
};

}  // namespace petal
