#include "base/parse.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <utility>

namespace petal {
namespace {

using Uint128 = unsigned __int128;

// The unit at index i is 1024^i bytes.
constexpr std::string_view kSizePrefixes = "BKMGTP";

// Descending. FormatDuration uses the first of two equal units.
constexpr std::array<std::pair<std::string_view, Duration>, 7> kDurationUnits = {
    {{"h", 1h}, {"min", 1min}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};

// A non-negative decimal number, held exactly, and the lowercase text after it.
struct Quantity {
  Uint128 numerator = 0;
  Uint128 denominator = 1;
  std::string unit;

  // Returns nothing if the product exceeds the range of int64_t.
  std::optional<uint64_t> MultiplyBy(uint64_t factor) const {
    const Uint128 product = numerator * factor / denominator;
    if (product > static_cast<Uint128>(std::numeric_limits<int64_t>::max())) return std::nullopt;
    return static_cast<uint64_t>(product);
  }
};

std::optional<Quantity> ParseQuantity(std::string_view text) {
  constexpr size_t kMaxNumberLength = 22;  // Keeps the products in MultiplyBy below 2^128.
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  if (number.size() > kMaxNumberLength || std::ranges::count(number, '.') > 1 ||
      number.find_first_not_of('.') == std::string_view::npos) {
    return std::nullopt;
  }
  Quantity quantity;
  bool is_fraction = false;
  for (const char character : number) {
    if (character == '.') {
      is_fraction = true;
      continue;
    }
    quantity.numerator = quantity.numerator * 10 + static_cast<unsigned>(character - '0');
    if (is_fraction) quantity.denominator *= 10;
  }
  quantity.unit = absl::AsciiStrToLower(std::string(text.substr(number.size())));
  absl::StripAsciiWhitespace(&quantity.unit);
  return quantity;
}

std::optional<uint64_t> FindSizeUnit(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t exponent = kSizePrefixes.find(absl::ascii_toupper(unit.front()), 1);
  const std::string suffix = unit.substr(1);
  if (exponent == std::string_view::npos || (!suffix.empty() && suffix != "b" && suffix != "ib")) {
    return std::nullopt;
  }
  return uint64_t{1} << (10 * exponent);
}

}  // namespace

StatusOr<uint64_t> ParseSize(std::string_view text) {
  const std::optional<Quantity> quantity = ParseQuantity(text);
  const std::optional<uint64_t> unit = quantity ? FindSizeUnit(quantity->unit) : std::nullopt;
  if (!quantity || !unit) {
    return absl::InvalidArgumentError(fmt::format(
        "'{}' is not a size; use a number with the unit K, M, G or T, such as 200G", text));
  }
  if (const std::optional<uint64_t> bytes = quantity->MultiplyBy(*unit)) return *bytes;
  return absl::InvalidArgumentError(
      fmt::format("size '{}' is too large; use a size below 8192P", text));
}

std::string FormatSize(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  auto value = static_cast<double>(bytes);
  size_t exponent = 0;
  for (; value >= 1023.95 && exponent + 1 < kSizePrefixes.size(); ++exponent) value /= 1024;
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) number.resize(number.size() - 2);
  return fmt::format("{} {}iB", number, kSizePrefixes[exponent]);
}

StatusOr<Duration> ParseDuration(std::string_view text) {
  if (const std::optional<Quantity> quantity = ParseQuantity(text)) {
    for (const auto& [name, unit] : kDurationUnits) {
      if (name != (quantity->unit.empty() ? "s" : quantity->unit)) continue;
      if (const auto nanoseconds = quantity->MultiplyBy(unit.count())) {
        if (Duration(*nanoseconds) <= kMaxParsedDuration) return Duration(*nanoseconds);
      }
      return absl::InvalidArgumentError(fmt::format("duration '{}' is too long; use at most {}",
                                                    text, FormatDuration(kMaxParsedDuration)));
    }
  }
  return absl::InvalidArgumentError(fmt::format(
      "'{}' is not a duration; use a number with the unit us, ms, s, min or h, such as 30s", text));
}

std::string FormatDuration(Duration duration) {
  for (const auto& [name, unit] : kDurationUnits) {
    if (duration != 0s && duration % unit == 0s) return fmt::format("{}{}", duration / unit, name);
  }
  return "0s";
}

}  // namespace petal
