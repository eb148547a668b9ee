#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "base/units.h"
#include "protocol/identifiers.h"

namespace petal {

// A read of this layer sees every write.
inline constexpr Layer kTopLayer = std::numeric_limits<Layer>::max();

// Below every layer that a client writes. A flatten stores the parent's data in it.
inline constexpr Layer kBaseLayer = 0;

enum class IoOperation : uint32_t {
  kRead = 0,
  kWrite = 1,  // The blocks follow the header.
  kZero = 2,
  kListExtents = 3,  // The Layer of the owner's next write may follow.
  kRenewLease = 4,   // A SpaceReservation may follow.
  // The next three are for clones, from kFeatureLevelV06.
  kWhiteout = 5,     // As kZero, but it hides the parent too. At most kMaxWhiteoutBlocks.
  kPrepareFill = 6,  // Answered by a FillHeader and the present records of its blocks.
  kFill = 7,         // That answer follows, and then the parent's data for `absent_mask`.
  // From kFeatureLevelV06 too. The data replaces a part of one block; see GetPatchOffset.
  kPatch = 8,
};

inline bool IsReadOperation(IoOperation operation) {
  return operation == IoOperation::kRead || operation == IoOperation::kListExtents ||
         operation == IoOperation::kPrepareFill;
}

inline bool IsWriteOperation(IoOperation operation) {
  return !IsReadOperation(operation) && operation != IoOperation::kRenewLease;
}

inline bool UsesDevice(IoOperation operation) {
  return operation != IoOperation::kListExtents && operation != IoOperation::kRenewLease;
}

enum class IoResult : uint16_t {
  kOk = 0,
  kStaleEpoch = 1,   // A newer pb::SegmentView follows, if the gateway may use the segment.
  kRetry = 2,        // The replica is sealed, not ready or busy, or it missed an earlier write.
  kDataLoss = 3,     // This replica has no intact copy of a block.
  kBusy = 4,         // The store declines a read that has kMayDeclineFlag.
  kNoSpace = 5,      // As kRetry, for a write that the device has no space for.
  kOutOfBounds = 6,  // As kRetry, for a write that needs a newer DiskView.write_grant.
  kNeedsBlock = 7,   // The replica lacks the base block of a kPatch, and will never apply it.
};

// The fields of a request that its reply repeats, so that a gateway needs no table of requests.
struct IoTag {
  SegmentId segment;
  StoreId store = 0;
  IoOperation operation = IoOperation::kRead;
  Epoch epoch = 0;
  // For a write operation, the sequence of its version. Otherwise the gateway's own number.
  uint64_t sequence = 0;
  // On the gateway's clock; a read lease starts then.
  int64_t send_time_ns = 0;

  Time GetSendTime() const { return Time(Duration(send_time_ns)); }
};

struct IoRequest {
  // Reads a snapshot, which needs no ownership.
  static constexpr uint32_t kSnapshotFlag = 1;
  // The gateway polls for the reply, and asks the server to poll for its device.
  static constexpr uint32_t kPollingFlag = 2;
  // The gateway reads a clone. The reply to a kRead starts with the uint64_t mask of the blocks
  // that have a record, and omits the data if that is 0. kListExtents also lists whiteouts. A
  // replica with every fill of a finished flatten reports its holes as whiteouts.
  static constexpr uint32_t kCloneFlag = 4;
  // A kListExtents of any length lists the blocks that have changed since the snapshot whose Layer
  // follows, with is_whiteout for those that became holes. An empty extent ends the reply and the
  // prefix that it describes. The reply is empty if that snapshot is deleted. From
  // kFeatureLevelV06.
  static constexpr uint32_t kChangesFlag = 8;
  // A member with a lower store identifier lacks this write, so a nearly full store may defer it. A
  // write holds the blocks that it replaces until every member has it, and this order keeps two
  // stores from waiting for each other.
  static constexpr uint32_t kOutOfOrderFlag = 16;
  // Another replica can serve this read, so a store with a long queue may decline it. The flags
  // from kPeerLoadShift on are then the IoReply::load that the other store last reported.
  static constexpr uint32_t kMayDeclineFlag = 0x8000;
  static constexpr int kPeerLoadShift = 16;
  // For a kPatch, the flags from this bit on are the offset of its data in the block.
  static constexpr int kPatchOffsetShift = 16;

  IoTag tag;
  // Every replica has acknowledged the owner's writes up to this sequence.
  uint64_t watermark = 0;
  BlockRange blocks;
  Layer layer = 0;
  uint32_t flags = 0;

  uint32_t GetPatchOffset() const { return flags >> kPatchOffsetShift; }
};

// The space that a gateway's writes may still take on a store. It replaces the last reservation.
struct SpaceReservation {
  uint64_t byte_count = 0;
};

// Answers a SpaceReservation.
struct SpaceReport {
  // The new data that the store accepts, without regard to reservations.
  uint64_t writable_bytes = 0;
  uint64_t own_reserved_bytes = 0;
  uint64_t other_reserved_bytes = 0;
};

// A successful kRead is followed by the blocks, kListExtents by IoExtent structs, and kRenewLease
// with a SpaceReservation by a SpaceReport.
struct IoReply {
  // The replica accepted the epoch and is not sealed.
  static constexpr uint16_t kGrantsLeaseFlag = 1;
  // The store accepts no new data.
  static constexpr uint16_t kFullFlag = 2;
  // These six bits are the bit width of the bytes that one gateway may claim
  // without a reservation.
  static constexpr int kAllowanceShift = 2;
  static constexpr uint16_t kAllowanceMask = 63;
  // These six bits are a number. In a reply from the device, unless it is 0, the disk
  // is heavy there: its requests should have at most that many blocks, and each segment at most
  // kHeavySegmentBlocks outstanding, so that they do not fill a connection that other disks use.
  static constexpr int kBlockLimitShift = 8;
  static constexpr uint16_t kBlockLimitMask = 63;
  static constexpr uint32_t kHeavySegmentBlocks = 32;
  // The store needs the blocks that this write has replaced, so the owner should send the watermark
  // as soon as it has passed the write. Version 0.5.0 takes it for a block limit of a stripe or
  // more.
  static constexpr uint16_t kNeedsWatermarkFlag = 0x4000;
  static constexpr uint32_t kLoadScale = 65535;
  static constexpr uint64_t kFreeSpaceUnit = 64 * kKiB;
  static constexpr uint64_t kMaxFreeSpace = 65535;
  static constexpr uint64_t kMaxWritableBytes = kMaxFreeSpace * kFreeSpaceUnit;

  IoTag tag;
  IoResult result = IoResult::kOk;
  uint16_t flags = 0;
  // The store's recent load, from 0 to kLoadScale.
  uint16_t load = 0;
  // The new data that the store accepts, in kFreeSpaceUnit; kMaxFreeSpace means at least that much.
  uint16_t free_space = 0;

  uint64_t GetWritableBytes() const {
    return (flags & kFullFlag) != 0 ? 0 : free_space * kFreeSpaceUnit;
  }
  uint64_t GetAllowanceBytes() const {
    return (uint64_t{1} << (flags >> kAllowanceShift & kAllowanceMask)) / 2;
  }
};

struct IoExtent {
  BlockRange blocks;
  // 1 if a snapshot sees the data too.
  uint32_t is_shared = 0;
  // 1 if the blocks are a hole that hides the parent.
  uint32_t is_whiteout = 0;
};

// Calls function(extent) for the part within `bounds` of each extent of a kListExtents reply.
template <typename Function>
void ForEachExtent(ByteSpan payload, BlockRange bounds, Function function) {
  for (; !payload.empty(); payload = payload.subspan(sizeof(IoExtent))) {
    IoExtent extent = LoadStruct<IoExtent>(payload);
    extent.blocks = {std::max(extent.blocks.begin, bounds.begin),
                     std::min(extent.blocks.end, bounds.end)};
    if (extent.blocks.begin < extent.blocks.end) function(extent);
  }
}

// As the snapshot of a kChangesFlag request, this asks only for a prefix that has no data in any
// layer. The prefix may be empty, and need not be the longest.
inline constexpr Layer kEmptyPrefixQuery = kTopLayer;

// Returns the end of that prefix of `blocks`.
inline uint64_t GetEmptyPrefixEnd(ByteSpan payload, BlockRange blocks) {
  if (payload.size() != sizeof(IoExtent)) return blocks.begin;
  return std::clamp(LoadStruct<IoExtent>(payload).blocks.end, blocks.begin, blocks.end);
}

// As the snapshot of a kChangesFlag request, this asks whether the replica has every fill of a
// finished flatten. If so, the reply is one empty extent, and otherwise it is empty. From
// kFeatureLevelV07.
inline constexpr Layer kUnlinkQuery = kTopLayer - 1;

// The most blocks in one kListExtents request.
inline constexpr uint64_t kMaxExtentQueryBlocks = 16384;
inline constexpr uint64_t kMaxWhiteoutBlocks = 1024;
// The most changed blocks in one reply to kChangesFlag.
inline constexpr uint64_t kMaxChangedBlocks = 65536;

// A fill replaces all layers of its blocks, as if each were written again from kBaseLayer up. So a
// replica that lacks older writes is up to date from a write's layer on, as after any other write.
struct FillHeader {
  // The requested blocks before these need no fill. Those after them are not described.
  BlockRange blocks;
  // Bit i is set if a live layer has no record of block blocks.begin + i, or a tombstone.
  uint64_t absent_mask = 0;
};

}  // namespace petal
