#include "protocol/routing/route_race.h"

#include <utility>

namespace petal {

Task<> RouteRace::RunAttempt(Task<RouteResult> attempt) {
  ++pending_count_;
  RouteResult result = co_await attempt;
  --pending_count_;
  if (!winner_ || !winner_->channel->IsOpen()) winner_ = std::move(result);
  if (wake_ && (winner_ || pending_count_ == 0)) wake_(true);
}

Task<RouteResult> RouteRace::WaitForWinner(Duration timeout) {
  if (!winner_ && pending_count_ != 0) {
    Future<bool> woken(loop_);
    woken.SetAfter(timeout, false);
    wake_ = woken.GetSetter();
    co_await woken;
  }
  if (winner_ && !winner_->channel->IsOpen()) winner_.reset();
  co_return std::exchange(winner_, std::nullopt);
}

}  // namespace petal
