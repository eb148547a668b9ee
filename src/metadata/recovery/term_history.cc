#include "metadata/recovery/term_history.h"

#include <algorithm>

namespace petal {
namespace {

// Bounds the cost of comparing every pair of a disk's stores.
constexpr ptrdiff_t kMaxComparedTermCount = 16;

}  // namespace

template <typename Stamps>
bool TermHistory::LoadTerms(const Stamps& starts, const pb::EpochStamp& end) {
  for (const pb::EpochStamp& start : starts) {
    if (!terms_.empty()) {
      terms_.back().last_epoch = start.epoch() - 1;
      terms_.back().has_ended = true;
    }
    terms_.push_back({start.term_id(), start.epoch(), end.epoch()});
    if (start.term_id() == end.term_id()) return true;
  }
  terms_.clear();
  return false;
}

TermHistory::TermHistory(const GlobalState& state) {
  if (state.terms.empty()) return;
  pb::EpochStamp end = state.terms.back();
  end.set_epoch(state.epoch);
  LoadTerms(state.terms, end);
}

TermHistory::TermHistory(const SurveyedStore& store, const GlobalState& state) {
  const pb::EpochStamp& end = store.description.last_update();
  // A recovered state has no term before its first command.
  if (end.term_id() == 0) return;
  if (!LoadTerms(store.hints.terms(), end) && !LoadTerms(state.terms, end)) {
    terms_.push_back({end.term_id(), end.epoch(), end.epoch()});
  }
  std::vector<Term> earlier_terms;
  for (const pb::EndedTerm& term : store.inventory.earlier_terms()) {
    // A recovery has merged the histories before it.
    if (term.last_epoch() >= terms_.front().first_epoch || term.id() == terms_.front().id ||
        IsBeforeRecovery(term.last_epoch(), end.epoch())) {
      continue;
    }
    earlier_terms.push_back({term.id(), term.first_epoch(), term.last_epoch(), /*has_ended=*/true});
  }
  terms_.insert(terms_.begin(), earlier_terms.begin(), earlier_terms.end());
}

std::span<const TermHistory::Term> TermHistory::GetComparedTerms(const TermHistory& other) const {
  if (other.terms_.empty()) return {};
  const ptrdiff_t count = std::min(kMaxComparedTermCount, std::ssize(terms_));
  const auto end = std::ranges::upper_bound(terms_.begin() + count, terms_.end(),
                                            other.terms_.back().last_epoch, {}, &Term::first_epoch);
  return {end - count, end};
}

bool TermHistory::ContradictsHistory(const TermHistory& other) const {
  const auto ends_earlier = [](const Term& term, const Term& copy) {
    return term.has_ended && term.last_epoch < copy.last_epoch;
  };
  const std::span<const Term> other_terms = other.GetComparedTerms(*this);
  for (const Term& left : GetComparedTerms(other)) {
    for (const Term& right : other_terms) {
      const bool overlaps =
          left.first_epoch <= right.last_epoch && right.first_epoch <= left.last_epoch;
      if (left.id == right.id ? ends_earlier(left, right) || ends_earlier(right, left) : overlaps) {
        return true;
      }
    }
  }
  return false;
}

Epoch TermHistory::GetCommonEpoch(const TermHistory& other) const {
  Epoch epoch = 0;
  const std::span<const Term> other_terms = other.GetComparedTerms(*this);
  for (const Term& left : GetComparedTerms(other)) {
    for (const Term& right : other_terms) {
      if (left.id == right.id) epoch = std::min(left.last_epoch, right.last_epoch);
    }
  }
  return epoch;
}

}  // namespace petal
