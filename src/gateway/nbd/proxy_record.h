#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "client/disk.h"
#include "gateway/nbd/accessed_ranges.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// What other clients have written to a disk since one reconnecting proxy opened it. A write of that
// proxy may have been abandoned at any time since then, so it must not follow those writes.
//
// Every change is in the record's file before its method returns, so the record outlives the
// gateway process. A reboot ends the proxy too, so nothing is synced.
class ProxyRecord {
 public:
  // An empty `path` means that there is no file.
  explicit ProxyRecord(std::filesystem::path path) : path_(std::move(path)) {}

  // Starts a new record, from the history of each segment. It does not yet create the file.
  void Initialize(std::span<const SegmentHistory> histories);
  // A file that is empty or absent refuses every write. Fails if the file cannot be read.
  Status Load();
  // Brings the file up to date, or else creates it empty. Returns false if there is still no file.
  bool Save();
  void RemoveFile();

  // For a write through this gateway, before it is submitted.
  void AddForeignWrite(uint64_t offset, uint64_t length);
  bool OverlapsForeignWrite(uint64_t offset, uint64_t length) const {
    return foreign_writes_.Overlaps(offset, length);
  }
  // Returns false if another gateway may have written the segment since Initialize.
  bool VerifySegment(uint32_t segment, const SegmentHistory& history);

  void RecordRefusal();
  bool HasRefusal() const { return has_refusal_; }

 private:
  // The file is an array of these. Applying them in order reproduces the record exactly.
  struct Entry {
    enum class Kind : uint64_t {
      kForeignWrite = 1,
      kVerifiedGeneration = 2,
      kRefusal = 3,
      kAlignment = 4
    };

    Kind kind;
    // An offset and a length, a segment and a generation, or only an alignment.
    uint64_t key = 0;
    uint64_t value = 0;
  };

  void ApplyEntry(const Entry& entry);
  // Applies `entry`, and returns whether the file has it.
  bool AddEntry(const Entry& entry);
  std::vector<Entry> ListEntries() const;
  Status RewriteFile();

  std::filesystem::path path_;
  // Open only while the file is up to date.
  FileDescriptor file_;
  size_t appended_count_ = 0;
  bool has_save_failed_ = false;
  AccessedRanges foreign_writes_;
  // By segment: since Initialize, no other gateway has written it in a generation up to this one.
  std::map<uint32_t, uint32_t> verified_generations_;
  bool has_refusal_ = false;
};

}  // namespace petal
