#pragma once

#include <atomic>
#include <cstdint>

#include "protocol/identifiers.h"

namespace petal {

struct GlobalState;

namespace pb {
class HistoryPosition;
}  // namespace pb

// The position of the last proven change to a disk or segment that a metadata server knows of, in
// host memory. It reveals an old image of the global state, whichever members hold that image. All
// zeros mean unknown.
class ChangeWitness {
 public:
  pb::HistoryPosition GetPosition() const;
  // Returns whether `state` belongs to the installation of the position, and lacks that change.
  bool RefutesState(const GlobalState& state) const;
  // Returns whether the site has had power since the command of `epoch`, or longer.
  bool HasRunSince(Epoch epoch) const { return first_epoch_ != 0 && first_epoch_ <= epoch; }
  // Call it only if this host, or a process that it has just heard, has been up since `epoch`.
  void RecordUptime(Epoch epoch) {
    if (!HasRunSince(epoch)) first_epoch_ = epoch;
  }

  // These two keep a position that refutes `state`.
  // Records the last command of the proven `state`, if stores have to learn of it.
  void RecordCommand(const GlobalState& state);
  // Adopts the position of another member's witness, if that refutes `state`.
  void RecordPeerPosition(const GlobalState& state, const pb::HistoryPosition& position);

 private:
  void StorePosition(uint64_t installation_id, uint64_t epoch, uint64_t term_id);

  // 0 while the other fields change.
  std::atomic<uint64_t> installation_id_;
  std::atomic<uint64_t> epoch_;
  std::atomic<uint64_t> term_id_;
  // The lowest argument of RecordUptime since the host has booted.
  std::atomic<uint64_t> first_epoch_;
};

}  // namespace petal
