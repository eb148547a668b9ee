#include "blockstore/log/parity_writer.h"

#include <algorithm>
#include <utility>

namespace petal::blockstore {

ParityWriter::ParityWriter(const LogLayout& layout, const StripeParity& parity, uint64_t end_index)
    : layout_(layout), groups_(parity.size()) {
  const uint64_t stripe_start = layout.GetStripeStart(end_index);
  for (uint64_t index = stripe_start; index < std::min(end_index, stripe_start + parity.size());
       ++index) {
    // A group may be finished before its stripe.
    const uint64_t last_index = index + (kParityGroupSize - 1) * parity.size();
    if (last_index < end_index) continue;
    Group& group = groups_[index - stripe_start];
    group.parity = parity[index - stripe_start];
    group.last_location = group.location = layout.GetParityLocation(index).value_or(0);
  }
}

void ParityWriter::AppendUpdate(std::vector<Update>& updates, const Update& update) {
  if (!updates.empty() && !updates.back().finishes_group) updates.pop_back();
  updates.push_back(update);
}

void ParityWriter::AddLogBlock(uint64_t index, ByteSpan block) {
  const std::optional<Location> location = layout_.GetParityLocation(index);
  if (!location.has_value()) return;
  Group& group = groups_[index % groups_.size()];
  group.location = *location;
  AddToParity(block, group.parity);
  const bool finishes_group =
      layout_.GetStripeStart(index + groups_.size()) != layout_.GetStripeStart(index);
  AppendUpdate(group.open_updates, {*location, finishes_group, group.parity});
  if (finishes_group) group.parity = {};
}

void ParityWriter::RewriteOpenGroup(size_t group_index) {
  Group& group = groups_[group_index];
  AppendUpdate(group.open_updates, {group.location, false, group.parity});
}

void ParityWriter::SealBatch() {
  for (Group& group : groups_) {
    for (const Update& update : group.open_updates) AppendUpdate(group.sealed_updates, update);
    group.open_updates.clear();
  }
}

void ParityWriter::AddWrites(WriteBuffer& buffer) {
  // One batch may use a location for two stripes, and the later one needs it.
  BlockRepairs blocks = std::exchange(rewrites_, {});
  for (size_t index = 0; index < groups_.size(); ++index) {
    Group& group = groups_[index];
    std::vector<Update>& updates = group.sealed_updates;
    if (updates.empty()) continue;
    const std::optional<Location> spare = layout_.GetSpareParityLocation(index);
    if (spare.has_value() && updates.front().location == group.last_location) {
      blocks[group.last_location = *spare] = updates.front().parity;
      // The next commit writes the parity block itself, and those of later stripes.
      if (updates.front().finishes_group) continue;
    } else {
      for (const Update& update : updates) blocks[update.location] = update.parity;
      group.last_location = updates.back().finishes_group ? 0 : updates.back().location;
    }
    updates.clear();
  }
  for (const auto& [location, block] : blocks)
    std::ranges::copy(block, buffer.AddBlock(location).begin());
}

}  // namespace petal::blockstore
