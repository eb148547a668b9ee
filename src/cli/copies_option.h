#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "protocol/copy_count.h"

namespace petal {

// Adds --copies, which accepts 2 or 3.
inline CLI::Option* AddCopiesOption(
    CLI::App& command, const std::function<void(const uint32_t&)>& set_value,
    const std::string& description =
        "Copies of each block (default: the cluster's default_copies)") {
  return command.add_option_function<uint32_t>("--copies", set_value, description)
      ->check(CLI::IsMember({kMinCopyCount, kMaxCopyCount}))
      ->type_name("N");
}

}  // namespace petal
