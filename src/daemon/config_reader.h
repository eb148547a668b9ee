#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace petal {

// Reads typed values from a TOML file. A key inside a table is written "TABLE.KEY". The first
// error is kept for Finish, as "FILE:LINE: KEY: PROBLEM", so that calls need no checks.
class ConfigReader {
 public:
  static StatusOr<ConfigReader> Open(const std::filesystem::path& path);

  // Each leaves `value` unchanged if the key is absent. Strings and arrays must not be empty, and
  // numbers and durations must be positive.
  void Read(const std::string& key, std::string& value);
  void Read(const std::string& key, std::vector<std::string>& value);
  void Read(const std::string& key, uint32_t& value);
  void Read(const std::string& key, bool& value);
  // Accepts 1 ms to `maximum`.
  void Read(const std::string& key, Duration& value, Duration maximum);
  // Accepts a number of bytes, or a string such as "4G".
  void ReadSize(const std::string& key, uint64_t& value);

  void Require(const std::string& key) {
    if (!Contains(key)) missing_keys_.push_back(key);
  }

  template <typename T>
  void ReadRequired(const std::string& key, T& value) {
    Require(key);
    Read(key, value);
  }

  bool Contains(const std::string& key) const;

  // Makes `path`, a value of `key`, absolute. A relative one starts from the file's directory.
  std::filesystem::path ResolvePath(const std::string& key, const std::filesystem::path& path);

  // Records an error in the value of `key`. Does nothing if the key is absent.
  void Reject(const std::string& key, const std::string& problem);
  void Check(const std::string& key, const Status& status);

  // Fails for a key that no call has read, then for a rejected value, then for a missing key.
  Status Finish() const;

 private:
  struct Document;

  ConfigReader(std::filesystem::path path, std::shared_ptr<const Document> document);

  // Marks `key` as known, and returns whether the file has it.
  bool VisitKey(const std::string& key);

  std::filesystem::path path_;
  std::shared_ptr<const Document> document_;
  std::set<std::string> known_keys_;
  std::vector<std::string> missing_keys_;
  Status first_error_;
};

// Returns the TOML notation of a value.
std::string FormatToml(const std::string& value);
std::string FormatToml(const std::vector<std::string>& values);

}  // namespace petal
