#pragma once

#include <string>

#include "protocol/map.pb.h"

namespace petal {

// Returns "none" for an empty list.
std::string FormatClients(const google::protobuf::RepeatedPtrField<pb::ConnectedClient>& clients);

}  // namespace petal
