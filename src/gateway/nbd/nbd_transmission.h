#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/disk.h"
#include "gateway/nbd/nbd_connection_usage.h"
#include "runtime/network.h"

namespace petal {

namespace pb {
class SavedNbdTransmission;
}  // namespace pb

// The transmission phase of one connection. It submits requests to the disk in the order received,
// and pauses its stream while a limit is reached. Apart from large writes, it waits only for memory
// that it holds itself, and for operations that its own disk executes.
//
// It may be destroyed only while IsIdle(), or once the disk's callbacks have been dropped.
class NbdTransmission {
 public:
  // `on_finished` must call Abandon(). It runs when the connection is to be closed, and again when
  // an abandoned transmission becomes idle.
  NbdTransmission(Stream& stream, std::shared_ptr<Disk> disk, nbd::Features features,
                  NbdResources& resources, NbdDiskUsage& disk_usage,
                  ConnectionFence::Proxies proxies, Callback on_finished);
  NbdTransmission(const NbdTransmission&) = delete;
  NbdTransmission& operator=(const NbdTransmission&) = delete;

  // Returns how many bytes it consumed.
  size_t Consume(ByteSpan data);

  // To be called when the stream's output queue has become empty.
  void Resume();

  // Stops using the stream and the disk, and discards the requests that are not yet submitted.
  void Abandon();

  // Drops the reference that keeps the disk alive. Requires Abandon().
  void ReleaseDisk() { disk_.reset(); }

  bool IsIdle() const { return usage_.GetOperationCount() == 0; }

  // The client has sent NBD_CMD_DISC.
  bool IsDisconnecting() const { return is_disconnecting_; }
  bool MayBeClosing() const { return fence_.MayBeClosing(); }

  // See Gateway::SaveState. Defined in saved_connection.cc. Saving inserts a partly received write
  // before `input`, the stream's unconsumed bytes.
  void SaveState(pb::SavedNbdTransmission& saved, std::string& input);
  void RestoreState(const pb::SavedNbdTransmission& saved);
  void ResumeRestoredRequests();

 private:
  enum class Step { kProgress, kRefused, kNeedsInput, kBlocked, kFatal };

  // Each of these advances `input` past the bytes that it consumes.
  Step ReadHeader(ByteSpan& input);
  Step AdvanceCurrentRequest(ByteSpan& input);
  Step ReceivePayload(ByteSpan& input);
  Step SubmitNextOperation();
  // Returns kProgress once the current request may be submitted, and kRefused if it has failed.
  Step PassFence();

  // Returns null if a limit is reached.
  NbdOperation* CreateOperation(uint32_t length);
  NbdOperation& AddOperation(NbdRequest& request, uint64_t offset, uint32_t length,
                             size_t charged_bytes);
  void RestoreOperation(NbdRequest& request, uint64_t offset, uint32_t length,
                        DiskRequestId disk_request);
  // The memory of an operation of `length` bytes.
  size_t GetChargedBytes(const nbd::RequestHeader& header, uint32_t length) const;
  bool IsLargeWrite(const nbd::RequestHeader& header) const;
  void SubmitOperation(NbdOperation& operation);
  void BeginExecution(NbdOperation& operation);
  void EndExecution(NbdOperation& operation);
  // Stops counting the submitted operations against other connections; they wait for the client.
  void ReleaseExecutionShare();
  StatusCallback BindCompletion(NbdOperation& operation);
  Disk::ExtentsCallback BindBlockStatus(NbdOperation& operation);
  // For a connection with a dirty bitmap. `allocation` is empty without base:allocation.
  void QueryChanges(NbdOperation& operation, std::vector<DiskExtent> allocation);
  void OnOperationDone(NbdOperation& operation, const Status& status);
  void WriteReadData(NbdOperation& operation);
  // Returns false if the reply cannot be completed.
  bool WriteOrderedReadData();
  void ReleaseOperation(NbdOperation& operation);
  void FinishIfComplete(NbdRequest& request);

  // True for a read of several operations whose data must be contiguous in the stream.
  bool IsOrderedRead(const nbd::RequestHeader& header) const;
  bool HasCapacity(size_t bytes);
  // Returns false, and joins the disk's waiters, unless an operation of `bytes` may execute now.
  bool TakeExecutionTurn(size_t bytes);
  void ResumeWaiters();
  void UpdateUsage();

  Stream* stream_;  // Null once abandoned.
  std::shared_ptr<Disk> disk_;
  nbd::Features features_;
  NbdResources& resources_;
  NbdConnectionUsage usage_;
  Callback on_finished_;
  Timer suspension_timer_{resources_.loop};
  ReplyStream replies_;
  WriteHold write_hold_;
  ConnectionFence fence_;
  ClientMemory::Account memory_account_;
  uint64_t received_payload_bytes_ = 0;
  // Since the stream's queue was last empty.
  uint32_t largest_reply_bytes_ = 0;

  // The request that must be fully submitted before the next header is read.
  NbdRequest* current_request_ = nullptr;
  // The current operation, while its payload arrives or it waits for `fence_`.
  NbdOperation* receiving_operation_ = nullptr;
  // The completed operations of an ordered read that wait for an earlier one, by offset.
  std::map<uint64_t, NbdOperation*> reordered_operations_;
  // The restored operations that ResumeRestoredRequests submits again.
  std::vector<NbdOperation*> repeated_operations_;
  bool is_blocked_ = false;
  bool is_waiter_ = false;
  bool has_execution_turn_ = false;
  bool is_disconnecting_ = false;
};

}  // namespace petal
