#pragma once

#include <list>

#include "blockstore/block_index.h"
#include "blockstore/block_store.h"
#include "blockstore/log_writer.h"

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

  // See the BlockStore methods of the same names. `index` is used during the call only.
  void Read(SegmentId segment, const BlockIndex& index, Layer layer, BlockRange blocks,
            BlockStore::ReadCallback on_done);
  void ReadRecords(SegmentId segment, const BlockIndex& index, std::span<const BlockRange> ranges,
                   BlockStore::RecordsCallback on_done);

 private:
  // One block of a request's buffer.
  struct Slot {
    uint64_t block = 0;
    IndexEntry entry;
    bool has_read_error = false;
  };

  struct Request {
    Request(BlockReader& owner, EventLoop& loop) : reader(owner), timer(loop) {}

    BlockReader& reader;
    std::list<Request>::iterator position;
    Start start;
    SegmentId segment;
    Status status;
    std::vector<Slot> slots;
    BlockBuffer buffer;
    uint64_t pending_read_count = 0;
    Timer timer;  // Completes a request that needs no device read.
    // Either the first is set, or the other two.
    BlockStore::ReadCallback on_data;
    BlockStore::RecordsCallback on_records;
    std::vector<BlockRecord> records;
  };

  Request& CreateRequest(SegmentId segment);
  void StartRequest(Request& request);
  void ReadSlots(Request& request, uint32_t first_index, uint32_t count);
  void FinishSlots(Request& request, uint32_t first_index, uint32_t count, const Status& status);
  void FinishRequest(Request& request);
  static bool IsIntact(const Request& request, size_t slot_index);
  static Status VerifySlots(const Request& request);
  static RecordSet TakeRecords(Request& request);

  EventLoop& loop_;
  Device& device_;
  const LogWriter& log_;
  std::list<Request> requests_;  // Oldest first.
  std::list<Request> spare_requests_;
  uint64_t spare_block_count_ = 0;
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace petal::blockstore
