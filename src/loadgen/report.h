#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "loadgen/measurements.h"
#include "loadgen/options.h"

namespace petal::bench {

// Returns the report that docs/bench.md describes.
nlohmann::ordered_json BuildReport(const BenchOptions& options, const Measurements& measurements);

// Formats a result of BuildReport for a terminal.
std::string FormatReport(const nlohmann::ordered_json& report);

}  // namespace petal::bench
