#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "paxos/storage.h"

namespace petal {

// Checks Paxos agreement: no two members ever record different chosen values for one slot.
class AgreementChecker {
 public:
  // Returns a storage that forwards to `storage` and checks every commit. It must be destroyed
  // before this object.
  std::unique_ptr<paxos::Storage> Observe(std::unique_ptr<paxos::Storage> storage);

  // For a test that rolls back every member, after which slots are chosen again.
  void ForgetChosenValues() { chosen_values_.clear(); }

  const Status& GetViolation() const { return violation_; }

 private:
  class ObservedStorage;

  std::map<uint64_t, std::string> chosen_values_;  // By slot.
  Status violation_;
};

}  // namespace petal
