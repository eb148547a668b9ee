#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"

namespace petal {

// An ordered map for mostly consecutive identifiers. It keeps adjacent entries in one array, so a
// lookup costs one cache miss and a scan almost none. References are stable, and iterators stay
// valid until their entry is erased.
template <typename Key, typename Value>
class IdMap {
  static constexpr uint32_t kPageSize = 16;
  using Entry = std::pair<const Key, Value>;

  // It has at least one entry.
  struct Page {
    Page* next = nullptr;
    std::array<std::optional<Entry>, kPageSize> entries;
  };

  // NOLINTBEGIN(readability-identifier-naming): these are the names of std::map.
  template <typename Element>
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;
    using pointer = Element*;
    using reference = Element&;

    Iterator() = default;
    // Points to the first entry from that position on.
    Iterator(Page* page, uint32_t index) {
      for (; page != nullptr; page = page->next, index = 0) {
        while (index < kPageSize && !page->entries[index]) ++index;
        if (index == kPageSize) continue;
        page_ = page;
        index_ = index;
        return;
      }
    }

    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    Element& operator*() const { return *page_->entries[index_]; }
    Element* operator->() const { return &**this; }
    Iterator& operator++() { return *this = Iterator(page_, index_ + 1); }
    Iterator operator++(int) { return std::exchange(*this, Iterator(page_, index_ + 1)); }
    bool operator==(const Iterator&) const = default;

   private:
    Page* page_ = nullptr;
    uint32_t index_ = 0;
  };

 public:
  using key_type = Key;
  using mapped_type = Value;
  using iterator = Iterator<Entry>;
  using const_iterator = Iterator<const Entry>;

  IdMap() = default;
  IdMap(const IdMap& other) {
    for (const auto& [key, value] : other) (*this)[key] = value;
  }
  IdMap(IdMap&&) noexcept = default;
  IdMap& operator=(const IdMap& other) { return *this = IdMap(other); }
  IdMap& operator=(IdMap&&) noexcept = default;
  ~IdMap() = default;

  iterator begin() { return {FindPageFrom(0), 0}; }
  iterator end() { return {}; }
  const_iterator begin() const { return {FindPageFrom(0), 0}; }
  const_iterator end() const { return {}; }
  const_iterator lower_bound(Key key) const {
    return {FindPageFrom(key / kPageSize), index_.contains(key / kPageSize) ? key % kPageSize : 0};
  }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(Key key) const { return FindPageWith(key) != nullptr; }
  iterator find(Key key) { return {FindPageWith(key), key % kPageSize}; }
  const_iterator find(Key key) const { return {FindPageWith(key), key % kPageSize}; }

  // `key` must exist.
  Value& at(Key key) { return GetValue(key); }
  const Value& at(Key key) const { return GetValue(key); }

  Value& operator[](Key key) {
    Page*& page = index_[key / kPageSize];
    if (page == nullptr) {
      const auto added = pages_.try_emplace(key / kPageSize).first;
      page = &added->second;
      page->next = FindPageFrom(key / kPageSize + 1);
      if (added != pages_.begin()) std::prev(added)->second.next = page;
    }
    std::optional<Entry>& entry = page->entries[key % kPageSize];
    if (entry) return entry->second;
    ++size_;
    return entry.emplace(key, Value()).second;
  }

  void erase(Key key) {
    Page* const page = FindPageWith(key);
    if (page == nullptr) return;
    page->entries[key % kPageSize].reset();
    --size_;
    if (std::ranges::any_of(page->entries, [](const auto& entry) { return entry.has_value(); }))
      return;
    const auto removed = pages_.find(key / kPageSize);
    if (removed != pages_.begin()) std::prev(removed)->second.next = page->next;
    index_.erase(removed->first);
    pages_.erase(removed);
  }
  // NOLINTEND(readability-identifier-naming)

  bool operator==(const IdMap& other) const {
    return std::equal(begin(), end(), other.begin(), other.end());
  }

 private:
  Page* FindPageFrom(Key page_number) const {
    const auto page = pages_.lower_bound(page_number);
    return page == pages_.end() ? nullptr : index_.at(page->first);
  }
  Page* FindPageWith(Key key) const {
    const auto page = index_.find(key / kPageSize);
    return page != index_.end() && page->second->entries[key % kPageSize] ? page->second : nullptr;
  }
  Value& GetValue(Key key) const {
    const iterator entry(FindPageWith(key), key % kPageSize);
    PETAL_CHECK(entry != iterator());
    return entry->second;
  }

  // Both are by key / kPageSize.
  std::map<Key, Page> pages_;
  absl::flat_hash_map<Key, Page*> index_;
  size_t size_ = 0;
};

}  // namespace petal
