#include "client/backup/increment_export.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

namespace petal {
namespace {

// Toggles the blocks that `snapshot` has in `ranges`.
Task<Status> ToggleRanges(BackupSession& session, std::string snapshot, const DiskRanges& ranges,
                          ContentDigest& digest) {
  PETAL_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.AttachExport(snapshot));
  PETAL_CO_ASSIGN_OR_RETURN(const DiskRanges classified,
                            co_await ClassifyRanges(session, *disk, ranges));
  for (RangeReader reader(session, *disk, classified); !reader.IsAtEnd();) {
    PETAL_CO_ASSIGN_OR_RETURN(const RangeReader::Chunk chunk, co_await reader.ReadChunk());
    digest.ToggleBlocks(chunk.range.offset, chunk.data);
  }
  co_return absl::OkStatus();
}

Task<Status> RecordDigest(BackupSession& session, std::string snapshot, ContentDigest digest) {
  const pb::AdminRequest request =
      BuildDigestRequest(session.GetDiskName(), snapshot, session.GetGatewayName(), digest);
  const StatusOr<pb::AdminResponse> response = co_await session.CallLeader(request);
  co_return response.status();
}

// Attaches the latest snapshot with a digest, up to the attached `snapshot`, and returns it. Only a
// listing from after the attach describes it, since its name may have changed its meaning before.
Task<StatusOr<std::optional<pb::SnapshotInfo>>> AttachSnapshotWithDigest(BackupSession& session,
                                                                         std::string snapshot) {
  std::set<std::string> attached_names;
  attached_names.insert(snapshot);
  while (true) {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::DiskInfo info, co_await session.FetchDisk());
    PETAL_CO_ASSIGN_OR_RETURN(int index, FindSnapshotIndex(info, snapshot));
    while (index >= 0 && info.snapshots(index).digest().empty()) --index;
    if (index < 0) co_return std::nullopt;
    const pb::SnapshotInfo& base = info.snapshots(index);
    if (attached_names.contains(base.name())) co_return base;
    const auto disk = co_await session.AttachExport(base.name());
    if (absl::IsNotFound(disk.status())) continue;
    PETAL_CO_RETURN_IF_ERROR(disk.status());
    attached_names.insert(base.name());
  }
}

// Returns `changes` with the zero ranges in which `clone` has data marked as data. A tombstone is
// listed as zero, but shows the parent, whose hole `disk recover` may have replaced by data.
Task<StatusOr<DiskRanges>> MarkParentData(BackupSession& session, Disk& clone,
                                          const DiskRanges& changes) {
  const DiskRanges zero_ranges = AlignChangedRanges(FilterRanges(changes, /*has_data=*/false));
  PETAL_CO_ASSIGN_OR_RETURN(const DiskRanges classified,
                            co_await ClassifyRanges(session, clone, zero_ranges));
  const DiskRanges parent_data = FilterRanges(classified, /*has_data=*/true);
  DiskRanges parts = SubtractRanges(changes, parent_data);
  parts.insert(parts.end(), parent_data.begin(), parent_data.end());
  std::ranges::sort(parts, {}, &DiskRange::offset);
  DiskRanges marked;
  for (const DiskRange& part : parts) AppendRange(marked, part);
  co_return marked;
}

}  // namespace

pb::AdminRequest BuildDigestRequest(const std::string& disk, const std::string& snapshot,
                                    const std::string& gateway, ContentDigest digest) {
  pb::AdminRequest request;
  pb::AdminRequest::SetSnapshotDigest& action = *request.mutable_set_snapshot_digest();
  action.set_disk(disk);
  action.set_snapshot(snapshot);
  action.set_gateway(gateway);
  action.set_digest(digest.Format());
  return request;
}

Task<StatusOr<SnapshotDiff>> CompareSnapshots(BackupSession& session, std::string base,
                                              std::string snapshot) {
  PETAL_CO_ASSIGN_OR_RETURN(const pb::DiskInfo info, co_await session.FetchDisk());
  PETAL_CO_ASSIGN_OR_RETURN(const int index, FindSnapshotIndex(info, snapshot));
  PETAL_CO_ASSIGN_OR_RETURN(const int base_index, FindSnapshotIndex(info, base));
  if (base_index >= index) {
    co_return absl::InvalidArgumentError(
        fmt::format("--since needs a snapshot that is older than {}, but {} is not",
                    session.GetExportName(snapshot), session.GetExportName(base)));
  }
  // An attached snapshot cannot be deleted, so both names keep their meaning.
  PETAL_CO_ASSIGN_OR_RETURN(const auto base_disk, co_await session.AttachExport(base));
  PETAL_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.AttachExport(snapshot));
  SnapshotDiff diff{base, snapshot, base_disk->GetSize(), disk->GetSize()};
  PETAL_CO_ASSIGN_OR_RETURN(diff.ranges, co_await ListChangedRanges(session, *disk, base));
  if (!info.parent().empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(diff.ranges, co_await MarkParentData(session, *disk, diff.ranges));
  }
  co_return diff;
}

Task<StatusOr<ContentDigest>> ObtainDigest(BackupSession& session, std::string snapshot) {
  PETAL_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.AttachExport(snapshot));
  PETAL_CO_ASSIGN_OR_RETURN(const auto earlier,
                            co_await AttachSnapshotWithDigest(session, snapshot));
  ContentDigest digest;
  SnapshotDiff diff;
  if (!earlier) {
    diff.ranges.push_back({0, disk->GetSize()});
  } else {
    const pb::SnapshotInfo& base = *earlier;
    PETAL_CO_ASSIGN_OR_RETURN(digest, ContentDigest::Parse(base.digest()));
    if (base.name() == snapshot) co_return digest;
    PETAL_CO_ASSIGN_OR_RETURN(diff, co_await CompareSnapshots(session, base.name(), snapshot));
    diff.ranges = AlignChangedRanges(diff.ranges);
    PETAL_CO_RETURN_IF_ERROR(co_await ToggleRanges(session, base.name(), diff.ranges, digest));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await ToggleRanges(session, snapshot, diff.ranges, digest));
  PETAL_CO_RETURN_IF_ERROR(co_await RecordDigest(session, snapshot, digest));
  co_return digest;
}

Task<StatusOr<IncrementSummary>> ExportIncrement(BackupSession& session, std::string base,
                                                 std::string snapshot, IncrementSink sink) {
  PETAL_CO_ASSIGN_OR_RETURN(SnapshotDiff diff, co_await CompareSnapshots(session, base, snapshot));
  diff.ranges = AlignChangedRanges(diff.ranges);
  PETAL_CO_ASSIGN_OR_RETURN(ContentDigest digest, co_await ObtainDigest(session, base));
  IncrementWriter writer(std::move(sink),
                         {.base_size = diff.base_size,
                          .size = diff.size,
                          .base_digest = digest,
                          .base_name = IncrementHeader::EncodeName(session.GetExportName(base)),
                          .name = IncrementHeader::EncodeName(session.GetExportName(snapshot))});
  PETAL_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.AttachExport(snapshot));
  RangeReader reader(session, *disk, diff.ranges);
  PETAL_CO_RETURN_IF_ERROR(co_await ToggleRanges(session, base, diff.ranges, digest));
  while (!reader.IsAtEnd()) {
    PETAL_CO_ASSIGN_OR_RETURN(const RangeReader::Chunk chunk, co_await reader.ReadChunk());
    digest.ToggleBlocks(chunk.range.offset, chunk.data);
    PETAL_CO_RETURN_IF_ERROR(co_await writer.WriteChunk(chunk));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await RecordDigest(session, snapshot, digest));
  PETAL_CO_RETURN_IF_ERROR(co_await writer.WriteEnd(digest));
  co_return IncrementSummary{diff.size, writer.GetDataBytes()};
}

}  // namespace petal
