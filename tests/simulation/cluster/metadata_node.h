#pragma once

#include "simulation/checker/agreement_checker.h"
#include "simulation/cluster/simulated_node.h"
#include "simulation/environment/simulated_paxos_storage.h"

namespace petal {

// A metadata server with its Paxos storage.
class MetadataNode final : public SimulatedNode {
 public:
  using Image = paxos::StorageImage;

  MetadataNode(Simulation& simulation, const ClusterConfig& config, AgreementChecker& checker,
               size_t index);

  SimulatedPaxosStorage& GetStorage() { return storage_; }
  Image SaveImage() const { return storage_.CopyImage(); }

  // The node must be stopped.
  void RestoreImage(const Image& image);
  void Wipe() { RestoreImage({}); }
  // True from RestoreImage until MarkCaughtUp.
  bool MayHoldOldImage() const { return may_hold_old_image_; }
  void MarkCaughtUp() { may_hold_old_image_ = false; }

  // Null while the process is stopped.
  MetadataServer* GetServer() const { return server_.lock().get(); }

 private:
  void Launch() override;
  void ClearHostMemory() override { storage_.ClearHostMemory(); }

  AgreementChecker& checker_;
  SimulatedPaxosStorage storage_;
  bool may_hold_old_image_ = false;
  std::weak_ptr<MetadataServer> server_;
};

}  // namespace petal
