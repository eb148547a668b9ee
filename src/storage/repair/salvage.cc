#include "storage/repair/salvage.h"

#include <map>

#include "base/coverage.h"
#include "storage/repair/gap_closing.h"
#include "storage/repair/lost_record_repair.h"
#include "storage/repair/repairer.h"
#include "storage/repair/salvage_plan.h"
#include "storage/scrub/block_repairer.h"

namespace petal {
namespace {

// A source's failure to read a block may be transient.
constexpr int kReadRetryCount = 2;

struct Plan {
  // By their first layer and the number of their source, so that lower layers are copied first.
  std::map<std::pair<Layer, size_t>, std::vector<Replacement>> parts;
  std::vector<Replacement> trimmed_parts;
  // The blocks of which several replicas may have the same data.
  RangeSet duplicated_blocks;
  // The last write of any replica.
  Version last;
};

// Lays the records of sealed sources over those of a sealed replica, whatever either lacks.
class Salvager final : public Repairer {
 public:
  explicit Salvager(Replica& replica) : Repairer(replica, {}, RepairUrgency::kBlocking) {}

  // Gives this sealed replica a gap that ends at `last`, the last write of any replica, and zeroes
  // the ascending `trimmed_parts`.
  Task<Status> BeginSalvage(Version last, std::vector<Replacement> trimmed_parts);
  // Then replaces its ascending `parts` from `source`.
  Task<Status> SalvageParts(RepairSource source, std::vector<Replacement> parts);

 private:
  bool MustReachSource(const InstallBatch& batch) const override {
    return batch.progress.IsComplete();
  }
  StatusOr<InstallPlan> PlanInstall(const InstallBatch& batch) override {
    SetKeepsRunRecords(false);
    return InstallPlan{.parts = ListReplacedParts(batch.replacements, std::nullopt),
                       .is_overlay = true,
                       .logs_change = false};
  }
  // This replaces nothing, and only logs the change.
  Status PreparePart(BlockRange blocks) override {
    return store_.GetBlocks().Install(replica_.GetId(), blocks, {kSalvageLayer, kSalvageLayer}, {},
                                      {}, /*log_change=*/true);
  }
};

Task<Status> Salvager::BeginSalvage(Version last, std::vector<Replacement> trimmed_parts) {
  ForgetDeltaCursor();
  if (replica_.GetProgress().last < last || replica_.GetProgress().IsComplete()) {
    replica_.SkipTo(last);
  }
  UpdateProgress([](ReplicaProgress& progress) {
    progress.gap->content = Gap::Content::kUnknown;
    progress.gap->has_linear_history = false;
  });
  InstallBatch batch;
  batch.replacements = std::move(trimmed_parts);
  co_return co_await InstallWhenReady(batch);
}

Task<Status> Salvager::SalvageParts(RepairSource source, std::vector<Replacement> parts) {
  source_ = std::move(source);
  std::vector<BlockRange> ranges(parts.size());
  std::ranges::transform(parts, ranges.begin(), &Replacement::blocks);
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch,
                              co_await FetchBatch(remaining, FetchContent::kData));
    PETAL_CO_RETURN_IF_ERROR(
        co_await SubstituteOwnRecords(replica_, UnprovenContent::kAccept, batch));
    auto part = parts.end() - std::ssize(remaining);
    for (Replacement& replacement : batch.replacements) replacement.layers = (part++)->layers;
    PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch));
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  co_return absl::OkStatus();
}

void AddStep(const SalvageStep& step, Plan& plan) {
  std::vector<Replacement>& parts =
      step.source ? plan.parts[{step.part.layers.begin, *step.source}] : plan.trimmed_parts;
  if (!parts.empty() && parts.back().blocks.end == step.part.blocks.begin &&
      parts.back().layers.begin == step.part.layers.begin &&
      parts.back().layers.end == step.part.layers.end) {
    parts.back().blocks.end = step.part.blocks.end;
  } else {
    parts.push_back(step.part);
  }
}

void AddDuplicatedBlocks(std::span<const RecordBatch> replicas, Plan& plan) {
  std::set<std::pair<uint64_t, uint32_t>> checksums;
  for (const RecordBatch& replica : replicas) {
    for (const BlockRecord& record : replica.records.records) {
      if (record.kind == RecordKind::kLost ||
          (record.kind != RecordKind::kZero &&
           !checksums.emplace(record.block, record.checksum).second)) {
        plan.duplicated_blocks.Add({record.block, record.block + 1});
      }
    }
  }
}

Task<StatusOr<Plan>> BuildPlan(Replica& replica, std::span<const RepairSource> sources,
                               const std::set<size_t>& given_up_indexes) {
  LocalStore& store = replica.GetStore();
  Plan plan;
  std::vector<RecordBatch> batches(sources.size());
  for (BlockRange rest{0, kSegmentBlockLimit}; rest.begin < rest.end;) {
    BlockRange blocks = rest;
    for (size_t index = 0; index < sources.size(); ++index) {
      RecordBatch& batch = batches[index];
      if (batch.ranges.empty() || batch.ranges.back().end == rest.begin) {
        PETAL_CO_ASSIGN_OR_RETURN(
            batch,
            co_await FetchRecords(store, sources[index], replica.GetId(), std::span(&rest, 1),
                                  RepairUrgency::kBlocking, FetchContent::kIndexAndHistory));
        replica.ApplyLayers(batch.layers);
        ApplyHistoryToLostRecords(batch);
        plan.last = std::max(plan.last, batch.progress.last);
      }
      blocks.end = std::min(blocks.end, batch.ranges.back().end);
    }
    PETAL_CO_ASSIGN_OR_RETURN(
        const std::vector<SalvageStep> steps,
        PlanSalvageSteps(batches, store.GetBlocks().GetLayers(replica.GetId()), blocks,
                         given_up_indexes));
    for (const SalvageStep& step : steps) AddStep(step, plan);
    AddDuplicatedBlocks(batches, plan);
    rest.begin = blocks.end;
  }
  co_return plan;
}

// Restores the damaged records of `replica` within `blocks` that a source has intact.
Task<Status> RestoreBlocks(Replica& replica, std::span<const RepairSource> sources,
                           UnprovenContent unproven_content, RangeSet blocks) {
  const auto restore = [&](std::vector<BlockRecord>& damaged) -> Task<Status> {
    for (const RepairSource& source : sources.subspan(1)) {
      if (damaged.empty()) break;
      const StatusOr<bool> is_inconclusive = co_await RestoreFromSource(
          replica.GetStore(), source, replica.GetId(), unproven_content, damaged);
      PETAL_CO_RETURN_IF_ERROR(is_inconclusive.status());
    }
    co_return absl::OkStatus();
  };
  co_return co_await VisitDamagedRecords(replica, std::move(blocks), restore);
}

}  // namespace

Task<Status> SalvageBlocks(Replica& replica, std::vector<RepairSource> sources,
                           std::set<size_t> given_up_indexes) {
  PETAL_CO_ASSIGN_OR_RETURN(Plan plan, co_await BuildPlan(replica, sources, given_up_indexes));
  Salvager salvager(replica);
  if (!plan.parts.empty()) {
    MarkCovered("repair.salvage");
    PETAL_CO_RETURN_IF_ERROR(
        co_await salvager.BeginSalvage(plan.last, std::move(plan.trimmed_parts)));
  }
  for (auto& entry : plan.parts) {
    const RepairSource& source = sources[entry.first.second];
    PETAL_CO_RETURN_IF_ERROR(co_await salvager.SalvageParts(source, std::move(entry.second)));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await RestoreBlocks(replica, sources, UnprovenContent::kReject,
                                                  std::move(plan.duplicated_blocks)));
  // The recovered config closes the gap.
  PETAL_CO_RETURN_IF_ERROR(co_await RestoreFromReplacedBlocks(replica));
  for (int attempt = 0; attempt < kReadRetryCount; ++attempt) {
    RangeSet damaged;
    for (const BlockRange blocks :
         replica.GetStore().GetBlocks().ListDamagedBlocks(replica.GetId())) {
      damaged.Add(blocks);
    }
    // An unproven block may be outdated, so it is the last resort.
    const UnprovenContent unproven_content =
        attempt + 1 == kReadRetryCount ? UnprovenContent::kAccept : UnprovenContent::kReject;
    PETAL_CO_RETURN_IF_ERROR(
        co_await RestoreBlocks(replica, sources, unproven_content, std::move(damaged)));
  }
  co_return absl::OkStatus();
}

}  // namespace petal
