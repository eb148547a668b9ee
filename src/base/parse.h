#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace petal {

// 100 years. Adding it to a Time cannot overflow.
inline constexpr Duration kMaxParsedDuration = 876000h;

// Parses a byte count such as "4096", "4k", "200G", "200GB", "200GiB" or "1.5T". Every unit is a
// power of 1024, in either case. A fraction of a byte is dropped. The error quotes `text`.
StatusOr<uint64_t> ParseSize(std::string_view text);

// Formats for display, with at most one decimal: "512 B", "4 KiB", "1.5 TiB".
std::string FormatSize(uint64_t bytes);

// Parses a number with the unit ns, us, ms, s, m, min or h. A number alone is in seconds.
StatusOr<Duration> ParseDuration(std::string_view text);

// Formats exactly, in the largest unit that divides `duration`: "180ms", "10min".
std::string FormatDuration(Duration duration);

}  // namespace petal
