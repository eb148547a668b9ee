#pragma once

// The records of the log. Each is a RecordHeader and the body that its type describes.

#include "blockstore/byte_codec.h"
#include "blockstore/index/index_entry.h"

namespace petal::blockstore {

enum class RecordType : uint16_t {
  kWrite = 1,          // WriteStamp, BlockRange, and an IndexEntry for each block.
  kZero = 2,           // WriteStamp, BlockRange.
  kInstall = 3,        // BlockRange, LayerRange, uint8_t flags, IndexRecords.
  kSetProgress = 4,    // ReplicaProgress, uint64_t number of trailing changes to keep.
  kSetLayers = 5,      // LayerSet.
  kEraseHidden = 6,    // BlockRange.
  kDeleteReplica = 7,  // Empty.
  kSetProperties = 8,  // The bytes.
  // Checkpoints write these. They restate the state at their position, and change nothing.
  kReplicaImage = 9,   // ReplicaProgress, LayerSet. Precedes the replica's other images.
  kChangesImage = 10,  // Changes, last first, that precede those already restored.
  kPagesImage = 11,    // See BlockIndex::EncodePages.
  // Since format version 2.
  kCompact = 12,   // BlockRange.
  kRelocate = 13,  // IndexRecords that replace records with the same data.
  // Since format version 3.
  kWriteRecords = 14,  // WriteStamp, and the body of a kInstall.
  // An array of the IndexRecords of the blocks that it writes, LocationChanges, and leaves.
  kStoreLeaves = 20,
  kPatchLeaf = 21,        // LocationChanges, and see LeafDirectory::EncodeLeafPatch.
  kClearReplica = 22,     // Empty. Deletes a replica that has leaves, but keeps those.
  kLeavesImage = 23,      // uint8_t is_deleted, and see LeafDirectory::EncodeImage.
  kLocationsImage = 24,   // See LocationSet::EncodeChunk.
  kFreeOrphans = 25,      // LocationChanges.
  kReplacedImage = 26,    // ReplacedBlocks. It shares a batch with the replica's last kPagesImage.
  kReleaseReplaced = 27,  // The Version up to which the ReplacedBlocks are freed.
  // Since format version 4.
  kReleaseLocations = 28,  // The ascending locations that leave the ReplacedBlocks, and are freed.
  // These two change no state, and ReadLog skips them. See parity_records.h.
  kParity = 29,   // A parity block. `segment` holds the index of its group's first log block.
  kPadding = 30,  // Zeros.
};

// The flags of a kInstall record. It appends a kRepair change.
inline constexpr uint8_t kLogChangeFlag = 1;
// A kDamaged record matches an existing one in any layer of its layer group. Since format
// version 2.
inline constexpr uint8_t kMatchLayerGroupFlag = 2;

struct RecordHeader {
  // For a kWrite, kZero or kWriteRecords: the data that it replaces goes to the ReplacedBlocks.
  // A kSetLayers is followed by the hiding writes of those, and moves the data that they hide
  // there. Since format version 3.
  static constexpr uint16_t kKeepsReplacedFlag = 1;

  uint32_t size = 0;  // Includes the header.
  RecordType type = {};
  uint16_t flags = 0;
  SegmentId segment;

  bool IsImage() const {
    return (type >= RecordType::kReplicaImage && type <= RecordType::kPagesImage) ||
           type == RecordType::kLeavesImage || type == RecordType::kLocationsImage ||
           type == RecordType::kReplacedImage;
  }
};

inline constexpr uint64_t kEncodedChangeSize = 33;

// BeginRecord replaces the content of `record`; FinishRecord sets its size and returns it.
void BeginRecord(ByteVector& record, RecordType type, SegmentId segment, uint16_t flags = 0);
ByteSpan FinishRecord(ByteVector& record);

void AppendVersion(ByteVector& output, Version version);
void AppendStamp(ByteVector& output, const WriteStamp& stamp);
void AppendProgress(ByteVector& output, const ReplicaProgress& progress);
void AppendLayers(ByteVector& output, const LayerSet& layers);
void AppendChange(ByteVector& output, const Change& change);

// They accept any bytes. The caller checks reader.IsValid().
Version ReadVersion(ByteReader& reader);
WriteStamp ReadStamp(ByteReader& reader);
ReplicaProgress ReadProgress(ByteReader& reader);
LayerSet ReadLayers(ByteReader& reader);
Change ReadChange(ByteReader& reader);

inline bool IsValidRange(BlockRange blocks) {
  return blocks.begin <= blocks.end && blocks.end <= kSegmentBlockLimit;
}

// A block of data that a record stores.
struct DataReference {
  SegmentId segment;
  uint64_t block = 0;
  IndexEntry entry;
};

// Appends the data blocks that `record` stores to `references`.
void ListDataReferences(ByteSpan record, std::vector<DataReference>& references);

}  // namespace petal::blockstore
