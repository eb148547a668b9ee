#include "paxos/vote_history.h"

#include <algorithm>

namespace petal::paxos {
namespace {

bool IsPeerId(const Context& context, uint64_t member_id) {
  return member_id != context.GetMemberId() &&
         std::ranges::count(context.configuration.voters(), member_id, &Voter::member_id) != 0;
}

void RecordHistory(Context& context, const VoteHistory& history) {
  if (history.boot_count() == 0 || !IsPeerId(context, history.member_id())) return;
  const VoteHistory* recorded = FindRecordedHistory(context, history.member_id());
  if (recorded != nullptr &&
      (IncludesHistory(*recorded, history) || !IncludesHistory(history, *recorded))) {
    return;
  }
  auto& records = *context.store.EditState().mutable_recorded_histories();
  const auto is_obsolete = [&](const VoteHistory& record) {
    return record.member_id() == history.member_id() || !IsPeerId(context, record.member_id());
  };
  records.erase(std::remove_if(records.begin(), records.end(), is_obsolete), records.end());
  *records.Add() = history;
}

}  // namespace

bool IncludesHistory(const VoteHistory& history, const VoteHistory& earlier) {
  if (earlier.boot_count() < history.boot_count()) {
    return earlier.vote_count() <= history.initial_vote_count();
  }
  return earlier.boot_nonce() == history.boot_nonce() &&
         earlier.vote_count() <= history.vote_count();
}

const VoteHistory* FindRecordedHistory(const Context& context, uint64_t member_id) {
  const auto& records = context.store.GetState().recorded_histories();
  const auto found = std::ranges::find(records, member_id, &VoteHistory::member_id);
  return found == records.end() ? nullptr : &*found;
}

void RecordHistories(Context& context, const Header& header) {
  RecordHistory(context, header.history());
  for (const VoteHistory& history : header.recorded_histories()) RecordHistory(context, history);
}

bool IsFromCurrentBoot(const Context& context, const Header& header) {
  const VoteHistory* recorded = FindRecordedHistory(context, header.member_id());
  return context.IsListed(header.address(), header.member_id()) && recorded != nullptr &&
         recorded->boot_nonce() == header.history().boot_nonce();
}

bool ProvesOldImage(const Context& context, const Header& header) {
  const VoteHistory& own = context.store.GetState().history();
  return std::ranges::any_of(header.recorded_histories(), [&](const VoteHistory& record) {
    return record.member_id() == own.member_id() && !IncludesHistory(own, record);
  });
}

}  // namespace petal::paxos
