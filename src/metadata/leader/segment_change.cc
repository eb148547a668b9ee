#include "metadata/leader/segment_change.h"

#include "metadata/rules/config_transition.h"
#include "protocol/arena_message.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

StatusOr<std::string> EncodeChange(SegmentId id, const SegmentFacts& facts,
                                   const SegmentConfig* config) {
  if (config != nullptr) PETAL_RETURN_IF_ERROR(ValidateConfigTransition(facts, *config));
  ArenaMessage<pb::Command> command;
  pb::Command::SegmentChange& change = *command->mutable_segment_changes()->add_changes();
  EncodeInto(id, *change.mutable_segment());
  change.set_expected_epoch(facts.segment.config.epoch);
  change.set_expected_proposal(facts.segment.proposal);
  if (config != nullptr) EncodeInto(*config, *change.mutable_config());
  return command->SerializeAsString();
}

}  // namespace

SegmentChange::SegmentChange(SegmentId id, const SegmentFacts& facts, const SegmentConfig* config)
    : id_(id), bytes_(EncodeChange(id, facts, config)) {}

}  // namespace petal
