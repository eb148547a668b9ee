#pragma once

#include <memory>
#include <string>
#include <vector>

#include "paxos/context.h"

namespace petal::paxos {

// A serialized Snapshot. Copies share the bytes.
struct SnapshotFile {
  std::shared_ptr<const std::string> bytes;
  uint64_t checksum = 0;
  uint64_t slot = 0;
};

uint64_t ComputeChecksum(const std::string& bytes);

// Applies chosen values to the state machine in slot order, and takes and installs snapshots.
//
// Paxos alone may choose a deposed leader's value after its successor's, or after a gap. So only
// the values that follow their leader's barrier without interruption take effect.
class Learner {
 public:
  // `on_install` runs just before a snapshot replaces the state, and `on_installed` just after.
  Learner(Context& context, StateMachine& state_machine, Callback on_install,
          Callback on_installed);

  // Restores `snapshot`, which may be empty, and applies the chosen entries after it.
  Status Recover(std::string snapshot);

  // Applies the stored entry after the chosen slot, which the caller knows to be chosen. Returns
  // the results of its commands.
  std::vector<std::string> ChooseNextEntry();
  // Chooses the entries up to `chosen_slot` that were accepted from the leader of `ballot`.
  void ChooseAcceptedEntries(const Ballot& ballot, uint64_t chosen_slot);

  // Joins a new group: its first snapshot holds `configuration` and the initial state.
  void CreateGroup(const Configuration& configuration);
  // Saves and then restores a peer's snapshot, if it is valid and ahead of this member.
  void InstallSnapshot(std::string bytes);
  bool IsSavingSnapshot() const { return is_saving_; }
  // The latest durable snapshot. Every member of a group has one.
  const SnapshotFile& GetSnapshot() const { return snapshot_; }

 private:
  std::vector<std::string> ApplyValue(const Value& value);
  void TakeSnapshot(const Configuration& configuration);
  void SaveSnapshot(std::string bytes, uint64_t slot);
  void FinishSave(SnapshotFile file);
  void RestoreSnapshot(const Snapshot& snapshot);

  Context& context_;
  StateMachine& state_machine_;
  Callback on_install_;
  Callback on_installed_;
  uint64_t active_origin_ = 0;
  SnapshotFile snapshot_;
  bool is_saving_ = false;
  // Since the latest snapshot.
  uint64_t command_count_ = 0;
  uint64_t command_bytes_ = 0;
  // Expires with this object, which the storage may outlive.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace petal::paxos
