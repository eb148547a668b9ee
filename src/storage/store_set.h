#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "protocol/view_signer.h"
#include "storage/local_store.h"

namespace petal {

bool HoldsDisk(LocalStore& store, DiskId disk);

// The stores of one storage server, and the part of the global state that concerns them.
class StoreSet {
 public:
  StoreSet(StorageContext& context, std::vector<StorageDevice> devices);

  const std::vector<std::unique_ptr<LocalStore>>& GetStores() const { return stores_; }

  Node& GetNode() const { return context_.node; }

  LocalStore& AddStore(StorageDevice device);
  // Removes `store` from the set. Its requests may still refer to it, so it stays allocated.
  void RetireStore(LocalStore& store);

  // Returns null unless the store is registered and has received its first map.
  LocalStore* FindStore(StoreId id) const;
  Replica* FindReplica(StoreId store, SegmentId segment) const;

  void ApplyUpdate(const pb::MapUpdate& update);
  // Serves nothing, and accepts no forwarded view, until the next ApplyUpdate.
  void WaitForNextMap() { update_epoch_ = 0; }
  // Applies a view that arrived ahead of the leader's updates.
  void ApplyForwardedView(const SegmentView& view);
  // As above, for a view that a gateway has sent. It is ignored unless it is authentic.
  void ApplyGatewayView(const pb::SegmentView& view);
  pb::SegmentView SignView(const SegmentView& view);
  // Returns the leader's request in `message`, and makes `responder` sign its response. Fails
  // unless the request is authentic and names a working store under its present incarnation. It
  // applies the grants of a DiskView itself, and then returns a ping.
  StatusOr<pb::Request> OpenRelayedRequest(const pb::SignedMessage& message, Responder& responder);

  // Returns whether the snapshot of `layer` is attached to `gateway`.
  bool MayReadSnapshot(DiskId disk, Layer layer, const std::string& gateway) const;
  // Returns whether a write to `layer` could change a finished snapshot.
  bool IsLayerFrozen(DiskId disk, Layer layer) const;
  // Returns whether a flatten has unlinked the disk of `view`, and the current replicas of that
  // config have every fill. A replica of an earlier config may have been bypassed before the fills.
  bool HasAllFills(const SegmentView& view) const;
  // Returns false if `write` exceeds the known size or layers of its disk.
  bool IsWithinBounds(const IoRequest& write) const;
  // Returns whether a view has named a store at `address`.
  bool IsKnownAddress(const std::string& address) const { return addresses_.contains(address); }
  const std::set<std::string>& GetKnownAddresses() const { return addresses_; }

  // The highest epoch that this process has seen.
  Epoch GetProcessEpoch() const { return highest_epoch_; }
  // Includes the epochs that the stores have recorded.
  Epoch GetHighestEpoch() const;

 private:
  struct DiskState {
    LayerSet layers;
    std::set<std::pair<Layer, std::string>> snapshot_readers;
    Layer min_write_layer = 0;
    // All zero if they are unknown.
    pb::WriteBounds write_bounds;
    std::vector<Epoch> unlinked_config_epochs;
  };

  void ApplySnapshotGrant(const pb::MapUpdate& grant);
  void ApplyWriteGrant(const pb::MapUpdate& grant);
  void ApplyView(const SegmentView& view);

  StorageContext& context_;
  std::vector<std::unique_ptr<LocalStore>> stores_;
  std::vector<std::unique_ptr<LocalStore>> retired_stores_;
  std::map<DiskId, DiskState> disks_;
  std::set<std::string> addresses_;
  ViewSigner view_signer_;
  // The epoch of the leader's last update, and the highest in any view.
  Epoch update_epoch_ = 0;
  Epoch highest_epoch_ = 0;
};

}  // namespace petal
