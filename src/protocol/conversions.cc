#include "protocol/conversions.h"

#include <algorithm>

#include "protocol/error_codes.h"

namespace petal {
namespace {

template <typename Message, typename Value>
Message EncodeAs(const Value& value) {
  Message message;
  EncodeInto(value, message);
  return message;
}

}  // namespace

pb::SegmentId Encode(SegmentId id) { return EncodeAs<pb::SegmentId>(id); }
pb::Version Encode(Version version) { return EncodeAs<pb::Version>(version); }
pb::SegmentConfig Encode(const SegmentConfig& config) {
  return EncodeAs<pb::SegmentConfig>(config);
}
pb::SegmentView Encode(const SegmentView& view) { return EncodeAs<pb::SegmentView>(view); }

void EncodeInto(SegmentId id, pb::SegmentId& message) {
  message.set_disk(id.disk);
  message.set_index(id.index);
}

SegmentId Decode(const pb::SegmentId& message) { return {message.disk(), message.index()}; }

void EncodeInto(Version version, pb::Version& message) {
  message.set_generation(version.generation);
  message.set_sequence(version.sequence);
}

Version Decode(const pb::Version& message) { return {message.generation(), message.sequence()}; }

void EncodeInto(const SegmentConfig& config, pb::SegmentConfig& message) {
  message.set_epoch(config.epoch);
  message.set_generation(config.generation);
  message.set_reset_generation(config.reset_generation);
  if (config.base != Version()) EncodeInto(config.base, *message.mutable_base());
  message.set_has_owner(config.has_owner);
  message.set_copy_count(EncodeCopyCount(config.copy_count));
  message.set_is_covered(config.is_covered);
  message.set_lacks_spare_space(config.lacks_spare_space);
  for (const ReplicaEntry& each : config.replicas) {
    const ReplicaEntry entry = each.EncodeState();
    pb::ReplicaEntry& replica = *message.add_replicas();
    replica.set_store(entry.store);
    replica.set_state(static_cast<uint32_t>(entry.state));
    replica.set_incarnation(entry.incarnation);
    replica.set_join_epoch(entry.join_epoch);
    replica.set_is_new_spare(entry.is_new_replica);
    if (entry.sealed_version != Version()) {
      EncodeInto(entry.sealed_version, *replica.mutable_sealed_version());
    }
  }
  for (const Version end : config.generation_ends) EncodeInto(end, *message.add_generation_ends());
}

SegmentConfig Decode(const pb::SegmentConfig& message) {
  SegmentConfig config{.epoch = message.epoch(),
                       .generation = message.generation(),
                       .reset_generation = message.reset_generation(),
                       .base = Decode(message.base()),
                       .has_owner = message.has_owner(),
                       .is_covered = message.is_covered(),
                       .lacks_spare_space = message.lacks_spare_space(),
                       .copy_count = DecodeCopyCount(message.copy_count())};
  for (const pb::ReplicaEntry& replica : message.replicas()) {
    const auto state = std::min(replica.state(), static_cast<uint32_t>(ReplicaState::kOffline));
    const ReplicaEntry entry{replica.store(),        static_cast<ReplicaState>(state),
                             replica.incarnation(),  replica.join_epoch(),
                             replica.is_new_spare(), Decode(replica.sealed_version())};
    config.replicas.push_back(entry.DecodeState());
  }
  for (const pb::Version& end : message.generation_ends()) {
    config.generation_ends.push_back(Decode(end));
  }
  return config;
}

void EncodeInto(const SegmentView& view, pb::SegmentView& message) {
  EncodeInto(view.id, *message.mutable_id());
  EncodeInto(view.config, *message.mutable_config());
  message.mutable_addresses()->Assign(view.addresses.begin(), view.addresses.end());
  message.set_left_store(view.left_store);
  message.set_owner(view.owner);
  if (!view.signature.empty()) message.set_signature(view.signature);
}

SegmentView Decode(const pb::SegmentView& message) {
  SegmentView view{.id = Decode(message.id()),
                   .config = Decode(message.config()),
                   .addresses = {message.addresses().begin(), message.addresses().end()},
                   .left_store = message.left_store(),
                   .owner = message.owner(),
                   .signature = message.signature()};
  view.addresses.resize(view.config.replicas.size());
  return view;
}

pb::Gap Encode(const Gap& gap) {
  pb::Gap message;
  *message.mutable_base() = Encode(gap.base);
  *message.mutable_watermark() = Encode(gap.watermark);
  message.set_copy_cursor(gap.copy_cursor);
  message.set_unverified_holds_only_run(gap.HoldsOnlyRun());
  message.set_holds_only_run(gap.HoldsOnlyRun());
  message.set_started_empty(gap.StartedEmpty());
  message.set_keeps_run_records(gap.content == Gap::Content::kRunAboveCopies);
  return message;
}

Gap Decode(const pb::Gap& message) {
  using enum Gap::Content;
  const Gap::Content content = message.holds_only_run()      ? kOnlyRun
                               : message.keeps_run_records() ? kRunAboveCopies
                               : message.started_empty()     ? kRunAndCopies
                                                             : kUnknown;
  return {.base = Decode(message.base()),
          .watermark = Decode(message.watermark()),
          .copy_cursor = message.copy_cursor(),
          .content = content};
}

pb::ReplicaProgress Encode(const ReplicaProgress& progress) {
  pb::ReplicaProgress message;
  *message.mutable_last() = Encode(progress.last);
  *message.mutable_acknowledged() = Encode(progress.acknowledged);
  *message.mutable_run_start() = Encode(progress.run_start);
  *message.mutable_horizon() = Encode(progress.horizon);
  message.set_join_epoch(progress.join_epoch);
  if (progress.gap) *message.mutable_gap() = Encode(*progress.gap);
  return message;
}

ReplicaProgress Decode(const pb::ReplicaProgress& message) {
  ReplicaProgress progress{.last = Decode(message.last()),
                           .acknowledged = Decode(message.acknowledged()),
                           .run_start = Decode(message.run_start()),
                           .horizon = Decode(message.horizon()),
                           .join_epoch = message.join_epoch()};
  if (message.has_gap()) progress.gap = Decode(message.gap());
  return progress;
}

pb::LayerSet Encode(const LayerSet& layers) {
  pb::LayerSet message;
  message.set_head(layers.head);
  message.mutable_snapshots()->Assign(layers.snapshots.begin(), layers.snapshots.end());
  return message;
}

LayerSet Decode(const pb::LayerSet& message) {
  LayerSet layers{.head = message.head()};
  for (const Layer layer : message.snapshots()) {
    const bool is_ascending = layers.snapshots.empty() || layers.snapshots.back() < layer;
    if (is_ascending && layer < layers.head) layers.snapshots.push_back(layer);
  }
  return layers;
}

pb::Ranges Encode(std::span<const BlockRange> ranges) {
  pb::Ranges message;
  uint64_t previous_end = 0;
  for (const BlockRange& range : ranges) {
    message.add_values(range.begin - previous_end);
    message.add_values(range.GetCount());
    previous_end = range.end;
  }
  return message;
}

std::vector<BlockRange> Decode(const pb::Ranges& message) {
  std::vector<BlockRange> ranges;
  uint64_t end = 0;
  for (int i = 0; i + 1 < message.values_size(); i += 2) {
    const uint64_t begin = end + std::min(message.values(i), kSegmentBlockLimit - end);
    end = begin + std::min(message.values(i + 1), kSegmentBlockLimit - begin);
    if (begin < end) ranges.push_back({begin, end});
  }
  return ranges;
}

pb::Error Encode(const Status& status) {
  pb::Error message;
  message.set_code(static_cast<uint32_t>(status.code()));
  message.set_message(GetMessage(status));
  message.set_is_in_use(IsInUse(status));
  return message;
}

Status Decode(const pb::Error& message) {
  if (message.is_in_use()) return MakeInUseError(message.message());
  const bool is_known = message.code() <= static_cast<uint32_t>(StatusCode::kUnauthenticated);
  return {is_known ? static_cast<StatusCode>(message.code()) : StatusCode::kUnknown,
          message.message()};
}

}  // namespace petal
