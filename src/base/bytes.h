#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/check.h"

namespace petal {

static_assert(std::endian::native == std::endian::little,
              "Wire and device formats are little-endian structs");

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view AsStringView(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Returns the bytes of a struct that has no padding.
template <typename T>
ByteSpan GetStructBytes(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}

// Copies a struct from the start of `bytes`, which must hold at least sizeof(T) bytes.
template <typename T>
T LoadStruct(ByteSpan bytes) {
  static_assert(std::is_trivially_copyable_v<T>);
  PETAL_CHECK(bytes.size() >= sizeof(T));
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
  return value;
}

}  // namespace petal
