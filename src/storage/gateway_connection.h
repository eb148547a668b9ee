#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "protocol/channel.h"
#include "protocol/io_messages.h"
#include "storage/scheduling/read_queue.h"
#include "storage/store_set.h"

namespace petal {

// Serves the data requests of one gateway connection. It stops reading while the writes in
// progress and the unsent replies hold too much memory. Reads wait in a ReadQueue instead.
class GatewayConnection : public std::enable_shared_from_this<GatewayConnection> {
 public:
  // The returned handlers own the connection object.
  static Channel::Handlers CreateHandlers(StoreSet& stores, Channel& channel);

  GatewayConnection(StoreSet& stores, Channel& channel)
      : stores_(stores), channel_(channel.weak_from_this()) {}

 private:
  // A request that waits for a device.
  struct Operation {
    std::shared_ptr<GatewayConnection> connection;
    LocalStore* store;
    IoTag tag;
    uint16_t flags;
    uint32_t byte_count;
    Time arrival_time;
    FairScheduler::Ticket ticket;
    // For a read with IoRequest::kCloneFlag.
    std::optional<uint64_t> record_mask;
  };

  Status HandleFrame(Channel& channel, FrameType type, ByteSpan body);
  void HandleRequest(Channel& channel, const IoRequest& request, ByteSpan data);
  // Dispatches the reads that `read_queue_` releases, and refuses those of offline stores.
  void DispatchQueuedReads(Channel& channel);
  // Returns a callback that dispatches a copy of the request.
  Callback DeferRequest(LocalStore& store, const IoRequest& request, ByteSpan data,
                        Time arrival_time);
  // Returns false, and does nothing, if the request can be executed now.
  bool DeferUntilIndexIsResident(LocalStore& store, const IoRequest& request, ByteSpan data,
                                 Time arrival_time);
  // Passes a write through the PatchQueue of `replica`.
  void WaitForBaseBlocks(Replica& replica, const IoRequest& request, ByteSpan data,
                         Time arrival_time);
  // Dispatches a deferred request if `result` is kOk, and otherwise replies with `result`.
  void ResumeRequest(LocalStore& store, const IoRequest& request, ByteSpan data, Time arrival_time,
                     IoResult result);
  void DispatchRequest(Channel& channel, LocalStore* store, const IoRequest& request, ByteSpan data,
                       Time arrival_time, bool was_queued);
  void HandleClose();
  // Returns the payload of the reply to a kRenewLease.
  std::string ReserveSpace(LocalStore& store, ByteSpan data) const;
  void Read(Replica& replica, const IoRequest& request, uint16_t flags, Time arrival_time);
  Operation BeginOperation(LocalStore& store, const IoRequest& request, uint16_t flags,
                           Time arrival_time);
  void FinishOperation(const Operation& operation, IoResult result, ByteSpan payload);
  void AddPendingBytes(const LocalStore& store, const IoTag& tag, size_t byte_count);
  void RemovePendingBytes(const LocalStore& store, const IoTag& tag, size_t byte_count);
  void UpdateFlowControl(Channel& channel);
  void UpdateReadingPause(Channel& channel);
  // Sends keepalives while reading is paused, because the gateway's pings then get no answer.
  void ScheduleKeepalive();

  StoreSet& stores_;
  std::weak_ptr<Channel> channel_;
  size_t pending_bytes_ = 0;
  absl::flat_hash_map<const LocalStore*, size_t> store_pending_bytes_;
  // Its active bytes are a part of `pending_bytes_`.
  ReadQueue read_queue_;
  Timer read_timer_{stores_.GetNode().loop};
  Timer keepalive_timer_{stores_.GetNode().loop};
};

}  // namespace petal
