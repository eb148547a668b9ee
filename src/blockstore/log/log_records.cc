#include "blockstore/log/log_records.h"

namespace petal::blockstore {
namespace {

// The flags of a Gap. The second needs format version 2. Version 0.4.0 ignores the later ones, and
// version 0.3.0 takes any flag for the first.
constexpr uint8_t kHoldsOnlyRunFlag = 1;
constexpr uint8_t kDeltaCursorFlag = 2;
constexpr uint8_t kVerifiedRunFlag = 4;
constexpr uint8_t kStartedEmptyFlag = 8;
constexpr uint8_t kLinearHistoryFlag = 16;
constexpr uint8_t kKeepsRunRecordsFlag = 32;

}  // namespace

void AppendVersion(ByteVector& output, Version version) {
  AppendValues(output, version.generation, version.sequence);
}

Version ReadVersion(ByteReader& reader) {
  return {reader.Read<Generation>(), reader.Read<uint64_t>()};
}

void BeginRecord(ByteVector& record, RecordType type, SegmentId segment, uint16_t flags) {
  record.clear();
  AppendValues(record, RecordHeader{.type = type, .flags = flags, .segment = segment});
}

ByteSpan FinishRecord(ByteVector& record) {
  const auto size = static_cast<uint32_t>(record.size());
  PETAL_CHECK(size == record.size());
  std::ranges::copy(GetStructBytes(size), record.begin());
  return record;
}

void AppendStamp(ByteVector& output, const WriteStamp& stamp) {
  AppendVersion(output, stamp.version);
  AppendVersion(output, stamp.acknowledged);
  AppendValues(output, stamp.layer);
}

WriteStamp ReadStamp(ByteReader& reader) {
  return {ReadVersion(reader), ReadVersion(reader), reader.Read<Layer>()};
}

uint8_t EncodeGapContent(Gap::Content content) {
  // By Gap::Content.
  constexpr uint8_t kFlags[] = {0, kHoldsOnlyRunFlag, kStartedEmptyFlag,
                                kStartedEmptyFlag | kKeepsRunRecordsFlag,
                                kStartedEmptyFlag | kHoldsOnlyRunFlag | kVerifiedRunFlag};
  return kFlags[static_cast<size_t>(content)];
}

Gap::Content DecodeGapContent(uint8_t flags) {
  using enum Gap::Content;
  if ((flags & kVerifiedRunFlag) != 0) return kOnlyRun;
  if ((flags & kHoldsOnlyRunFlag) != 0) return kUnverifiedRun;
  if ((flags & kKeepsRunRecordsFlag) != 0) return kRunAboveCopies;
  return (flags & kStartedEmptyFlag) != 0 ? kRunAndCopies : kUnknown;
}

void AppendProgress(ByteVector& output, const ReplicaProgress& progress) {
  for (const Version version :
       {progress.last, progress.acknowledged, progress.run_start, progress.horizon}) {
    AppendVersion(output, version);
  }
  AppendValues(output, progress.join_epoch, uint8_t{progress.gap.has_value()});
  if (!progress.gap.has_value()) return;
  AppendVersion(output, progress.gap->base);
  AppendVersion(output, progress.gap->watermark);
  const bool has_delta_cursor = progress.gap->delta_cursor != 0;
  const uint8_t flags = EncodeGapContent(progress.gap->content) |
                        (progress.gap->has_linear_history ? kLinearHistoryFlag : 0) |
                        (has_delta_cursor ? kDeltaCursorFlag : 0);
  AppendValues(output, progress.gap->copy_cursor, flags);
  if (!has_delta_cursor) return;
  AppendValues(output, progress.gap->delta_cursor);
  AppendVersion(output, progress.gap->delta_watermark);
}

ReplicaProgress ReadProgress(ByteReader& reader) {
  ReplicaProgress progress = {ReadVersion(reader), ReadVersion(reader), ReadVersion(reader),
                              ReadVersion(reader), reader.Read<Epoch>()};
  if (reader.Read<uint8_t>() == 0) return progress;
  Gap gap{ReadVersion(reader), ReadVersion(reader), reader.Read<uint64_t>()};
  const auto flags = reader.Read<uint8_t>();
  gap.content = DecodeGapContent(flags);
  gap.has_linear_history = (flags & kLinearHistoryFlag) != 0;
  if ((flags & kDeltaCursorFlag) != 0) {
    gap.delta_cursor = reader.Read<uint64_t>();
    gap.delta_watermark = ReadVersion(reader);
  }
  progress.gap = gap;
  return progress;
}

void AppendLayers(ByteVector& output, const LayerSet& layers) {
  AppendValues(output, layers.head, static_cast<uint32_t>(layers.snapshots.size()));
  AppendArray(output, std::span(layers.snapshots));
}

LayerSet ReadLayers(ByteReader& reader) {
  LayerSet layers = {reader.Read<Layer>(), reader.ReadArray<Layer>(reader.Read<uint32_t>())};
  std::ranges::sort(layers.snapshots);
  return layers;
}

void AppendChange(ByteVector& output, const Change& change) {
  AppendVersion(output, change.version);
  AppendValues(output, change.blocks, change.layer, change.kind);
}

Change ReadChange(ByteReader& reader) {
  return {ReadVersion(reader), reader.Read<BlockRange>(), reader.Read<Layer>(),
          reader.Read<ChangeKind>()};
}

void ListDataReferences(ByteSpan record, std::vector<DataReference>& references) {
  ByteReader reader(record);
  const auto header = reader.Read<RecordHeader>();
  const auto add_reference = [&](uint64_t block, IndexEntry entry) {
    if (entry.HasData()) references.push_back({header.segment, block, entry});
  };
  if (header.type == RecordType::kWrite) {
    ReadStamp(reader);
    for (uint64_t block = reader.Read<BlockRange>().begin; reader.GetRemainingSize() > 0; ++block) {
      add_reference(block, reader.Read<IndexEntry>());
    }
  } else if (header.type == RecordType::kStoreLeaves) {
    for (const IndexRecord& leaf : reader.ReadArray<IndexRecord>(reader.Read<uint32_t>())) {
      add_reference(leaf.block, leaf.entry);
    }
  } else if (header.type == RecordType::kInstall || header.type == RecordType::kRelocate ||
             header.type == RecordType::kWriteRecords) {
    if (header.type == RecordType::kWriteRecords) ReadStamp(reader);
    if (header.type != RecordType::kRelocate) {
      reader.ReadBytes(sizeof(BlockRange) + sizeof(LayerRange) + sizeof(uint8_t));
    }
    while (reader.GetRemainingSize() > 0) {
      const auto installed = reader.Read<IndexRecord>();
      add_reference(installed.block, installed.entry);
    }
  }
}

}  // namespace petal::blockstore
