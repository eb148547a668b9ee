#pragma once

#include <string>
#include <string_view>

#include "metadata/global_state.h"

namespace petal {

std::string SaveState(const GlobalState& state);

// Aborts the process on a snapshot of an unknown format version.
GlobalState RestoreState(std::string_view bytes);

// Aborts the process unless this release can apply a command or snapshot of `format_version`.
void RequireKnownFormat(uint32_t format_version);

}  // namespace petal
