#pragma once

#include <span>
#include <vector>

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"

namespace petal {

// The terms to which the latest epochs of one history of the global state belong. Two histories
// exist after metadata servers have continued from old images.
class TermHistory {
 public:
  explicit TermHistory(const GlobalState& state);
  // Up to the last update of `store`. A store of an earlier release has recorded only the term of
  // that update, so the preceding terms come from `state` if it has that term.
  TermHistory(const SurveyedStore& store, const GlobalState& state);

  // Returns whether neither history can be a prefix of the other.
  bool ContradictsHistory(const TermHistory& other) const;
  // Returns the highest epoch that is known to be on both histories; 0 if there is none.
  Epoch GetCommonEpoch(const TermHistory& other) const;

 private:
  struct Term {
    uint64_t id = 0;
    Epoch first_epoch = 0;
    Epoch last_epoch = 0;
    bool has_ended = false;
  };

  // Appends the terms of `starts` up to that of `end`. Returns false if `starts` lacks that term.
  template <typename Stamps>
  bool LoadTerms(const Stamps& starts, const pb::EpochStamp& end);

  // Returns the few terms that decide how this history relates to `other`.
  std::span<const Term> GetComparedTerms(const TermHistory& other) const;

  // Ascending, and not always consecutive.
  std::vector<Term> terms_;
};

}  // namespace petal
