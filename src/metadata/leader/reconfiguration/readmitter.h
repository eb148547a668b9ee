#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "metadata/leader/reconfiguration/leader_parts.h"
#include "metadata/leader/reconfiguration/rule_runner.h"
#include "metadata/rules/seal_rules.h"

namespace petal {

// Seals a batch of segments that meet IsReadmissible, with one call to each server and owner.
class Readmitter {
 public:
  Readmitter(const LeaderParts& parts, const RuleRunner& rules) : parts_(parts), rules_(rules) {}

  // The proposals of `ids` must be committed. Returns the changes that readmit segments, in the
  // order of `ids`. The other segments stay sealed, and need the Sealer.
  Task<std::vector<SegmentChange>> SealSegments(std::vector<SegmentId> ids);

 private:
  struct Readmission {
    SegmentId id;
    // Unset if the segment is no longer readmissible.
    std::optional<SegmentFacts> facts;
    // In the order of the config's replicas.
    absl::InlinedVector<std::optional<ReplicaReport>, kMaxCopyCount> reports;
    // As `reports`, and then the owner's. Null for a node without a session.
    absl::InlinedVector<Channel*, kMaxCopyCount + 1> channels;
    std::optional<Version> owner_watermark;
    std::optional<SegmentChange> change;
  };
  struct Seal {
    Readmission* segment;
    // In Readmission::channels.
    size_t index;
  };
  struct NodeCall {
    std::shared_ptr<Channel> channel;
    bool is_owner = false;
    std::vector<Seal> seals;
    // The node needs the views up to this epoch first.
    Epoch view_epoch = 0;
    // Serialized. The response is empty if the call has failed.
    std::string request;
    std::string response;
  };

  void PrepareSegment(Readmission& segment) const;
  static std::vector<NodeCall> GroupSealsByNode(std::vector<Readmission>& segments);
  static void EncodeRequest(NodeCall& call);
  Future<StatusOr<std::string>> SendRequest(const NodeCall& call);
  void DecodeResponse(const NodeCall& call) const;
  void ChooseConfig(Readmission& segment) const;

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  const RuleRunner& rules_;
};

}  // namespace petal
