#pragma once

#include "metadata/leader/admin/status_reporter.h"

// The checks before an operator gives up a store that is down.
namespace petal {

Status CheckHoldsNoOnlyCopy(const LeaderContext& context, const StoreMonitor& monitor,
                            const StatusReporter& reporter, StoreId store);
Status CheckHoldsNoOnlyIntactBlock(const LeaderContext& context, StoreId store);

// A removal starts with the expulsion, and its copies may then reveal a reason to refuse it.
Status AddExpulsionNote(const GlobalState& state, StoreId id, const Status& refusal);

}  // namespace petal
