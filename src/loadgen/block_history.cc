#include "loadgen/block_history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace petal::bench {
namespace {

// The parts of a read within one block that no write has been matched to yet.
class UnmatchedRanges {
 public:
  UnmatchedRanges(const DataPattern& pattern, uint64_t offset, ByteSpan data)
      : pattern_(pattern), offset_(offset), data_(data) {
    ranges_.push_back({offset, offset + data.size()});
  }

  bool IsEmpty() const { return ranges_.empty(); }

  // Removes the disk offsets [begin, end), if all unmatched bytes among them hold `version`.
  bool TryMatch(WriteVersion version, uint64_t begin, uint64_t end) {
    Ranges remaining;
    for (const Range& range : ranges_) {
      const uint64_t first = std::clamp(begin, range.begin, range.end);
      const uint64_t last = std::clamp(end, range.begin, range.end);
      if (!pattern_.Matches(version, first, data_.subspan(first - offset_, last - first))) {
        return false;
      }
      if (range.begin < first) remaining.push_back({range.begin, first});
      if (last < range.end) remaining.push_back({last, range.end});
    }
    ranges_ = std::move(remaining);
    return true;
  }

 private:
  struct Range {
    uint64_t begin;
    uint64_t end;
  };
  using Ranges = absl::InlinedVector<Range, 8>;

  const DataPattern& pattern_;
  uint64_t offset_;
  ByteSpan data_;
  Ranges ranges_;
};

}  // namespace

BlockHistory::BlockHistory(WriteVersion version) : writes_{Write{version, 0, kBlockSize, 0, 0}} {}

void BlockHistory::BeginWrite(WriteVersion version, uint32_t begin, uint32_t end, Tick now) {
  writes_.push_back(
      {version, static_cast<uint16_t>(begin), static_cast<uint16_t>(end), now, kUnacknowledged});
}

void BlockHistory::EndWrite(WriteVersion version, Tick now) {
  auto* const write = std::ranges::find_if(writes_, [&](const Write& candidate) {
    return candidate.version == version && candidate.end_tick == kUnacknowledged;
  });
  PETAL_CHECK(write != writes_.end());
  write->end_tick = now;
  RemoveOverwrittenWrites();
}

void BlockHistory::BeginRead(Tick now) { read_start_ticks_.push_back(now); }

bool BlockHistory::CheckRead(Tick start, const DataPattern& pattern, uint64_t offset,
                             ByteSpan data) {
  if (writes_.size() == 1) return pattern.Matches(writes_.front().version, offset, data);
  const std::optional<Writes> order = FindWriteOrder(start, pattern, offset, data);
  if (!order.has_value()) return false;

  const bool is_only_request =
      read_start_ticks_.size() == 1 &&
      std::ranges::all_of(writes_, [&](const Write& write) { return write.end_tick < start; });
  if (is_only_request && data.size() == kBlockSize) {
    writes_.assign(order->rbegin(), order->rend());
    Tick tick = 0;
    for (Write& write : writes_) write.start_tick = write.end_tick = tick++;
  }
  return true;
}

// Builds the order backwards, and returns it with the last write first. A write can come last
// among the remaining ones if no mandatory write must follow it and its unmatched bytes are in
// `data`. Choosing one never rules out another, so the search needs no backtracking.
std::optional<BlockHistory::Writes> BlockHistory::FindWriteOrder(Tick start,
                                                                 const DataPattern& pattern,
                                                                 uint64_t offset,
                                                                 ByteSpan data) const {
  const uint64_t block_offset = offset - offset % kBlockSize;
  UnmatchedRanges unmatched(pattern, offset, data);
  Writes remaining = writes_;
  Writes order;
  while (!unmatched.IsEmpty()) {
    Tick last_mandatory_start = 0;
    for (const Write& write : remaining) {
      if (write.end_tick >= start) continue;
      last_mandatory_start = std::max(last_mandatory_start, write.start_tick);
    }
    auto* const last = std::ranges::find_if(remaining, [&](const Write& write) {
      return write.end_tick >= last_mandatory_start &&
             unmatched.TryMatch(write.version, block_offset + write.begin,
                                block_offset + write.end);
    });
    if (last == remaining.end()) return std::nullopt;
    order.push_back(*last);
    remaining.erase(last);
  }
  return order;
}

void BlockHistory::EndRead(Tick start) {
  read_start_ticks_.erase(std::ranges::find(read_start_ticks_, start));
  if (writes_.size() > 1) RemoveOverwrittenWrites();
}

// Returns whether later writes that were acknowledged before `horizon` cover all of `write`.
bool BlockHistory::IsOverwritten(const Write& write, Tick horizon) const {
  if (write.end_tick >= horizon) return false;
  for (uint16_t position = write.begin; position < write.end;) {
    const auto* const cover = std::ranges::find_if(writes_, [&](const Write& other) {
      return write.Precedes(other) && other.end_tick < horizon && other.begin <= position &&
             position < other.end;
    });
    if (cover == writes_.end()) return false;
    position = cover->end;
  }
  return true;
}

void BlockHistory::RemoveOverwrittenWrites() {
  const Tick horizon = read_start_ticks_.empty() ? kUnacknowledged : read_start_ticks_.front();
  for (auto* write = writes_.begin(); write != writes_.end();) {
    write = IsOverwritten(*write, horizon) ? writes_.erase(write) : write + 1;
  }
}

std::optional<WriteVersion> BlockHistory::GetSettledVersion() const {
  if (writes_.size() > 1 || !read_start_ticks_.empty()) return std::nullopt;
  return writes_.front().version;
}

std::string BlockHistory::DescribeWrites() const {
  std::string description;
  for (const Write& write : writes_) {
    if (!description.empty()) description += " and/or ";
    description += write.version == 0 ? "zeros" : fmt::format("version {}", write.version);
    if (write.begin != 0 || write.end != kBlockSize) {
      description += fmt::format(" in bytes {}-{}", write.begin, write.end - 1);
    }
    if (write.end_tick == kUnacknowledged) description += " (unacknowledged)";
  }
  return description;
}

}  // namespace petal::bench
