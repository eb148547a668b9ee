#include "metadata/leader/reconfiguration/seal_messages.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace petal {
namespace {

// Names a config that the receiver has been sent in a map update.
void EncodeViewReference(SegmentId id, const SegmentConfig& config, pb::SegmentView& view) {
  EncodeInto(id, *view.mutable_id());
  view.mutable_config()->set_epoch(config.epoch);
  view.mutable_config()->set_generation(config.generation);
}

}  // namespace

void EncodeSeal(SegmentId id, const SegmentFacts& facts, pb::Seal::Segment& seal) {
  EncodeViewReference(id, facts.segment.config, *seal.mutable_view());
  seal.set_epoch(facts.segment.proposal);
  seal.set_keeps_generation(!facts.ChangesGeneration());
  const auto has_restarted = [&](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && facts.GetStore(entry.store).incarnation != entry.incarnation;
  };
  // Any other change is a failover under an owner that sends its last writes again.
  if (facts.ChangesGeneration() || facts.is_owner_absent ||
      std::ranges::any_of(facts.segment.config.replicas, has_restarted)) {
    EncodeInto(facts.segment.GetWatermark(), *seal.mutable_verify_above());
  }
}

std::optional<Version> DecodeWatermark(const pb::Response& response, int index) {
  if (index >= response.seal_reports().reports_size()) return std::nullopt;
  const pb::SealReports::Report& report = response.seal_reports().reports(index);
  if (!report.has_highest_watermark()) return std::nullopt;
  return Decode(report.highest_watermark());
}

std::optional<ReplicaReport> DecodeReport(const LeaderContext& context,
                                          const pb::Response& response, int index,
                                          ReplicaReport report) {
  if (index >= response.seal_reports().reports_size()) return std::nullopt;
  const pb::SealReports::Report& message = response.seal_reports().reports(index);
  if (!message.has_progress()) return std::nullopt;
  const Duration read_lease = context.GetMaxReadLease();
  const Duration lease_age(std::min<uint64_t>(message.lease_age_ns(), read_lease.count()));
  report.progress = Decode(message.progress());
  report.highest_watermark = Decode(message.highest_watermark());
  report.lease_end = context.GetTime() + read_lease - lease_age;
  if (!message.has_deferred_merge()) report.deferred_merge_source = 0;
  report.is_source_damaged = message.is_source_damaged();
  report.damaged_version = Decode(message.damaged_version());
  report.has_salvaged = message.has_salvaged();
  report.salvage_failure = message.salvage_failure();
  return report;
}

}  // namespace petal
