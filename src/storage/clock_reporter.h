#pragma once

#include "protocol/channel.h"

namespace petal {

// Extends the handlers of a gateway's connection, so that a recent pb::ClockReport precedes the
// execution of each read. See ClockMonitor.
void AddClockReports(const Node& node, Channel::Handlers& handlers);

}  // namespace petal
