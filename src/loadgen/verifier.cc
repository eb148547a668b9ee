#include "loadgen/verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "base/units.h"

namespace petal::bench {
namespace {

// Describes the sectors of `data`, which lies within one block, merging equal descriptions.
std::string DescribeData(const DataPattern& pattern, uint64_t offset, ByteSpan data) {
  std::string description;
  std::string previous_origin;
  while (!data.empty()) {
    const size_t length = std::min(data.size(), kSectorSize - offset % kSectorSize);
    std::string origin = pattern.DescribeSector(offset, data.first(length));
    if (description.empty()) {
      description = origin;
    } else if (origin != previous_origin) {
      description += fmt::format(", then from byte {} {}", offset % kBlockSize, origin);
    }
    previous_origin = std::move(origin);
    offset += length;
    data = data.subspan(length);
  }
  return description;
}

}  // namespace

Verifier::Verifier(uint64_t size, uint64_t pattern_key)
    : pattern_(pattern_key), settled_versions_(size / kBlockSize) {}

template <typename Function>
void Verifier::UpdateBlocks(uint64_t offset, uint64_t length, Function update) {
  const uint64_t end = offset + length;
  PETAL_CHECK(end <= settled_versions_.size() * kBlockSize);
  while (offset < end) {
    const uint64_t block = offset / kBlockSize;
    const uint64_t part_end = std::min(end, (block + 1) * kBlockSize);
    const auto entry = histories_.try_emplace(block, settled_versions_[block]).first;
    update(entry->second, offset, part_end - offset);
    if (const auto version = entry->second.GetSettledVersion()) {
      settled_versions_[block] = *version;
      histories_.erase(entry);
    }
    offset = part_end;
  }
}

WriteVersion Verifier::BeginWrite(uint64_t offset, MutableByteSpan data) {
  if (++last_version_ == 0) last_version_ = 1;
  ++now_;
  pattern_.Fill(last_version_, offset, data);
  UpdateBlocks(offset, data.size(), [&](BlockHistory& history, uint64_t part, uint64_t length) {
    history.BeginWrite(last_version_, part % kBlockSize, part % kBlockSize + length, now_);
  });
  return last_version_;
}

void Verifier::EndWrite(WriteVersion version, uint64_t offset, uint64_t length) {
  ++now_;
  UpdateBlocks(offset, length,
               [&](BlockHistory& history, uint64_t, uint64_t) { history.EndWrite(version, now_); });
}

Tick Verifier::BeginRead(uint64_t offset, uint64_t length) {
  ++now_;
  UpdateBlocks(offset, length,
               [&](BlockHistory& history, uint64_t, uint64_t) { history.BeginRead(now_); });
  return now_;
}

Status Verifier::EndRead(Tick start, uint64_t offset, ByteSpan data) {
  Status status;
  UpdateBlocks(offset, data.size(), [&](BlockHistory& history, uint64_t part, uint64_t length) {
    const ByteSpan part_data = data.subspan(part - offset, length);
    if (status.ok() && !history.CheckRead(start, pattern_, part, part_data)) {
      status = absl::DataLossError(fmt::format("wrong data at offset {}: expected {}; found {}",
                                               part, history.DescribeWrites(),
                                               DescribeData(pattern_, part, part_data)));
    }
    history.EndRead(start);
  });
  return status;
}

void Verifier::CancelRead(Tick start, uint64_t offset, uint64_t length) {
  UpdateBlocks(offset, length,
               [&](BlockHistory& history, uint64_t, uint64_t) { history.EndRead(start); });
}

}  // namespace petal::bench
