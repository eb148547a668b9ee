#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "blockstore/byte_codec.h"
#include "blockstore/space/free_queue.h"
#include "blockstore/store_types.h"

namespace petal::blockstore {

// Returns whether a new owner may continue, or has perhaps continued, without the write `version`
// of a replica with `progress`.
bool MayBeAbandoned(const ReplicaProgress& progress, Version version);

// The data that one replica's writes have replaced, for as long as MayBeAbandoned holds for them.
// It may be the last intact copy, so its locations are never reused meanwhile. Only log records
// change the list. See journal/bugs/abandoned-overwrite.md.
class ReplacedBlocks {
 public:
  // A write or trim, or the part of it in one leaf. One without entries is from AddHidingWrite.
  struct Write {
    Version version;
    BlockRange blocks;
    uint64_t entry_count = 0;
  };

  bool IsEmpty() const { return writes_.empty(); }
  std::span<const Write> GetWrites() const { return writes_; }
  // In the order of GetWrites. Each has data.
  std::span<const IndexEntry> GetEntries() const { return entries_; }

  // Moves the entries of `replaced` to the list.
  void AddWrite(Version version, BlockRange blocks, FreeQueue& replaced);
  // For a write that may hide the data of a snapshot. If that snapshot is deleted, the write has
  // replaced the data after all.
  void AddHidingWrite(Version version, BlockRange blocks) { writes_.push_back({version, blocks}); }
  // Returns a list of only those.
  ReplacedBlocks CopyHidingWrites() const;
  // Moves to `freed` the entries of the writes for whose version `predicate` returns true.
  void ReleaseWrites(absl::FunctionRef<bool(Version)> predicate, FreeQueue& freed);
  // Moves the entries with one of the ascending `locations` to `freed`.
  void ReleaseLocations(std::span<const Location> locations, FreeQueue& freed);
  void Clear();

  // Both return locations of the writes up to `last`: those whose checksum is not among the
  // ascending `checksums`, and those that hold the data of one of the ascending `records`.
  std::vector<Location> ListUnneeded(Version last, std::span<const uint32_t> checksums) const;
  std::vector<Location> ListDuplicates(Version last, std::span<const BlockRecord> records) const;

  // An upper bound of the bytes that Encode appends; 0 if the list is empty.
  uint64_t GetEncodedSize() const;
  void Encode(ByteVector& output) const;
  // Appends an encoded list. The caller checks reader.IsValid().
  void AppendEncoded(ByteReader& reader);

 private:
  // Calls `visit` for each write up to `last`.
  void VisitWrites(Version last,
                   absl::FunctionRef<void(const Write&, std::span<const IndexEntry>)> visit) const;

  std::vector<Write> writes_;
  std::vector<IndexEntry> entries_;
};

}  // namespace petal::blockstore
