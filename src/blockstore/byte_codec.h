#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"

namespace petal::blockstore {

using ByteVector = std::vector<uint8_t>;

inline void AppendBytes(ByteVector& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

// Appends integers and structs without padding.
template <typename... T>
void AppendValues(ByteVector& output, const T&... values) {
  size_t offset = output.size();
  output.resize(offset + (sizeof(T) + ...));
  ((std::memcpy(&output[offset], GetStructBytes(values).data(), sizeof(T)), offset += sizeof(T)),
   ...);
}

template <typename T>
void AppendArray(ByteVector& output, std::span<const T> values) {
  static_assert(std::has_unique_object_representations_v<T>);
  AppendBytes(output, {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(T)});
}

// LEB128.
inline void AppendVarint(ByteVector& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(value | 0x80);
  output.push_back(value);
}

// Appends value - previous as a zigzag varint.
inline void AppendDifference(ByteVector& output, uint64_t previous, uint64_t value) {
  AppendVarint(output, value >= previous ? (value - previous) * 2 : (previous - value) * 2 - 1);
}

// Parses untrusted bytes. A read past the end returns zeros or nothing, and clears IsValid.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : bytes_(bytes) {}

  bool IsValid() const { return is_valid_; }
  size_t GetRemainingSize() const { return bytes_.size(); }

  ByteSpan ReadBytes(size_t size) {
    if (size > bytes_.size()) {
      is_valid_ = false;
      bytes_ = {};
      return {};
    }
    const ByteSpan result = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return result;
  }

  template <typename T>
  T Read() {
    const ByteSpan bytes = ReadBytes(sizeof(T));
    return is_valid_ ? LoadStruct<T>(bytes) : T{};
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = Read<uint8_t>();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

  uint64_t ReadDifference(uint64_t previous) {
    const uint64_t code = ReadVarint();
    return code % 2 == 0 ? previous + code / 2 : previous - (code + 1) / 2;
  }

  template <typename T>
  std::vector<T> ReadArray(size_t count) {
    const ByteSpan bytes = ReadBytes(count * sizeof(T));
    std::vector<T> values(bytes.size() / sizeof(T));
    std::copy(bytes.begin(), bytes.end(), reinterpret_cast<uint8_t*>(values.data()));
    return values;
  }

 private:
  ByteSpan bytes_;
  bool is_valid_ = true;
};

}  // namespace petal::blockstore
