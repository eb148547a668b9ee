#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "blockstore/index/index_mutation.h"
#include "blockstore/index/leaf_summary.h"

namespace petal::blockstore {

struct CachedLeaf;

inline constexpr size_t kLeafCopyCount = 2;

// Where the copies of a leaf's block lie. The checksum is that of data in the leaf's first block.
struct LeafAddress {
  std::array<Location, kLeafCopyCount> locations = {};
  uint32_t checksum = 0;

  // Otherwise the leaf's delta holds all of its records.
  bool IsStored() const { return locations[0] != 0; }
  friend bool operator==(const LeafAddress&, const LeafAddress&) = default;
};

struct LeafHeader {
  LeafAddress address;
  LeafSummary summary;
  // Of the replica's last version when the block was written. Later changes are in the delta.
  uint32_t version_bound = 0;
};

// The records of a block range: those of one device block, changed by the patches of the delta.
class Leaf {
 public:
  explicit Leaf(const LeafHeader& initial_header) : header(initial_header) {}

  ByteSpan GetDelta() const { return {delta_.get(), delta_size_}; }
  void AppendDelta(ByteSpan patches);

  CachedLeaf* cached = nullptr;  // Belongs to LeafCache.
  LeafHeader header;

 private:
  struct DeltaDeleter {
    void operator()(uint8_t* delta) const { std::free(delta); }
  };

  // A store has millions of leaves, and std::vector would waste a third of their deltas' memory.
  uint32_t delta_size_ = 0;
  std::unique_ptr<uint8_t[], DeltaDeleter> delta_;
};

struct LeafEntry {
  BlockRange blocks;
  Leaf* leaf = nullptr;
};

// A mutation that the log holds, but the leaves of its blocks do not reflect yet.
struct PendingMutation {
  IndexMutation mutation;
  absl::InlinedVector<IndexRecord, 1> records;
  LayerSet live_layers;
  // Orders it among the lookups of this process.
  uint64_t sequence = 0;

  PendingMutation Clip(BlockRange blocks) const;
};

// The paged part of a replica's index, as far as it is always resident: consecutive leaves from
// block 0 to GetEndBlock, and the mutations that wait for them. Only log records change it.
class LeafDirectory {
 public:
  struct Totals {
    uint64_t leaf_count = 0;
    uint64_t stored_leaf_count = 0;
    uint64_t damaged_leaf_count = 0;  // Those with LeafSummary::kDamageFlag.
    uint64_t delta_size = 0;
    uint64_t data_block_count = 0;
    // Of the pending mutations. The first omits the deletions of replicas.
    uint64_t pending_request_count = 0;
    uint64_t pending_data_block_count = 0;
    uint64_t pending_image_size = 0;

    void Add(const Totals& other, int sign);
    uint64_t GetImageSize() const;
  };

  const Totals& GetTotals() const { return totals_; }
  uint64_t GetEndBlock() const { return end_block_; }
  // Requires block < GetEndBlock().
  LeafEntry FindLeaf(uint64_t block) const {
    return GetEntry(std::prev(leaves_.upper_bound(block)));
  }
  // Calls `function(entry)` for the leaves that overlap `blocks`, ascending, until it returns
  // false.
  template <typename Function>
  void VisitLeaves(BlockRange blocks, Function function) const {
    if (blocks.begin >= std::min(blocks.end, end_block_)) return;
    for (auto leaf = std::prev(leaves_.upper_bound(blocks.begin));
         leaf != leaves_.end() && leaf->first < blocks.end && function(GetEntry(leaf));) {
      ++leaf;
    }
  }

  // In the order of the log.
  const std::vector<PendingMutation>& GetPendingMutations() const { return pending_; }
  bool HasPendingMutation(BlockRange blocks) const;
  // Its blocks must end at or below GetEndBlock().
  void AddPendingMutation(PendingMutation pending);
  // For a deleted replica, whose leaves are emptied later.
  void ClearSummaries();

  // The parts of log records. The Apply functions return false if the bytes are invalid. They
  // ignore leaves beyond GetEndBlock(), which replay meets before their image.

  // Appends `patches` to the delta of a leaf, which then reflects its pending mutations.
  static void EncodeLeafPatch(uint64_t first_block, const LeafSummary& summary, ByteSpan patches,
                              ByteVector& output);
  bool ApplyLeafPatch(ByteReader& reader);

  // Consecutive leaves, which replace the leaves and pending mutations of their blocks.
  static void EncodeLeaf(BlockRange blocks, const LeafHeader& header, ByteSpan delta,
                         ByteVector& output);
  static void FinishLeaves(ByteVector& output) { AppendVarint(output, 0); }
  // Restates the leaves from that of `first_block` on, and their pending mutations, until `output`
  // has `min_size` bytes. Returns the block to continue at.
  uint64_t EncodeImage(uint64_t first_block, size_t min_size, ByteVector& output) const;
  bool ApplyLeaves(ByteReader& reader);

 private:
  using LeafMap = absl::btree_map<uint32_t, std::unique_ptr<Leaf>>;  // By the first block.

  LeafEntry GetEntry(LeafMap::const_iterator leaf) const {
    const auto next = std::next(leaf);
    return {{leaf->first, next == leaves_.end() ? end_block_ : next->first}, leaf->second.get()};
  }
  bool IsLeafBoundary(uint64_t block) const {
    return block >= end_block_ || leaves_.contains(block);
  }
  void CountLeaf(const Leaf& leaf, int sign);
  void CountPendingMutation(const PendingMutation& pending, int sign);
  void RemovePendingMutations(BlockRange blocks);

  LeafMap leaves_;
  uint64_t end_block_ = 0;
  std::vector<PendingMutation> pending_;
  Totals totals_;
};

}  // namespace petal::blockstore
