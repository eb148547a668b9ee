#include "gateway/vhost_user/inflight_table.h"

#include <algorithm>
#include <utility>

namespace petal::vhost_user {
namespace {

constexpr uint16_t kTableVersion = 1;

}  // namespace

struct InflightTable::Header {
  uint64_t features;
  uint16_t version;
  uint16_t entry_count;
  uint16_t last_batch_head;
  uint16_t used_index;
};

struct InflightTable::Entry {
  uint8_t is_in_flight;
  uint8_t padding[5];  // NOLINT(*-avoid-c-arrays)
  // Unused, because each batch has one request.
  uint16_t next_in_batch;
  uint64_t counter;
};

size_t InflightTable::GetByteCount(uint32_t queue_size) {
  return sizeof(Header) + queue_size * sizeof(Entry);
}

InflightTable::InflightTable(uint8_t* data, uint16_t queue_size)
    : header_(reinterpret_cast<Header*>(data)),
      entries_(reinterpret_cast<Entry*>(data + sizeof(Header))),
      queue_size_(queue_size) {}

bool InflightTable::IsInitialized() const { return header_->version != 0; }

void InflightTable::Initialize(uint16_t used_index) {
  header_->entry_count = queue_size_;
  header_->used_index = used_index;
  header_->version = kTableVersion;
}

StatusOr<std::vector<uint16_t>> InflightTable::Recover(uint16_t used_index) {
  const auto unrecorded_count = static_cast<uint16_t>(used_index - header_->used_index);
  const uint16_t last_head = header_->last_batch_head;
  if (header_->version != kTableVersion || header_->entry_count != queue_size_ ||
      unrecorded_count > 1 || last_head >= queue_size_) {
    return absl::InvalidArgumentError("the table of requests in flight does not match the ring");
  }
  if (unrecorded_count == 1) EndCompletion(last_head, used_index);

  std::vector<std::pair<uint64_t, uint16_t>> requests;
  for (uint16_t head = 0; head < queue_size_; ++head) {
    if (entries_[head].is_in_flight != 0) requests.emplace_back(entries_[head].counter, head);
  }
  std::ranges::sort(requests);
  std::vector<uint16_t> heads;
  for (const auto& [counter, head] : requests) {
    heads.push_back(head);
    next_counter_ = counter + 1;
  }
  return heads;
}

void InflightTable::AddRequest(uint16_t head) {
  entries_[head].counter = next_counter_++;
  entries_[head].is_in_flight = 1;
}

void InflightTable::BeginCompletion(uint16_t head) { header_->last_batch_head = head; }

void InflightTable::EndCompletion(uint16_t head, uint16_t used_index) {
  entries_[head].is_in_flight = 0;
  header_->used_index = used_index;
}

}  // namespace petal::vhost_user
