#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "blockstore/store_types.h"
#include "runtime/device.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/host_counter.h"
#include "runtime/task.h"

namespace petal {

struct BlockStoreOptions {
  // Write and Install return Unavailable while this many bytes are waiting to become durable.
  uint64_t max_pending_bytes = 64 * kMiB;
  // Open calls it once it has read the superblock. May be null.
  std::function<void(const std::string& uuid)> on_uuid;
  // Open calls it before its first write, and fails with its error. May be null.
  std::function<Task<Status>(std::string uuid, std::string properties)> admit_store;
  // Returns the store's counter, which must outlive it, or null. May be null.
  std::function<HostCounter*(const std::string& uuid)> get_host_counter;
  // The store commits nothing by itself before the first SetProperties. The caller can thus record
  // the commit counter that Open has found, before background work raises that of an old image.
  bool defers_background_work = false;

  // Internal limits, which tests shrink to reach rare branches.

  // The size of the log's ring that Format creates. 0 derives it from the size of the device.
  uint64_t log_block_count = 0;
  // A batch ends with the mutation that brings it to this size.
  uint64_t max_batch_bytes = 16 * kMiB;
  // The log bytes between checkpoints, unless that exceeds 1/16 of the log.
  uint64_t checkpoint_interval_bytes = 32 * kMiB;
  // A checkpoint advances in steps of about this size.
  uint64_t image_record_bytes = 2 * kKiB;
  // The index pages, counted once per layer, that one background step examines after SetLayers.
  uint64_t collection_slice_size = 256;
  Duration collection_interval = 1ms;
  // The part of a block that a leaf of the index may take; at least 64.
  uint64_t max_leaf_bytes = kBlockSize;
  // Defragmentation and discards run at full speed after this time without a request.
  Duration idle_time = 1s;
  // Free space is discarded once it has been unused for one to two times this.
  Duration discard_delay = 10s;
  // Open updates the indexes and rebuilds the free space on a thread for each this many bytes of
  // replayed log, up to 8. Must not be 0.
  uint64_t log_bytes_per_recovery_thread = 16 * kMiB;
  // The size of each ring of the intent log. By default it follows from the size of the device.
  std::optional<uint32_t> intent_ring_block_count;
  // The intent log is used after this many small batches, until a pause of the idle time.
  uint64_t intent_log_entry_batch_count = 8;
  Duration intent_log_idle_time = 20ms;
};

// The replicas on one device, used from one event loop. To shut down, destroy the device first and
// then the store (or the task that opens it): the store owns the buffers of pending operations.
//
// A mutation takes effect in memory before it returns, and copies its arguments. Mutations become
// durable in order: after a crash the store holds a prefix of them, each whole, including all that
// WaitDurable confirmed. A read returns the content at the time of the call. Callbacks come from
// the event loop, never from inside a method, and are dropped when the store is destroyed.
//
// A replica that was never mutated is empty and has a default ReplicaProgress.
class BlockStore {
 public:
  // `data` is valid during the call.
  using ReadCallback = absl::AnyInvocable<void(const Status&, ByteSpan data)>;
  using RecordsCallback = absl::AnyInvocable<void(StatusOr<RecordSet>)>;
  using IndexCallback = absl::AnyInvocable<void(StatusOr<IndexPin>)>;
  using DamageHandler = absl::AnyInvocable<void(uint32_t location, uint32_t checksum)>;

  // The most blocks in one Write or Read, and the most kData records in one Install.
  static constexpr uint64_t kMaxTransferBlocks = 1024;

  // Creates an empty store with a new UUID, whatever the device held.
  static Task<StatusOr<std::unique_ptr<BlockStore>>> Format(EventLoop& loop, Device& device,
                                                            BlockStoreOptions options);

  // Recovers the store; all that it returns is durable. Fails with NotFound if the device is blank
  // or its formatting was interrupted, FailedPrecondition if it holds other data, OutOfRange if it
  // is too small, Unimplemented for an unknown format version, and DataLoss if metadata before the
  // last batch is damaged.
  static Task<StatusOr<std::unique_ptr<BlockStore>>> Open(EventLoop& loop, Device& device,
                                                          BlockStoreOptions options);

  virtual ~BlockStore() = default;

  // Store state.

  // 32 hexadecimal digits.
  virtual const std::string& GetUuid() const = 0;
  // Increases with every confirmed batch, and never decreases over a restart of an intact device.
  virtual uint64_t GetCommitCounter() const = 0;
  // Open has found both copies of a frame destroyed, so the store may lack the last mutations that
  // WaitRecoverable confirmed. That holds, also over restarts, until the next SetProperties.
  virtual bool MayLackCommits() const = 0;
  // As an earlier process has left it, until StartHostCounter. May be null.
  virtual const HostCounter* GetHostCounter() const = 0;
  // From now on, the host counter follows GetCommitCounter.
  virtual void StartHostCounter(uint64_t boot_id) = 0;
  virtual StoreUsage GetUsage() const = 0;
  // While true, Write and Install fail with Unavailable until earlier mutations become durable.
  virtual bool IsAtPendingLimit() const = 0;
  // Not OK once a device write or flush has failed. From then on all but Read fails with it.
  virtual Status GetHealth() const = 0;
  // Not OK while a batch is being repeated, because the storage under the device has no space.
  virtual Status GetRetriedError() const = 0;
  // The longest time that a device operation has been outstanding; zero if none is.
  virtual Duration GetOldestOperationAge() const = 0;
  // Up to 2 KiB that the store keeps for its user.
  virtual const std::string& GetProperties() const = 0;
  virtual void SetProperties(std::string properties) = 0;

  // From now on, the background also merges the layers of each layer group (see layer_groups.h),
  // and erases the tombstones of complete replicas that hide no data. Peers must tolerate that.
  virtual void EnableIndexCompaction() = 0;
  // From now on, the store moves parts of its index to the device to keep its memory
  // near `limit_bytes`, which raises the format version. See docs/block-index.md.
  virtual void LimitIndexMemory(uint64_t limit_bytes) = 0;
  // From now on, the background discards free space, and rewrites scattered data, which raises the
  // format version.
  virtual void EnableDefragmentation() = 0;
  // The bytes that it has moved since the store was opened.
  virtual uint64_t GetDefragmentedBytes() const = 0;

  // From now on, the store keeps the data that a write or trim replaces while a new owner may
  // abandon that request: until progress.acknowledged reaches its version or, after a skip to
  // another history, until the gap closes. That raises the format version.
  virtual void EnableReplacedBlocks() = 0;

  // The store soon begins to write each commit block twice, which raises the format version to 4.
  virtual void EnableCommitPairs() = 0;

  // If the device has been enlarged, adds its new space in the background. Needs format version 3.
  virtual void StartGrowth() = 0;

  // Verifies in the background the metadata that the next Open would read, and replaces what is
  // damaged. Does nothing while IsScrubbingMetadata, which lasts until the repairs are durable.
  // Unless `pacer` is null, the scrub awaits it whenever it has read as many blocks as it returned.
  using ScrubPacer = absl::AnyInvocable<Future<uint64_t>()>;
  virtual void StartMetadataScrub(ScrubPacer pacer = nullptr) = 0;
  virtual bool IsScrubbingMetadata() const = 0;
  // The errors that Open and the scrubs since have found.
  virtual uint64_t GetMetadataErrorCount() const = 0;
  // Returns the blocks of the index leaves that it has found lost since the last call.
  virtual std::vector<std::pair<SegmentId, BlockRange>> TakeLostRanges() = 0;

  // Runs `on_done` once every earlier mutation is durable, and no damage can make recovery take it
  // for a torn write. Callbacks run in order.
  virtual void WaitDurable(StatusCallback on_done) = 0;
  // As WaitDurable, and in one order with it, but the mutations may be only in the intent log. That
  // takes one device round instead of two.
  virtual void WaitRecoverable(StatusCallback on_done) = 0;
  // At first it is disabled. Its use raises the format version, and needs a witness that can
  // resolve MayLackCommits.
  virtual void SetIntentLogEnabled(bool is_enabled) = 0;

  // Replica state. References are valid until the next mutation.

  // Ascending.
  virtual std::vector<SegmentId> ListReplicas() const = 0;
  virtual const ReplicaProgress& GetProgress(SegmentId segment) const = 0;
  // In the order of the mutations.
  virtual const std::deque<Change>& GetChanges(SegmentId segment) const = 0;
  virtual const LayerSet& GetLayers(SegmentId segment) const = 0;
  struct RecordBounds {
    bool has_records = false;  // Including tombstones.
    Layer highest_layer = 0;   // Including tombstones.
    uint64_t end_block = 0;    // Only tombstones lie at or above it.
  };
  // Scans the replica's index in memory. The bounds may still include records that a mutation has
  // just removed, unless that was DeleteReplica.
  virtual RecordBounds FindRecordBounds(SegmentId segment) const = 0;
  // Bytes of block data in all layers. Replaced data counts until its index has been read.
  virtual uint64_t GetUsedBytes(SegmentId segment) const = 0;

  // Mutations. Those that return a Status change nothing on failure: ResourceExhausted means that
  // the device is full, and Unavailable that a retry will succeed once pending work is durable, the
  // index is read, and replaced blocks are released. The others succeed on a full device too, but
  // may create a replica only if this returns true.
  virtual bool HasSpaceForReplica(SegmentId segment) const = 0;

  // Stores whole blocks in stamp.layer. Sets progress.last and progress.acknowledged from `stamp`,
  // and appends a kWrite change. Fails with FailedPrecondition as index/layer_order.h describes.
  virtual Status Write(SegmentId segment, const WriteStamp& stamp, uint64_t first_block,
                       ByteSpan data) = 0;

  // As Write, but `blocks` read as zeros and the change is kZero. The range may be empty or span
  // the whole disk segment; it takes no space for data. A replica with a gap keeps a tombstone for
  // every block, because lower layers may arrive later; a complete one only where it hides data.
  virtual Status Zero(SegmentId segment, const WriteStamp& stamp, BlockRange blocks) = 0;

  // Replaces all records within `blocks` and `layers` by `records`, which must lie within both;
  // `data` holds their kData blocks. Fails with DataLoss if a block does not match its checksum.
  // A kDamaged record keeps the data of an existing record of its layer group with the same
  // checksum. The cost depends on the number of records, not on the size of the range. Appends a
  // kRepair change for `blocks` if `log_change` is set.
  virtual Status Install(SegmentId segment, BlockRange blocks, LayerRange layers,
                         std::span<const BlockRecord> records, ByteSpan data, bool log_change) = 0;

  // As Install in the layers from stamp.layer up, but with the progress and the change of a Write.
  virtual Status WriteRecords(SegmentId segment, const WriteStamp& stamp, BlockRange blocks,
                              const RecordSet& content) = 0;

  // Writes `data` again if the block's record in the layer group of record.layer has
  // record.checksum, which repairs it if it was damaged. Does nothing if that record is missing or
  // different.
  virtual Status Restore(SegmentId segment, const BlockRecord& record, ByteSpan data) = 0;

  // Also removes the leading changes whose version is at or below progress.horizon.
  virtual void SetProgress(SegmentId segment, const ReplicaProgress& progress) = 0;

  // Records that no live layer can see are then freed in the background, and at once when a write
  // hides them. A record is seen by the live layers from its own up to the block's next record.
  virtual void SetLayers(SegmentId segment, const LayerSet& layers) = 0;

  // Makes the replica empty and removes it from ListReplicas.
  virtual void DeleteReplica(SegmentId segment) = 0;

  // Reads.

  // `handler` runs for each data block that any read finds unreadable or different from its
  // `checksum`, except in kReservedDiskId. It must not call the store.
  virtual void SetDamageHandler(DamageHandler handler) = 0;

  // Reads each block's record with the highest layer at or below `layer`; zeros if there is none.
  // Fails with DataLoss on a checksum mismatch, a device read error, or a kDamaged or kLost record.
  virtual void Read(SegmentId segment, Layer layer, BlockRange blocks, ReadCallback on_done) = 0;

  // Reads the records of all layers in `ranges`, which are ascending and disjoint. A record that
  // cannot be read or verified is returned as kDamaged. The caller bounds the size of the result
  // with FindRangeEnd.
  virtual void ReadRecords(SegmentId segment, std::span<const BlockRange> ranges,
                           Tombstones tombstones, RecordsCallback on_done) = 0;

  // Returns those of the ascending `damaged` records whose data the store keeps as replaced.
  virtual void ReadReplacedRecords(SegmentId segment, std::vector<BlockRecord> damaged,
                                   RecordsCallback on_done) = 0;

  // Replaced blocks. See EnableReplacedBlocks. They do not count as used space.

  virtual uint64_t GetKeptBlockCount() const = 0;
  virtual uint64_t GetKeptBlockCount(SegmentId segment) const = 0;
  // Returns whether mutations wait for their release, or soon may.
  virtual bool NeedsKeptBlocks() const = 0;
  // Returns the ranges of the writes up to `last` for which the store keeps blocks, in any order.
  virtual std::vector<BlockRange> ListReplacedRanges(SegmentId segment, Version last) const = 0;
  // Frees those blocks. From format version 4 on, those with one of the ascending `kept_checksums`
  // stay, and an Install frees each block of an earlier run whose data it stores again.
  virtual void ReleaseReplacedBlocks(SegmentId segment, Version last,
                                     std::span<const uint32_t> kept_checksums) = 0;

  // Queries. They require that the index of their blocks is resident. Those that return a prefix
  // require that only of the first block, and end where the index is not resident. A resident index
  // stays so until control returns to the event loop. See also index_loading.h.

  virtual bool IsIndexResident(SegmentId segment, BlockRange blocks) const = 0;
  // Returns a prefix of `blocks`, non-empty if they are, whose index takes a few reads at most.
  virtual BlockRange GetIndexPrefix(SegmentId segment, BlockRange blocks) const = 0;
  // Makes the index of `blocks` resident for the lifetime of the pin.
  virtual void LoadIndex(SegmentId segment, BlockRange blocks, IndexCallback on_done) = 0;
  // Fails with Unavailable unless the index of `blocks` is resident, and then loads it for a retry.
  virtual Status RequestIndex(SegmentId segment, BlockRange blocks) = 0;

  // As ReadRecords with kHidingData, from the index alone: it neither reads nor verifies data.
  virtual std::vector<BlockRecord> ListRecords(SegmentId segment, BlockRange blocks) const = 0;

  // Returns the first `max_run_count` runs in `blocks`, ascending.
  virtual std::vector<ZeroRun> ListZeroRuns(SegmentId segment, BlockRange blocks,
                                            size_t max_run_count) const = 0;

  // Returns the blocks with a record that was installed as kDamaged or kLost, ascending. It needs
  // no resident index, but without one includes nearby blocks.
  virtual std::vector<BlockRange> ListDamagedBlocks(SegmentId segment) const = 0;

  struct RangeEnd {
    uint64_t end = 0;
    uint64_t record_count = 0;
  };
  // Returns the longest prefix of `blocks` with at most `max_record_count` records in all layers,
  // but at least one block.
  virtual RangeEnd FindRangeEnd(SegmentId segment, BlockRange blocks, Tombstones tombstones,
                                uint64_t max_record_count) const = 0;
  // Returns the *lost run* with which `blocks` begin, which may be empty: consecutive blocks with
  // equal records, of which at least one is kLost and none is kData or kDamaged. It takes time by
  // the distinct pages of the run, not by its records.
  virtual RangeEnd FindLostRunEnd(SegmentId segment, BlockRange blocks) const = 0;

  // Returns the allocated parts of `blocks` as `layer` sees them, ascending. Unless `head_layer` is
  // 0, it replaces the head of the LayerSet in deciding which of them are shared.
  virtual std::vector<AllocatedExtent> GetExtents(SegmentId segment, Layer layer, BlockRange blocks,
                                                  Layer head_layer = 0) const = 0;

  struct ChangedExtents {
    struct Extent {
      BlockRange blocks;
      bool is_zero = false;
    };

    std::vector<Extent> extents;
    uint64_t end = 0;
    // If either layer has a kLost record, the first range with one. `extents` are inexact there.
    BlockRange lost_blocks;
  };
  // Returns the blocks for which two live layers see different records, ascending, within a
  // non-empty prefix of `blocks`.
  virtual ChangedExtents CompareLayers(SegmentId segment, Layer base_layer, Layer layer,
                                       BlockRange blocks) const = 0;

  // See pb::SnapshotUsage.
  struct SnapshotUsage {
    std::vector<uint64_t> used_block_counts;
    std::vector<uint64_t> written_block_counts;
    uint64_t end = 0;
  };
  // Counts a bounded range from `first_block` on. `layers` are those of all snapshots, ascending.
  virtual SnapshotUsage MeasureSnapshots(SegmentId segment, std::span<const Layer> layers,
                                         uint64_t first_block) const = 0;
};

}  // namespace petal
