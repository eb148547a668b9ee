#pragma once

#include <optional>
#include <string>

#include "storage/replica/replica.h"

namespace petal {

// Returns the payload of the reply to IoRequest::kChangesFlag. Returns nothing while another
// replica may have the records that this one has lost.
std::optional<std::string> ListLayerChanges(Replica& replica, const IoRequest& request,
                                            Layer base_layer);

// Requires a resident index at request.first_block().
CallResult AnswerMeasureSnapshots(const Replica& replica, const pb::MeasureSnapshots& request);

}  // namespace petal
