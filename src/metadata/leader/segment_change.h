#pragma once

#include <string>

#include "base/status.h"
#include "metadata/rules/segment_facts.h"

namespace petal {

// One segment's part of a Paxos command. It is the only way to propose a config, and any thread may
// build one.
class SegmentChange {
 public:
  // Makes `config` the successor of facts.segment, or opens a proposal if `config` is null.
  SegmentChange(SegmentId id, const SegmentFacts& facts, const SegmentConfig* config);

  SegmentId GetId() const { return id_; }
  // A serialized pb::Command, or the error of ValidateConfigTransition.
  const StatusOr<std::string>& GetBytes() const { return bytes_; }

 private:
  SegmentId id_;
  StatusOr<std::string> bytes_;
};

}  // namespace petal
