#pragma once

#include <string>

#include "paxos/leader.h"
#include "paxos/learner.h"
#include "paxos/snapshot_transfer.h"

namespace petal::paxos {

// Fetches chosen entries, or a snapshot, from any peer that is ahead, one request at a time; and
// serves such requests. A member joins a group by fetching its snapshot.
class CatchUp {
 public:
  CatchUp(Context& context, Learner& learner, Leader& leader);

  // Starts fetching from the sender of `header`, if it is ahead and no request is outstanding.
  void ObservePeer(const Header& header);
  // Ignores the replies to all requests so far.
  void CancelRequests();

  void HandleFetch(const Header& header, const Fetch& fetch);
  void HandleFetchReply(const FetchReply& reply);
  void HandleTick();

 private:
  void SendFetch();
  void LearnEntries(const EntryList& entries);
  void LearnChunk(const SnapshotChunk& chunk);

  Context& context_;
  Learner& learner_;
  Leader& leader_;
  SnapshotSender sender_;
  SnapshotReceiver receiver_;
  uint64_t nonce_;
  bool is_snapshot_needed_ = false;
  // Empty if no request is outstanding.
  std::string source_;
  // A source that timed out is passed over briefly, in favour of any other.
  std::string failed_source_;
  // Since the first transmission of the latest request.
  uint64_t idle_ticks_ = 0;
};

}  // namespace petal::paxos
