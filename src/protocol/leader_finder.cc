#include "protocol/leader_finder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kMinTimeout = 100ms;
constexpr Duration kMaxTimeout = 2s;
constexpr size_t kMaxAddressCount = 16;

}  // namespace

// One round of questions. It ends with the first claim of leadership or the last answer.
struct LeaderFinder::Search {
  explicit Search(EventLoop& loop) : done(loop) {}
  // Pending calls fail while the other members still exist.
  ~Search() { channels.clear(); }

  Future<bool> done;
  std::vector<std::shared_ptr<Channel>> channels;
  size_t pending_count = 0;
  size_t answer_count = 0;
  size_t timeout_count = 0;
  std::shared_ptr<Channel> leader;
  std::string leader_address;
  // A follower, and the leader that it names.
  std::string follower_address;
  std::string hinted_address;
  Status refusal;
};

void LeaderFinder::AddAddress(const std::string& address) {
  const bool is_known = std::count(addresses_.begin(), addresses_.end(), address) != 0;
  if (!is_known && addresses_.size() < kMaxAddressCount) addresses_.push_back(address);
}

void LeaderFinder::AskServer(Search& search, const std::string& address,
                             const std::string& relay_address) {
  pb::Request request;
  request.mutable_find_leader();
  const size_t index = search.channels.size();
  Channel* channel =
      search.channels
          .emplace_back(Channel::Connect(node_, pb::ROLE_METADATA, address, relay_address))
          .get();
  ++search.pending_count;
  channel->Call(request, timeout_, [&search, channel, index, address](const CallResult& result) {
    if (result.ok()) {
      ++search.answer_count;
      const pb::LeaderHint& hint = result->leader_hint();
      if (hint.is_leader() && !search.leader) {
        search.leader = search.channels[index];
        search.leader_address = address;
      } else if (!hint.leader_address().empty()) {
        search.follower_address = address;
        search.hinted_address = hint.leader_address();
      }
    } else if (absl::IsDeadlineExceeded(result.status())) {
      ++search.timeout_count;
    } else if (absl::IsUnauthenticated(channel->GetCloseReason())) {
      search.refusal = absl::UnauthenticatedError(fmt::format(
          "cannot use metadata server {}: {}", address, GetMessage(channel->GetCloseReason())));
    }
    if (--search.pending_count == 0 || search.leader) search.done.GetSetter()(true);
  });
}

Task<StatusOr<std::shared_ptr<Channel>>> LeaderFinder::Connect() {
  Search search(node_.loop);
  for (const std::string& address : addresses_) AskServer(search, address, "");
  co_await search.done;
  if (!search.leader && !search.hinted_address.empty()) {
    AddAddress(search.hinted_address);
    Search relayed(node_.loop);
    AskServer(relayed, search.hinted_address, "");
    AskServer(relayed, search.hinted_address, search.follower_address);
    co_await relayed.done;
    if (relayed.leader) MarkCovered("leader_finder.second_round");
    search.leader = relayed.leader;
    search.leader_address = relayed.leader_address;
  }
  if (search.leader) {
    timeout_ = std::max(kMinTimeout, timeout_ / 2);
    leader_address_ = search.leader_address;
    co_return search.leader;
  }
  if (search.timeout_count != 0) timeout_ = std::min(kMaxTimeout, timeout_ * 5 / 4);
  if (search.answer_count == 0 && !search.refusal.ok()) co_return search.refusal;
  co_return absl::UnavailableError(fmt::format(
      "no quorum: {} of {} metadata servers answer and none leads; start a majority of them ({})",
      search.answer_count, addresses_.size(), fmt::join(addresses_, ", ")));
}

}  // namespace petal
