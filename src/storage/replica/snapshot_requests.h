#pragma once

#include <string>

#include "storage/replica/replica.h"

namespace petal {

// Returns the payload of the reply to IoRequest::kChangesFlag.
std::string ListLayerChanges(const Replica& replica, const IoRequest& request, Layer base_layer);

// `replica` may be null.
CallResult AnswerMeasureSnapshots(const Replica* replica, const pb::MeasureSnapshots& request);

}  // namespace petal
