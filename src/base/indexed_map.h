#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <utility>

namespace petal {

// A std::map with a hash index. Iteration is ordered and references are stable, but a lookup costs
// one or two cache misses instead of one for each level of the tree.
template <typename Key, typename Value>
class IndexedMap {
 public:
  using Entries = std::map<Key, Value>;
  using mapped_type = Value;
  using iterator = typename Entries::iterator;
  using const_iterator = typename Entries::const_iterator;

  IndexedMap() = default;
  IndexedMap(const IndexedMap& other) : entries_(other.entries_) {
    for (auto entry = begin(); entry != end(); ++entry) index_.emplace(entry->first, entry);
  }
  IndexedMap(IndexedMap&&) noexcept = default;
  IndexedMap& operator=(const IndexedMap& other) { return *this = IndexedMap(other); }
  IndexedMap& operator=(IndexedMap&&) noexcept = default;
  ~IndexedMap() = default;

  // NOLINTBEGIN(readability-identifier-naming): these are the names of std::map.
  iterator begin() { return entries_.begin(); }
  iterator end() { return entries_.end(); }
  const_iterator begin() const { return entries_.begin(); }
  const_iterator end() const { return entries_.end(); }
  auto rbegin() const { return entries_.rbegin(); }
  const_iterator lower_bound(const Key& key) const { return entries_.lower_bound(key); }
  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  bool contains(const Key& key) const { return index_.contains(key); }

  iterator find(const Key& key) {
    const auto entry = index_.find(key);
    return entry == index_.end() ? end() : entry->second;
  }
  const_iterator find(const Key& key) const {
    const auto entry = index_.find(key);
    return entry == index_.end() ? end() : const_iterator(entry->second);
  }

  // `key` must exist.
  Value& at(const Key& key) { return index_.at(key)->second; }
  const Value& at(const Key& key) const { return index_.at(key)->second; }

  Value& operator[](const Key& key) {
    const auto [entry, is_new] = index_.try_emplace(key);
    if (is_new) entry->second = entries_.try_emplace(key).first;
    return entry->second->second;
  }

  void erase(const Key& key) {
    if (const auto entry = index_.extract(key)) entries_.erase(entry.mapped());
  }
  // NOLINTEND(readability-identifier-naming)

  bool operator==(const IndexedMap& other) const { return entries_ == other.entries_; }

 private:
  Entries entries_;
  absl::flat_hash_map<Key, iterator> index_;
};

}  // namespace petal
