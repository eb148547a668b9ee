#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/thread_pool.h"
#include "metadata/global_state.h"

namespace petal {

std::string SaveState(const GlobalState& state);
std::string SaveState(const GlobalState& state, ThreadPool& workers);

// Fails as CheckStateFormat does, or with DataLoss if the snapshot is malformed or inconsistent.
StatusOr<GlobalState> RestoreState(std::string_view bytes);
StatusOr<GlobalState> RestoreState(std::string_view bytes, ThreadPool& workers);

// Fails unless this release can apply a command or snapshot of `format_version`.
Status CheckStateFormat(uint32_t format_version);

// Fails for a malformed command or an unknown format version.
Status ParseCommand(std::string_view bytes, pb::Command& command);

}  // namespace petal
