#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/requests/request.h"
#include "client/requests/space_requester.h"
#include "client/segment.h"
#include "protocol/geometry.h"
#include "runtime/task.h"

namespace petal {

// A check predicts neither whether tombstones fit, nor an overwrite on an overfull store. Returns
// whether replicas have refused `request` so often that each further check is delayed.
bool IsRepeatedlyRefused(const Request& request);

// Adds `claim` to `request`, and to the totals of its store.
void ChargeClaim(const SpaceClaim& claim, Request& request);

// Claims space for one disk's writes before they are sent, on every store of their write sets. It
// refuses a write whose new blocks exceed what one of those stores accepts. A write that only
// replaces blocks claims nothing there, and waits for no other.
//
// Claims beyond a store's allowance are reserved there before the write is admitted. Of two
// gateways that race for the same space, at least one therefore sees the other's claim.
class SpaceChecker {
 public:
  // `on_checked` gets each checked write with its status set. If that is OK, it has its claims.
  SpaceChecker(ClientContext& context, std::deque<Segment>& segments,
               std::function<void(Request&)> on_checked);

  // Returns false, and claims nothing, if a store has so little space that a check is needed.
  bool TryClaim(Request& request);
  void StartCheck(Request& request);
  // Returns the writes whose checks it cancelled.
  std::vector<Request*> CancelAll();

  void ReleaseClaims(Request& request) { LimitClaims(request, {}); }
  // Gives back the claims of `request` that `blocks` cannot need.
  void LimitClaims(Request& request, BlockRange blocks);
  // Replaces the claims of `request` with all of `blocks`, which it is about to free and write
  // again.
  void ReserveBlocks(Request& request, BlockRange blocks);
  // Call it about once a second, because a store forgets a reservation that is not repeated.
  void RepeatReservations();
  // Tells the stores of ended reservations at once. Call it before the gateway stops being the
  // owner.
  void FlushReservations();

 private:
  // Blocks of one segment in which a request stores data or whiteouts.
  struct Part {
    Segment* segment = nullptr;
    BlockRange blocks;
    // It needs at most this much new space.
    uint64_t new_block_count = 0;
    // 0 for data.
    uint64_t whiteout_count = 0;
  };

  template <typename Function>
  void ForEachPart(const Request& request, Function function);
  SpaceClaims BuildClaims(BlockRange blocks);
  // Keeps the claims, and returns true, if they fit beside the reservations of other gateways.
  Task<bool> TryReserve(Request& request, const std::vector<Part>& parts, SpaceClaims claims);
  // Tells the stores of the reservations that have shrunk.
  void SendReleases();
  // Returns whether a block that `request` stores would get one copy for lack of space.
  bool LacksSpareSpace(const Request& request);
  Task<> RunCheck(Request& request);
  // As ClaimGrantedSpace, but asks the leader for the space that is missing.
  Task<Status> ClaimSpace(Request& request);
  // If a store accepts too little, it sets `missing_claims` to all claims of `request`.
  Task<Status> ClaimGrantedSpace(Request& request, SpaceClaims& missing_claims);
  // Returns false if a segment of `request` still lacks the space for a spare.
  Task<bool> WaitForSpare(const Request& request, Time deadline);
  // Sets new_block_count to its exact value.
  Task<Status> CountNewBlocks(const Request& request, Part& part);

  ClientContext& context_;
  std::deque<Segment>& segments_;
  const Geometry geometry_;
  std::function<void(Request&)> on_checked_;
  // The writes for which RunCheck runs in tasks_.
  std::vector<Request*> requests_;
  Timer release_timer_;
  Time spare_refusal_expiry_time_;
  SpaceRequester requester_{context_};
  TaskScope tasks_;
};

}  // namespace petal
