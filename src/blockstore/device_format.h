#pragma once

// The fixed structures on a device. See docs/block-store-format.md.

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/units.h"
#include "protocol/identifiers.h"

namespace petal::blockstore {

// The index of a block on the device.
using Location = uint32_t;

// Version 2 adds overflow blocks and index compaction. A store of version 1 keeps that version
// until it first uses one of them.
inline constexpr uint32_t kMinFormatVersion = 1;
// Of a new store.
inline constexpr uint32_t kFormatVersion = 2;
// A store gets it with the first record or frame that needs it, which only kFeatureLevelV06 causes.
inline constexpr uint32_t kFormatVersionV06 = 3;
// Adds pairs of commit blocks, and parity records. Only kFeatureLevelV07 causes it.
inline constexpr uint32_t kFormatVersionV07 = 4;
inline constexpr uint32_t kMaxFormatVersion = kFormatVersionV07;
inline constexpr uint64_t kSuperblockMagic = 0x31'53'42'4c'41'54'45'50;  // "PETALBS1"
inline constexpr uint64_t kCommitMagic = 0x31'4d'43'4c'41'54'45'50;      // "PETALCM1"

inline constexpr uint64_t kMinDeviceSize = 4 * kMiB;
inline constexpr uint64_t kMaxBlockCount = uint64_t{1} << 32;
inline constexpr Location kSuperblockCount = 2;
inline constexpr Location kCommitSlotCount = 4;
inline constexpr Location kFirstLogLocation = kSuperblockCount + kCommitSlotCount;
inline constexpr uint64_t kParityGroupSize = 64;
inline constexpr uint64_t kMaxParityStride = 16;
inline constexpr uint32_t kMaxIntentRingBlockCount = 256;
// The unit that a power loss does not tear.
inline constexpr size_t kSectorSize = 512;

// The log bytes in one log block or commit block, and their offset within it.
inline constexpr uint64_t kLogPayloadOffset = 128;
inline constexpr uint64_t kLogPayloadSize = kBlockSize - kLogPayloadOffset;

// The two copies of the intent log, in the data area. See docs/intent-log.md.
struct IntentRings {
  std::array<Location, 2> locations = {};
  uint32_t block_count = 0;  // Of each ring.
  uint32_t generation = 0;   // Counts the initializations.

  // The second ring runs backwards.
  Location GetLocation(size_t ring_index, uint32_t position) const {
    return locations[ring_index] + (ring_index == 0 ? position : block_count - 1 - position);
  }
};

// Every later version keeps the first four fields and the checksum's definition.
struct Superblock {
  uint64_t checksum = 0;  // Of the rest of the first 512-byte sector, which cannot tear.
  uint64_t magic = kSuperblockMagic;
  uint32_t version = kFormatVersion;
  uint32_t is_format_complete = 0;
  std::array<uint64_t, 2> uuid = {};
  uint64_t block_count = 0;
  uint64_t log_block_count = 0;
  // The parity blocks of the log follow the `block_count` blocks. Versions up to 0.4.0 format a
  // store without them, and ignore them.
  uint64_t parity_block_count = 0;
  // Of a store without them: the first block of its parity table, or 0. See parity_table.h.
  uint64_t parity_table_location = 0;
  // The distance between the log blocks of a parity group. 0 means 1. See log_parity.h.
  uint64_t parity_stride = 0;
  // They are free space, unless the last commit names a position in them.
  IntentRings intent_rings;
  // Not 0 once the store has grown: its first `block_count`, where the parity blocks still begin.
  uint64_t parity_location = 0;
  // One for each group of a stripe, or zeros. See ParityWriter. They lie in the data area, and
  // versions up to 0.6.0 treat them as free space.
  std::array<Location, kMaxParityStride> spare_parity_locations = {};

  // The parity blocks, and a copy of the superblock that tells them from foreign data.
  uint64_t GetTrailerBlockCount() const {
    return parity_block_count == 0 ? 0 : parity_block_count - CountInnerParityBlocks() + 1;
  }
  uint64_t GetFirstParityLocation() const {
    return parity_location != 0 ? parity_location : block_count;
  }
  // The parity blocks that lie in the data area of a store that has grown.
  uint64_t CountInnerParityBlocks() const { return parity_location != 0 ? parity_block_count : 0; }
  void Grow(uint64_t new_block_count) {
    version = std::max(version, kFormatVersionV06);
    parity_location = GetFirstParityLocation();
    block_count = new_block_count;
  }
  uint64_t CountNeededParityBlocks() const {
    return DivideRoundingUp(log_block_count, kParityGroupSize) + 1;
  }
  // Parity needs the first blocks of a stripe too, so a stripe takes at most 1/8 of a large ring.
  uint64_t ChooseParityStride() const {
    return std::clamp<uint64_t>(log_block_count / (8 * kParityGroupSize), 1, kMaxParityStride);
  }
  uint64_t GetFirstDataLocation() const { return kFirstLogLocation + log_block_count; }
  uint64_t GetLogCapacity() const { return log_block_count * kLogPayloadSize; }
  // 32 hexadecimal digits.
  std::string FormatUuid() const;
  // Seeds the metadata checksums, so that those of another store never match.
  uint64_t GetChecksumSeed() const { return uuid[0] ^ uuid[1]; }
  Location GetLogLocation(uint64_t log_block_index) const {
    return kFirstLogLocation + log_block_index % log_block_count;
  }
};

// A byte position in the log, counted from the creation of the store.
struct LogCursor {
  uint64_t position = 0;
  uint64_t chain = 0;  // The checksum of the log block before the one that holds `position`.

  friend bool operator==(const LogCursor&, const LogCursor&) = default;
};

// Where a checkpoint's images of the replica `segment` begin.
struct ImageStart {
  LogCursor cursor;
  SegmentId segment;
};

// Names a log block that lies in the data area. See LogLayout.
struct OverflowLink {
  uint32_t log_block_index = 0;  // The low 32 bits.
  Location location = 0;         // 0 if the link is unused.
};

using OverflowLinks = std::array<OverflowLink, 12>;

struct LogBlockHeader {
  uint64_t checksum = 0;  // Of the rest of the block. It is the `chain` of the next block.
  // The last one before the end of this block, or zeros. It only lets recovery skip older images.
  ImageStart last_image;
  // In an overflow block: itself, and then the overflow blocks before it, descending.
  OverflowLinks overflow_links;
};

static_assert(sizeof(LogBlockHeader) == kLogPayloadOffset);

// The last two need format version 3. kLeaves lies between kChanges and kPages.
enum class CheckpointPhase : uint32_t {
  kIdle,
  kFirstReplica,
  kNextReplica,
  kChanges,
  kPages,
  kLeaves,
  kLocations
};

// The last complete checkpoint, and the progress of the next one.
struct CheckpointState {
  LogCursor replay_start;
  uint64_t image_end = 0;  // Image records from this position on belong to the next checkpoint.
  LogCursor next_replay_start;
  CheckpointPhase phase = CheckpointPhase::kIdle;
  uint32_t next_page_index = 0;  // A block in kLeaves, and a chunk in kLocations.
  SegmentId segment;
  uint32_t unsaved_change_count = 0;    // The leading changes of `segment` that have no image yet.
  Location last_overflow_location = 0;  // 0 if recovery needs no overflow block.

  bool IsWithinReplica() const {
    return phase >= CheckpointPhase::kChanges && phase != CheckpointPhase::kLocations;
  }
};

// The last byte of a commit block, which the log's tail never reaches.
enum class CommitMode : uint8_t {
  // The commit has one block. The four slots are written in rotation.
  kSingle,
  // The same in the last slot, but the next commit is a pair.
  kLastSingle,
  // This commit and all later ones have two equal blocks, in the first two or the last two slots.
  kPair
};

// A commit block repeats the links of the last overflow block before its CommitMode, unless the
// log's tail is longer than this. Versions up to 0.6.0 leave zeros there, and ignore them.
inline constexpr uint64_t kMaxTailSizeBeforeLinks =
    kLogPayloadSize - sizeof(OverflowLinks) - sizeof(CommitMode);

// Ends a batch. Its block also holds the bytes of the log that do not fill a log block yet.
struct Commit {
  uint64_t checksum = 0;  // Of the rest of the block.
  uint64_t magic = kCommitMagic;
  uint64_t sequence = 0;      // Counts commit blocks, also those that only confirm a batch.
  uint64_t batch_number = 0;  // The commit counter.
  LogCursor batch_begin;      // The log before it was durable when this block was written.
  LogCursor end;
  CheckpointState checkpoint;

  // Of the first block.
  Location GetLocation(CommitMode mode = CommitMode::kSingle) const {
    return kSuperblockCount + sequence * GetCopyCount(mode) % kCommitSlotCount;
  }
  static Location GetCopyCount(CommitMode mode) { return mode == CommitMode::kPair ? 2 : 1; }
  // Returns the mode of this commit, if the one before it has `previous_mode`.
  CommitMode ChooseMode(CommitMode previous_mode, uint32_t format_version) const {
    if (previous_mode != CommitMode::kSingle) return CommitMode::kPair;
    const bool ends_rotation =
        format_version >= kFormatVersionV07 && GetLocation() == kFirstLogLocation - 1;
    return ends_rotation ? CommitMode::kLastSingle : CommitMode::kSingle;
  }

  // Returns whether the batch is acknowledged only once the next commit block is durable. Versions
  // up to 0.4.0 do not wait for that. They copy `magic` unchanged, so it depends on `sequence`.
  bool NeedsConfirmation() const { return (magic - kCommitMagic - sequence) % kStateUnit == 0; }
  // Makes this the commit of an empty batch after the present one.
  void BeginNextBatch() {
    AdvanceSequence();
    batch_begin = end;
  }
  void AdvanceSequence() {
    const uint64_t state = GetIntentState();
    ++sequence;
    SetIntentState(state);
  }

  // The upper 16 bits of `magic` hold at most one of the following two. Each setter clears the
  // other.

  // The ring position at which the intent log may continue this commit.
  std::optional<uint32_t> GetFramePosition() const {
    if (GetIntentState() < kFirstPositionState) return std::nullopt;
    return GetIntentState() - kFirstPositionState;
  }
  void SetFramePosition(uint32_t position) { SetIntentState(kFirstPositionState + position); }
  // See BlockStore::MayLackCommits.
  bool HasLossMark() const { return GetIntentState() == kLossState; }
  void SetLossMark(bool is_set) { SetIntentState(is_set ? kLossState : 0); }

 private:
  static constexpr uint64_t kStateUnit = uint64_t{1} << 48;
  static constexpr uint64_t kLossState = 1;
  static constexpr uint64_t kFirstPositionState = 2;

  uint64_t GetIntentState() const {
    return NeedsConfirmation() ? (magic - kCommitMagic - sequence) / kStateUnit : 0;
  }
  void SetIntentState(uint64_t state) { magic = kCommitMagic + sequence + state * kStateUnit; }
};

static_assert(sizeof(Commit) == kLogPayloadOffset);

uint64_t ComputeChecksum(uint64_t seed, ByteSpan bytes);
// Returns the checksum of the data of `block` in `segment`.
uint32_t ComputeDataChecksum(SegmentId segment, uint64_t block, ByteSpan data);

// The Encode functions fill a whole block. The Decode functions return nullopt unless the checksum
// matches.
void EncodeSuperblock(const Superblock& superblock, MutableByteSpan block);
std::optional<Superblock> DecodeSuperblock(ByteSpan block);

void EncodeCommit(const Superblock& superblock, const Commit& commit, ByteSpan log_tail,
                  MutableByteSpan block, CommitMode mode = CommitMode::kSingle,
                  const OverflowLinks& overflow_links = {});
std::optional<Commit> DecodeCommit(const Superblock& superblock, ByteSpan block);
inline CommitMode GetCommitMode(ByteSpan block) { return CommitMode{block.back()}; }
// Returns unused links if the commit block has none.
OverflowLinks GetOverflowLinks(ByteSpan commit_block);

// Returns the block's checksum.
uint64_t EncodeLogBlock(uint64_t chain, const LogBlockHeader& header, ByteSpan payload,
                        MutableByteSpan block);
std::optional<LogBlockHeader> DecodeLogBlock(uint64_t chain, ByteSpan block);
// Returns the number of leading valid log blocks in `blocks`, and advances `chain` past them.
uint64_t FollowLogChain(ByteSpan blocks, uint64_t& chain);

}  // namespace petal::blockstore
