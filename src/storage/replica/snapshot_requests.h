#pragma once

#include <string>

#include "storage/replica/replica.h"

namespace petal {

// Returns the payload of the reply to IoRequest::kChangesFlag.
std::string ListLayerChanges(const Replica& replica, const IoRequest& request, Layer base_layer);

// Requires a resident index at request.first_block().
CallResult AnswerMeasureSnapshots(const Replica& replica, const pb::MeasureSnapshots& request);

}  // namespace petal
