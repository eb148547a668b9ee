#pragma once

#include <functional>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/disk.h"
#include "simulation/checker/attachment_model.h"
#include "simulation/checker/linearizability.h"
#include "simulation/environment/simulation.h"

namespace petal {

enum class RequestKind { kRead, kWrite, kWriteZeroes, kGetExtents, kWriteAllocatedZeroes };

struct DiskRequest {
  RequestKind kind = RequestKind::kRead;
  uint64_t offset = 0;
  uint64_t length = kBlockSize;

  bool IsMutation() const { return kind != RequestKind::kRead && kind != RequestKind::kGetExtents; }

  friend bool operator==(const DiskRequest&, const DiskRequest&) = default;
};

// Records what clients send and receive, and checks the record against the safety promises:
// linearizability of each block, snapshot and clone contents, fencing and the documented error
// codes. Writes must carry FillWritePattern of their RequestId, and names must not be reused.
class History {
 public:
  using SessionId = uint32_t;

  explicit History(const Simulation& simulation) : simulation_(simulation) {}

  // Permits an error that only some faults justify: DataLoss, or one of the two for lack of space.
  void AllowError(StatusCode code) { allowed_errors_.insert(code); }
  void ForbidError(StatusCode code) { allowed_errors_.erase(code); }
  // Permits ResourceExhausted, and the abort of a shared disk's write, if the writes in flight
  // reach the result of `measure_headroom` at the start or the end of that request.
  void AllowLackOfSpace(std::function<uint64_t()> measure_headroom) {
    measure_headroom_ = std::move(measure_headroom);
  }

  // A session is one Disk object. `export_name` is "DISK" or "DISK@SNAPSHOT".
  SessionId OpenSession(const std::string& gateway, const std::string& export_name);

  RequestId BeginRequest(SessionId session_id, const DiskRequest& request);
  // `read_data` is the result of a successful read.
  void EndRequest(RequestId id, const Status& status, ByteSpan read_data = {});
  void EndExtentsRequest(RequestId id, const StatusOr<std::vector<DiskExtent>>& extents);
  // The request's gateway has crashed.
  void AbandonRequest(RequestId id) { requests_[id].end = TakeTimestamp(); }

  void BeginAdminRequest(const pb::AdminRequest& request);
  void EndAdminRequest(const pb::AdminRequest& request, const Status& status);

  // The detached `disk` now has the content of "DISK@SNAPSHOT". From here on it is checked as a
  // clone of that snapshot, under a new original name.
  void RecordRestore(const std::string& disk, const std::string& snapshot);

  // Returns a violation, with the requests that show it. Takes time linear in the history.
  Status Check() const;

  std::string DescribeRequest(RequestId id) const;
  uint64_t GetRequestCount() const { return requests_.size() - 1; }

 private:
  struct Timestamp {
    uint64_t tick = std::numeric_limits<uint64_t>::max();  // The default is the future.
    Duration time{};
    // How often any gateway has let a request pass one with a stuck segment.
    uint64_t overtake_count = std::numeric_limits<uint64_t>::max();
    // How often a former owner has found that a replica lacks its write, or has missed its outcome.
    uint64_t unresolved_write_count = 0;
    // How often every current replica has refused a read of any gateway.
    uint64_t refused_read_count = 0;
    // How often a read has stopped waiting for a segment of its parent, which no write touches.
    uint64_t unlinked_read_count = 0;
    // See AllowLackOfSpace.
    uint64_t headroom_bytes = 0;
  };

  struct Session {
    std::string gateway;
    std::string export_name;
    bool may_be_revoked = false;
  };

  struct Request {
    SessionId session_id = 0;
    DiskRequest parameters;
    Timestamp begin;
    Timestamp end;
    std::optional<StatusCode> result;  // Empty if pending or abandoned.
    bool is_fenced = false;
    bool is_exclusive = false;                                   // For as long as it was pending.
    std::vector<std::pair<uint64_t, Observation>> observations;  // With their block indexes.
  };

  // Those of a group have the same timestamps.
  struct Snapshot {
    std::string disk;
    Timestamp begin;
    Timestamp end;
  };

  using BlockKey = std::pair<std::string, uint64_t>;  // Export name and block index.
  using OperationMap = std::map<BlockKey, std::vector<BlockOperation>>;

  Timestamp TakeTimestamp();
  // The History knows each disk by the name with which it was created.
  std::string GetOriginalName(const std::string& export_name) const;
  void Observe(RequestId id, uint64_t offset, ByteSpan data);
  bool FollowsAbortedWrite(const Request& read) const;
  bool MayLackSpace(const Request& write) const;
  // Returns whether one of the documented causes applies to a write of a shared disk.
  bool HasAbortCause(const Request& write) const;
  bool IsErrorAllowed(const Request& request, StatusCode code);
  void ReportViolation(const std::string& problem, RequestId id);

  // In history_check.cc.
  OperationMap ListBlockOperations() const;
  // Returns whether a flatten of `export_name`'s disk or of an ancestor began before `tick`.
  bool MayLoseAncestor(const std::string& export_name, uint64_t tick) const;
  void AddParentReads(OperationMap& operations) const;
  void AlignGroupCuts(OperationMap& operations) const;
  Status AddSnapshotReads(const std::string& name, OperationMap& operations,
                          std::map<BlockKey, BlockContents>& snapshot_contents) const;
  std::string DescribeViolation(const BlockKey& key, std::span<const BlockOperation> operations,
                                const BlockOperation& violation) const;

  const Simulation& simulation_;
  uint64_t tick_ = 0;
  std::vector<Session> sessions_;
  std::vector<Request> requests_{1};  // By RequestId, which starts at 1.
  std::map<std::string, AttachmentModel> attachments_;
  std::map<std::string, Snapshot> snapshots_;
  // Each clone with its parent snapshot, in the order of creation. A flatten changes no content.
  std::vector<std::pair<std::string, std::string>> clones_;
  // For each disk, when its first flatten was requested.
  std::map<std::string, uint64_t> flatten_ticks_;
  std::map<std::string, std::string> original_names_;
  // For the original name of a restored disk, the one before.
  std::map<std::string, std::string> names_before_restore_;
  std::set<StatusCode> allowed_errors_;
  std::function<uint64_t()> measure_headroom_;
  Status first_violation_;
};

}  // namespace petal
