#include "client/backup/restore.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/parse.h"
#include "client/backup/increment_export.h"

namespace petal {
namespace {

const DiskRanges kNoRanges;

RangeReader::Chunk SliceChunk(const RangeReader::Chunk& chunk, DiskRange range) {
  return {range, chunk.data.substr(range.offset - chunk.range.offset, range.length)};
}

// One command, from its BeginRestore to its FinishRestore.
class Restore {
 public:
  explicit Restore(BackupSession& session) : session_(session) {}
  virtual ~Restore() = default;

  Task<StatusOr<RestoreResult>> Run(uint64_t min_size) {
    // The leader takes a restore whose gateway is not connected for an abandoned one.
    PETAL_CO_RETURN_IF_ERROR(co_await session_.WaitForRegistration());
    pb::AdminRequest request;
    pb::AdminRequest::BeginRestore& begin = *request.mutable_begin_restore();
    begin.set_disk(session_.GetDiskName());
    begin.set_gateway(session_.GetGatewayName());
    begin.set_min_size_bytes(min_size);
    const StatusOr<pb::AdminResponse> begun = co_await session_.CallLeader(request);
    if (absl::IsDeadlineExceeded(begun.status())) co_return MarkUnfinished(begun.status());
    PETAL_CO_RETURN_IF_ERROR(begun.status());
    Status status = co_await FetchUndoSnapshot();
    if (!status.ok()) co_return MarkUnfinished(status);

    const StatusOr<RestoreResult> result = co_await WriteContent();
    if (!result.ok()) {
      session_.IgnoreInterruptions();
      status = co_await UndoWrites(kNoRanges);
    }
    const Status detached = co_await session_.DetachAll();
    status.Update(detached);
    const RestoreResult outcome =
        result.value_or(RestoreResult{undo_.size_bytes(), undo_.digest()});
    if (status.ok()) status = co_await EndReservation(outcome);
    if (absl::IsDataLoss(status)) co_return MarkUndoImpossible(result.status());
    if (!status.ok()) co_return MarkUnfinished(result.ok() ? status : result.status());
    if (result.ok()) co_return result;
    co_return Status(result.status().code(),
                     fmt::format("disk \"{}\" is unchanged: {}", session_.GetDiskName(),
                                 GetMessage(result.status())));
  }

 protected:
  virtual Task<StatusOr<RestoreResult>> WriteContent() = 0;

  BackupSession& GetSession() const { return session_; }
  pb::SnapshotInfo& GetUndoSnapshot() { return undo_; }

  // Leaves the ranges `excluded` as they are.
  Task<StatusOr<RestoreResult>> CopySnapshot(std::string snapshot, bool accepts_data_loss,
                                             const DiskRanges& excluded) {
    PETAL_CO_ASSIGN_OR_RETURN(const auto source, co_await session_.AttachExport(snapshot));
    PETAL_CO_RETURN_IF_ERROR(co_await AttachDisk());
    PETAL_CO_ASSIGN_OR_RETURN(DiskRanges changes,
                              co_await ListChangedRanges(session_, *disk_, snapshot));
    changes = SubtractRanges(AlignChangedRanges(changes), excluded);
    PETAL_CO_ASSIGN_OR_RETURN(const DiskRanges ranges,
                              co_await ClassifyRanges(session_, *source, changes));
    RestoreResult result{.size_bytes = undo_.size_bytes(),
                         .data_bytes = CountRangeBytes(ranges, /*has_data=*/true),
                         .zero_bytes = CountRangeBytes(ranges, /*has_data=*/false)};
    const bool is_undo = snapshot == undo_.name();
    if (!is_undo) {
      PETAL_CO_RETURN_IF_ERROR(co_await CheckSpace(result.data_bytes));
      PETAL_CO_RETURN_IF_ERROR(co_await FindIrreversibleRanges(ranges));
    }
    DiskRanges* const lost_ranges = accepts_data_loss ? &result.lost_ranges : nullptr;
    for (RangeReader reader(session_, *source, ranges, lost_ranges); !reader.IsAtEnd();) {
      PETAL_CO_ASSIGN_OR_RETURN(RangeReader::Chunk chunk, co_await reader.ReadChunk());
      PETAL_CO_RETURN_IF_ERROR(co_await WriteChunk(std::move(chunk)));
    }
    // Even the trim of a hole can need space, for a clone's partial last block. A clone's tombstone
    // is listed as zero too, but shows the parent.
    changes = FilterRanges(changes, /*has_data=*/false);
    PETAL_CO_ASSIGN_OR_RETURN(changes, co_await ClassifyRanges(session_, *disk_, changes));
    holes_ = SubtractRanges(holes_, FilterRanges(changes, /*has_data=*/false));
    if (!is_undo) PETAL_CO_RETURN_IF_ERROR(co_await AllocateForTrims());
    PETAL_CO_RETURN_IF_ERROR(co_await FinishWrites());
    co_return result;
  }

  // Also those of an earlier, unfinished command.
  Task<Status> UndoWrites(const DiskRanges& excluded) {
    if (writer_ == nullptr && !IsResumed()) co_return absl::OkStatus();
    MarkCovered("client.undo_restore");
    holes_.clear();
    irreversible_ranges_.clear();
    irreversible_chunks_.clear();
    if (writer_ != nullptr) PETAL_CO_RETURN_IF_ERROR(co_await writer_->DiscardErrors());
    const StatusOr<RestoreResult> result =
        co_await CopySnapshot(undo_.name(), /*accepts_data_loss=*/false, excluded);
    co_return result.status();
  }

  // Call it before the data of `ranges` is written. A block whose former content is lost cannot be
  // written back, so WriteChunk leaves it for FinishWrites.
  Task<Status> FindIrreversibleRanges(const DiskRanges& ranges) {
    const DiskRanges data_ranges = FilterRanges(ranges, /*has_data=*/true);
    PETAL_CO_ASSIGN_OR_RETURN(const auto former_disk, co_await session_.AttachExport(undo_.name()));
    PETAL_CO_ASSIGN_OR_RETURN(irreversible_ranges_,
                              co_await FindLostRanges(session_, *former_disk, data_ranges));
    co_return absl::OkStatus();
  }

  // A restore that fails for lack of space is undone, but would have filled the cluster.
  Task<Status> CheckSpace(uint64_t byte_count) {
    // An earlier command may have taken the space already.
    if (byte_count == 0 || IsResumed()) co_return absl::OkStatus();
    pb::AdminRequest request;
    request.mutable_get_status();
    PETAL_CO_ASSIGN_OR_RETURN(const auto response, co_await session_.CallLeader(request));
    const pb::ClusterStatus& cluster = response.status();
    if (cluster.data_bytes() + byte_count <= cluster.usable_bytes()) co_return absl::OkStatus();
    co_return absl::ResourceExhaustedError(fmt::format(
        "it needs {} of free space, but the cluster uses {} of {}; delete data or add servers",
        FormatSize(byte_count), FormatSize(cluster.data_bytes()),
        FormatSize(cluster.usable_bytes())));
  }

  Task<Status> AttachDisk() {
    PETAL_CO_ASSIGN_OR_RETURN(disk_, co_await session_.AttachExport(std::string()));
    if (writer_ == nullptr) writer_ = std::make_unique<RangeWriter>(session_, *disk_);
    co_return absl::OkStatus();
  }

  // Holes wait for FinishWrites. Until then an undo only overwrites blocks, which needs no space.
  Task<Status> WriteChunk(RangeReader::Chunk chunk) {
    if (!chunk.range.has_data) {
      AppendRange(holes_, chunk.range);
      co_return absl::OkStatus();
    }
    const DiskRanges whole(1, chunk.range);
    const DiskRanges reversible = SubtractRanges(whole, irreversible_ranges_);
    const DiskRanges irreversible = SubtractRanges(whole, reversible);
    if (irreversible.empty()) co_return co_await writer_->WriteChunk(std::move(chunk));
    for (const DiskRange& range : irreversible)
      irreversible_chunks_.push_back(SliceChunk(chunk, range));
    for (const DiskRange& range : reversible) {
      RangeReader::Chunk slice = SliceChunk(chunk, range);
      PETAL_CO_RETURN_IF_ERROR(co_await writer_->WriteChunk(std::move(slice)));
    }
    co_return absl::OkStatus();
  }

  // The undo of a trim needs space, so no trim may be refused. Those that hide a parent's data or
  // cover a partial last block could be, unless zeros have been written there first.
  Task<Status> AllocateForTrims() {
    PETAL_CO_ASSIGN_OR_RETURN(
        const DiskRanges parent_ranges,
        co_await ClassifyRanges(session_, *disk_, holes_, &Disk::GetParentExtents));
    holes_.clear();
    const uint64_t whole_blocks_end = disk_->GetSize() / kBlockSize * kBlockSize;
    DiskRanges refusable;
    for (const DiskRange& range : parent_ranges) {
      const uint64_t begin = range.has_data
                                 ? range.offset
                                 : std::clamp(whole_blocks_end, range.offset, range.GetEnd());
      AppendRange(holes_, {range.offset, begin - range.offset});
      AppendRange(refusable, {begin, range.GetEnd() - begin});
    }
    PETAL_CO_ASSIGN_OR_RETURN(refusable, co_await ClassifyRanges(session_, *disk_, refusable));
    PETAL_CO_RETURN_IF_ERROR(co_await FindIrreversibleRanges(refusable));
    for (const DiskRange& range : refusable) {
      if (!range.has_data) continue;
      for (uint64_t offset = range.offset; offset < range.GetEnd();
           offset += RangeReader::kMaxChunkSize) {
        const uint64_t length = std::min(range.GetEnd() - offset, RangeReader::kMaxChunkSize);
        RangeReader::Chunk zeros{{offset, length, /*has_data=*/true}, std::string(length, '\0')};
        PETAL_CO_RETURN_IF_ERROR(co_await WriteChunk(std::move(zeros)));
      }
      holes_.push_back({range.offset, range.length});
    }
    std::ranges::sort(holes_, {}, &DiskRange::offset);
    co_return absl::OkStatus();
  }

  Task<Status> FinishWrites() {
    PETAL_CO_RETURN_IF_ERROR(co_await writer_->FinishWrites());
    // Undoing a trim would need space, so the restore finishes instead.
    if (!holes_.empty() || !irreversible_chunks_.empty()) session_.IgnoreInterruptions();
    for (RangeReader::Chunk& chunk : irreversible_chunks_)
      PETAL_CO_RETURN_IF_ERROR(co_await writer_->WriteChunk(std::move(chunk)));
    irreversible_chunks_.clear();
    PETAL_CO_RETURN_IF_ERROR(co_await writer_->FinishWrites());
    for (const DiskRange& hole : holes_) {
      const RangeReader::Chunk chunk{hole};
      PETAL_CO_RETURN_IF_ERROR(co_await writer_->WriteChunk(chunk));
    }
    holes_.clear();
    co_return co_await writer_->FinishWrites();
  }

 private:
  bool IsResumed() const { return undo_.name() != session_.GetGatewayName(); }

  Task<Status> FetchUndoSnapshot() {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::DiskInfo info, co_await session_.FetchDisk());
    PETAL_CO_ASSIGN_OR_RETURN(const int index, FindSnapshotIndex(info, info.undo_snapshot()));
    undo_ = info.snapshots(index);
    if (IsResumed()) MarkCovered("client.resume_restore");
    co_return absl::OkStatus();
  }

  Task<Status> EndReservation(const RestoreResult& outcome) {
    pb::AdminRequest request;
    pb::AdminRequest::FinishRestore& finish = *request.mutable_finish_restore();
    finish.set_disk(session_.GetDiskName());
    finish.set_gateway(session_.GetGatewayName());
    finish.set_size_bytes(outcome.size_bytes);
    finish.set_digest(outcome.digest);
    const StatusOr<pb::AdminResponse> response = co_await session_.CallLeader(request);
    co_return response.status();
  }

  Status MarkUnfinished(const Status& status) const {
    return {status.code(),
            fmt::format("{0}; the restore may be unfinished, so run the command again, or see "
                        "`petal disk show {1}`",
                        GetMessage(status), session_.GetDiskName())};
  }

  Status MarkUndoImpossible(const Status& status) const {
    return {status.code(),
            fmt::format("{}; the restore is unfinished, and blocks of the former content have no "
                        "intact copy, so run the command again, or undo it with zeros for those "
                        "blocks: `petal snapshot rollback {} --accept-data-loss`",
                        GetMessage(status), session_.GetExportName(undo_.name()))};
  }

  BackupSession& session_;
  pb::SnapshotInfo undo_;
  std::shared_ptr<Disk> disk_;
  std::unique_ptr<RangeWriter> writer_;
  DiskRanges holes_;
  DiskRanges irreversible_ranges_;
  std::vector<RangeReader::Chunk> irreversible_chunks_;
};

class Rollback final : public Restore {
 public:
  Rollback(BackupSession& session, std::string snapshot, bool accepts_data_loss)
      : Restore(session), snapshot_(std::move(snapshot)), accepts_data_loss_(accepts_data_loss) {}

  Task<StatusOr<pb::SnapshotInfo>> FetchSnapshot() {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::DiskInfo info, co_await GetSession().FetchDisk());
    PETAL_CO_ASSIGN_OR_RETURN(const int index, FindSnapshotIndex(info, snapshot_));
    co_return info.snapshots(index);
  }

 private:
  Task<StatusOr<RestoreResult>> WriteContent() override {
    PETAL_CO_ASSIGN_OR_RETURN(const auto source, co_await GetSession().AttachExport(snapshot_));
    PETAL_CO_ASSIGN_OR_RETURN(const pb::SnapshotInfo info, co_await FetchSnapshot());
    PETAL_CO_ASSIGN_OR_RETURN(RestoreResult result,
                              co_await CopySnapshot(snapshot_, accepts_data_loss_, kNoRanges));
    if (result.lost_ranges.empty()) result.digest = info.digest();
    co_return result;
  }

  const std::string snapshot_;
  const bool accepts_data_loss_;
};

class IncrementImport final : public Restore {
 public:
  IncrementImport(BackupSession& session, IncrementSource source, bool allows_padding)
      : Restore(session), source_(std::move(source)), allows_padding_(allows_padding) {}

  // Reads the whole file, and returns the size of the disk after it.
  Task<StatusOr<uint64_t>> VerifyIncrement() {
    IncrementReader reader(source_, allows_padding_);
    PETAL_CO_ASSIGN_OR_RETURN(header_, co_await reader.ReadHeader());
    while (true) {
      PETAL_CO_ASSIGN_OR_RETURN(const RangeReader::Chunk chunk, co_await reader.ReadChunk());
      if (chunk.range.length == 0) break;
      AppendRange(ranges_, chunk.range);
      (chunk.range.has_data ? result_.data_bytes : result_.zero_bytes) += chunk.range.length;
      GetSession().AddDoneBytes(chunk.data.size());
    }
    GetSession().AddPlannedBytes(2 * result_.data_bytes);
    result_.size_bytes = header_.size;
    result_.digest = reader.GetDigest().Format();
    co_return header_.size;
  }

 private:
  Task<Status> CheckBase() {
    pb::SnapshotInfo& undo = GetUndoSnapshot();
    std::string difference =
        fmt::format("has {} bytes instead of {}", undo.size_bytes(), header_.base_size);
    if (undo.size_bytes() == header_.base_size) {
      PETAL_CO_ASSIGN_OR_RETURN(const ContentDigest digest,
                                co_await ObtainDigest(GetSession(), undo.name()));
      undo.set_digest(digest.Format());
      if (digest == header_.base_digest) co_return absl::OkStatus();
      difference = "has other content";
    }
    if (undo.digest() == result_.digest && undo.size_bytes() == header_.size)
      difference = "already has the content of " + IncrementHeader::DecodeName(header_.name);
    co_return absl::FailedPreconditionError(
        fmt::format("the increment's base is {}, but the disk {}",
                    IncrementHeader::DecodeName(header_.base_name), difference));
  }

  Task<StatusOr<RestoreResult>> WriteContent() override {
    PETAL_CO_RETURN_IF_ERROR(co_await CheckBase());
    PETAL_CO_RETURN_IF_ERROR(co_await CheckSpace(result_.data_bytes));
    PETAL_CO_RETURN_IF_ERROR(co_await UndoWrites(/*excluded=*/ranges_));
    PETAL_CO_RETURN_IF_ERROR(co_await AttachDisk());
    PETAL_CO_RETURN_IF_ERROR(co_await FindIrreversibleRanges(ranges_));
    IncrementReader reader(source_, allows_padding_);
    PETAL_CO_ASSIGN_OR_RETURN(const IncrementHeader header, co_await reader.ReadHeader());
    while (header == header_) {
      PETAL_CO_ASSIGN_OR_RETURN(RangeReader::Chunk chunk, co_await reader.ReadChunk());
      if (chunk.range.length == 0) break;
      GetSession().AddDoneBytes(chunk.data.size());
      PETAL_CO_RETURN_IF_ERROR(co_await WriteChunk(std::move(chunk)));
    }
    if (header != header_ || reader.GetDigest().Format() != result_.digest)
      co_return absl::FailedPreconditionError("the file changed during the import");
    PETAL_CO_RETURN_IF_ERROR(co_await AllocateForTrims());
    PETAL_CO_RETURN_IF_ERROR(co_await FinishWrites());
    co_return result_;
  }

  const IncrementSource source_;
  const bool allows_padding_;
  IncrementHeader header_;
  DiskRanges ranges_;
  RestoreResult result_;
};

}  // namespace

Task<StatusOr<RestoreResult>> RollBackDisk(BackupSession& session, std::string snapshot,
                                           bool accepts_data_loss) {
  Rollback rollback(session, std::move(snapshot), accepts_data_loss);
  const StatusOr<pb::SnapshotInfo> info = co_await rollback.FetchSnapshot();
  PETAL_CO_RETURN_IF_ERROR(info.status());
  co_return co_await rollback.Run(/*min_size=*/0);
}

Task<StatusOr<RestoreResult>> ImportIncrement(BackupSession& session, IncrementSource source,
                                              bool allows_padding) {
  IncrementImport restore(session, std::move(source), allows_padding);
  PETAL_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await restore.VerifyIncrement());
  co_return co_await restore.Run(size);
}

}  // namespace petal
