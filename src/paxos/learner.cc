#include "paxos/learner.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"

namespace petal::paxos {
namespace {

// Bounds the log in memory when commands are large.
constexpr uint64_t kMaxBytesBetweenSnapshots = 32 * kMiB;
constexpr uint64_t kSnapshotBytesPerInterval = 24 * kMiB;

SnapshotFile MakeSnapshotFile(std::string bytes, uint64_t slot) {
  const uint64_t checksum = ComputeChecksum(bytes);
  return {std::make_shared<const std::string>(std::move(bytes)), checksum, slot};
}

}  // namespace

uint64_t ComputeChecksum(const std::string& bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

Learner::Learner(Context& context, StateMachine& state_machine, Callback on_install,
                 Callback on_installed)
    : context_(context),
      state_machine_(state_machine),
      on_install_(std::move(on_install)),
      on_installed_(std::move(on_installed)) {}

Status Learner::Recover(std::string snapshot) {
  if (snapshot.empty() && context_.GetChosenSlot() == 0) return absl::OkStatus();
  Snapshot parsed;
  if (!parsed.ParseFromString(snapshot) || !parsed.has_configuration()) {
    return absl::DataLossError(
        fmt::format("the Paxos snapshot is missing or cannot be parsed; {}", kCorruptionRemedy));
  }
  RestoreSnapshot(parsed);
  snapshot_ = MakeSnapshotFile(std::move(snapshot), parsed.slot());
  context_.snapshot_bytes = std::ssize(*snapshot_.bytes);
  for (uint64_t slot = parsed.slot() + 1; slot <= context_.GetChosenSlot(); ++slot) {
    const Entry* entry = context_.store.FindEntry(slot);
    if (entry == nullptr) {
      return absl::DataLossError(
          fmt::format("the Paxos entry of slot {} is missing; {}", slot, kCorruptionRemedy));
    }
    ApplyValue(entry->value());
  }
  return absl::OkStatus();
}

std::vector<std::string> Learner::ChooseNextEntry() {
  const Entry* entry = context_.store.FindEntry(context_.GetChosenSlot() + 1);
  PETAL_CHECK(entry != nullptr);
  context_.store.EditState().set_chosen_slot(entry->slot());
  std::vector<std::string> results = ApplyValue(entry->value());
  // The intervals grow with the state, so that snapshots cost each command a bounded time.
  const uint64_t scale = 1 + context_.snapshot_bytes / kSnapshotBytesPerInterval;
  if (!is_saving_ && (command_count_ >= scale * context_.options.snapshot_interval ||
                      command_bytes_ >= scale * kMaxBytesBetweenSnapshots)) {
    TakeSnapshot(context_.configuration);
  }
  return results;
}

void Learner::ChooseAcceptedEntries(const Ballot& ballot, uint64_t chosen_slot) {
  while (context_.GetChosenSlot() < chosen_slot) {
    const Entry* entry = context_.store.FindEntry(context_.GetChosenSlot() + 1);
    if (entry == nullptr || entry->ballot() != ballot) return;
    ChooseNextEntry();
  }
}

std::vector<std::string> Learner::ApplyValue(const Value& value) {
  command_count_ += std::max(1, value.commands_size());
  if (value.is_barrier()) active_origin_ = value.origin();
  if (value.origin() != active_origin_) {
    if (!value.commands().empty()) MarkCovered("paxos.out_of_order_commands_skipped");
    active_origin_ = 0;
    return {};
  }
  if (value.has_configuration()) context_.configuration = value.configuration();
  std::vector<std::string> results;
  for (const std::string& command : value.commands()) {
    command_bytes_ += command.size();
    results.push_back(state_machine_.ApplyCommand(command));
  }
  return results;
}

void Learner::CreateGroup(const Configuration& configuration) {
  PETAL_CHECK(!context_.HasGroup());
  TakeSnapshot(configuration);
}

void Learner::TakeSnapshot(const Configuration& configuration) {
  Snapshot snapshot;
  snapshot.set_slot(context_.GetChosenSlot());
  *snapshot.mutable_configuration() = configuration;
  snapshot.set_active_origin(active_origin_);
  snapshot.set_is_unproven(context_.store.GetState().has_doubt());
  snapshot.set_state(state_machine_.SaveSnapshot());
  SaveSnapshot(snapshot.SerializeAsString(), snapshot.slot());
}

void Learner::InstallSnapshot(std::string bytes) {
  Snapshot snapshot;
  if (is_saving_ || !snapshot.ParseFromString(bytes) || !snapshot.has_configuration()) return;
  if (context_.HasGroup() && snapshot.slot() <= context_.GetChosenSlot()) return;
  SaveSnapshot(std::move(bytes), snapshot.slot());
}

void Learner::SaveSnapshot(std::string bytes, uint64_t slot) {
  PETAL_CHECK(!is_saving_);
  is_saving_ = true;
  command_count_ = 0;
  command_bytes_ = 0;
  // A bootstrapper's identity must be durable before the configuration that lists it.
  context_.store.Sync([this, file = MakeSnapshotFile(std::move(bytes), slot)] {
    context_.storage.SaveSnapshot(file.bytes, [this, lifetime = std::weak_ptr(lifetime_), file] {
      if (!lifetime.expired()) FinishSave(file);
    });
  });
}

void Learner::FinishSave(SnapshotFile file) {
  is_saving_ = false;
  // The entries since the previous snapshot stay, for peers that lag a little.
  context_.store.Compact(snapshot_.slot);
  snapshot_ = std::move(file);
  context_.snapshot_bytes = std::ssize(*snapshot_.bytes);
  if (context_.HasGroup() && snapshot_.slot <= context_.GetChosenSlot()) return;
  if (context_.HasGroup()) MarkCovered("paxos.snapshot_installed");
  Snapshot snapshot;
  PETAL_CHECK(snapshot.ParseFromString(*snapshot_.bytes));
  on_install_();
  RestoreSnapshot(snapshot);
  on_installed_();
}

void Learner::RestoreSnapshot(const Snapshot& snapshot) {
  context_.configuration = snapshot.configuration();
  active_origin_ = snapshot.active_origin();
  if (snapshot.slot() > context_.GetChosenSlot()) {
    // The entries that the snapshot skips may hold values that were not chosen.
    context_.store.EditState().set_chosen_slot(snapshot.slot());
    context_.store.Compact(snapshot.slot());
    if (snapshot.is_unproven()) context_.store.RecordLossOfVotes();
  }
  state_machine_.RestoreSnapshot(snapshot.state());
}

}  // namespace petal::paxos
