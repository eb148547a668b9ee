#pragma once

#include <optional>

#include "metadata/rules/segment_rules.h"

namespace petal {

// Returns a config without the members that are down or avoided, if it needs no seal: the owner
// continues, and a current replica that has not restarted is in the old and the new write set. That
// survivor holds every write that either of them acknowledges, so the leader need not contact it.
// Returns nothing if no member is to leave, or if only a sealed change may remove it.
std::optional<SegmentConfig> PlanBypass(const SegmentFacts& facts, RuleActions& actions);

// As PlanBypass, for a config that leaves one healthy replica alone in the write set. It needs no
// seal, but the leader must first see that this survivor is alive. A proposal may be open.
std::optional<SegmentConfig> PlanBypassToOneCopy(const SegmentFacts& facts, RuleActions& actions);

// Returns whether a sealed change would end without a config, because of DropsLastWitness.
bool ShouldWaitForOwner(const SegmentFacts& facts, RuleActions& actions);

}  // namespace petal
