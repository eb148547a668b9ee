#pragma once

#include <list>

#include "blockstore/block_store.h"
#include "blockstore/index/index_pager.h"
#include "blockstore/log/log_writer.h"
#include "blockstore/slow_read_errors.h"

namespace petal::blockstore {

// Reads and verifies block data, from the device or from batches that are not durable yet.
class BlockReader {
 public:
  // When a read began. Locations that this batch or a later one frees may still be under read.
  struct Start {
    Time time;
    uint64_t batch_number = 0;
  };

  BlockReader(EventLoop& loop, Device& device, const LogWriter& log)
      : loop_(loop), device_(device), log_(log) {}

  // Returns nullopt if no read is outstanding.
  std::optional<Start> GetOldestStart() const;

  // See the BlockStore methods of the same names.
  void SetDamageHandler(BlockStore::DamageHandler handler) { on_damage_ = std::move(handler); }
  void Read(SegmentId segment, IndexPager& pager, Layer layer, BlockRange blocks,
            BlockStore::ReadCallback on_done);
  void ReadRecords(SegmentId segment, IndexPager& pager, std::span<const BlockRange> ranges,
                   Tombstones tombstones, BlockStore::RecordsCallback on_done);
  // Reads blocks of the device without verification. An unreadable one has arbitrary content.
  void ReadLocations(std::span<const Location> locations, BlockStore::ReadCallback on_done);

 private:
  // One block of a request's result.
  struct Slot {
    uint64_t block = 0;
    IndexEntry entry;
    // Where the block arrives in the buffer: at the slot's index, or after all slots if one device
    // read covers the slots on both sides. FinishRequest then moves it.
    uint32_t buffer_index = 0;
    bool is_on_device = false;
    bool is_read_separately = false;
    bool has_read_error = false;
    // After that error, the device could not read its superblock either.
    bool is_device_failing = false;
  };

  // One device read.
  struct Transfer {
    Location location = 0;
    uint32_t buffer_index = 0;
    uint32_t count = 0;
  };

  struct Request {
    Request(BlockReader& owner, EventLoop& loop) : reader(owner), timer(loop) {}

    BlockReader& reader;
    std::list<Request>::iterator position;
    Start start;
    // Of the latest device read.
    Time transfer_time;
    SegmentId segment;
    Status status;
    bool verifies_data = true;
    std::vector<Slot> slots;
    BlockBuffer buffer;
    uint64_t pending_lookup_count = 0;
    uint64_t pending_read_count = 0;
    // Read one at a time, because the kernel merges adjacent reads, which then fail together.
    std::vector<Transfer> separate_transfers;
    Timer timer;  // Completes a request that needs no device read.
    // Either the first is set, or the other two.
    BlockStore::ReadCallback on_data;
    BlockStore::RecordsCallback on_records;
    std::vector<IndexRecord> records;
  };

  Request& CreateRequest(SegmentId segment);
  // Starts the request after its last lookup in the index.
  void FinishLookup(Request& request, const Status& status);
  void StartRequest(Request& request);
  // Returns the number of buffer blocks.
  static uint32_t AssignBufferIndexes(std::span<Slot> slots);
  void StartTransfer(Request& request, Transfer transfer);
  // Adds each slot of `transfer` to `separate_transfers`.
  static void SplitTransfer(Request& request, Transfer transfer);
  // Returns false if `request` has no read in progress, and needs no further one.
  bool ContinueReading(Request& request);
  void SubmitTransfer(Request& request, Transfer transfer);
  void FinishTransfer(Request& request, uint32_t buffer_index, uint32_t count,
                      const Status& status);
  void HandleReadError(Request& request, Slot& first, uint32_t count);
  // Sets `slot.is_device_failing`, as one more pending read of `request`.
  void ProbeDevice(Request& request, Slot& slot);
  void FinishRead(Request& request);
  static Slot& FindSlot(Request& request, uint32_t buffer_index);
  void FinishRequest(Request& request);
  // Returns whether the slot is intact, and passes damaged data to `on_damage_`.
  bool VerifySlot(const Request& request, size_t slot_index);
  Status VerifySlots(const Request& request);
  RecordSet TakeRecords(Request& request);

  EventLoop& loop_;
  Device& device_;
  const LogWriter& log_;
  SlowReadErrors slow_errors_;
  // Of the last device read that has failed.
  Time last_error_time_ = Time::min();
  Location last_error_location_ = 0;
  BlockStore::DamageHandler on_damage_;
  std::list<Request> requests_;  // Oldest first.
  std::list<Request> spare_requests_;
  uint64_t spare_block_count_ = 0;
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace petal::blockstore
