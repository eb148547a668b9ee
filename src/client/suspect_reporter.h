#pragma once

#include <string>

#include "protocol/leader_link.h"

namespace petal {

// Tells the leader which storage servers a gateway suspects, at a bounded rate.
class SuspectReporter {
 public:
  SuspectReporter(Node& node, LeaderLink& leader) : node_(node), leader_(leader) {}

  // A report may be dropped, so the caller repeats it for as long as it applies.
  void Report(const std::string& address, bool is_persistent);

 private:
  Node& node_;
  LeaderLink& leader_;
  // The suspects reported in the period that ends then.
  int report_count_ = 0;
  Time report_period_end_;
};

}  // namespace petal
