#include "gateway/nbd/proxy_record.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "runtime/files.h"

namespace petal {
namespace {

// Beyond this many appended entries, the file is rewritten.
constexpr size_t kMaxAppendedCount = 4 * AccessedRanges::kMaxRangeCount;
constexpr uint64_t kAllBytes = uint64_t{1} << 62;

}  // namespace

void ProxyRecord::Initialize(std::span<const SegmentHistory> histories) {
  for (uint32_t segment = 0; segment < histories.size(); ++segment)
    verified_generations_[segment] = histories[segment].settled_generation;
}

Status ProxyRecord::Load() {
  const StatusOr<std::string> result = ReadFile(path_);
  if (!result.ok() && !absl::IsNotFound(result.status())) return result.status();
  const std::string content = result.value_or("");
  if (content.size() < sizeof(Entry)) foreign_writes_.Add(0, kAllBytes);
  // The write of a partial entry was never submitted.
  for (ByteSpan rest = AsBytes(content); rest.size() >= sizeof(Entry);
       rest = rest.subspan(sizeof(Entry)))
    ApplyEntry(LoadStruct<Entry>(rest));
  return absl::OkStatus();
}

bool ProxyRecord::Save() {
  if (file_.IsOpen() || path_.empty()) return file_.IsOpen();
  const Status status = RewriteFile();
  if (!std::exchange(has_save_failed_, !status.ok()) && !status.ok())
    spdlog::warn("{}", GetMessage(status));
  // An empty file needs neither a data block nor a file descriptor.
  return status.ok() || mknod(path_.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) == 0 ||
         errno == EEXIST;
}

void ProxyRecord::RemoveFile() {
  file_ = FileDescriptor();
  unlink(std::exchange(path_, {}).c_str());
}

void ProxyRecord::AddForeignWrite(uint64_t offset, uint64_t length) {
  if (foreign_writes_.Contains(offset, length)) return;
  // Truncation needs neither space nor a file descriptor.
  if (!AddEntry({Entry::Kind::kForeignWrite, offset, length}))
    std::ignore = truncate(path_.c_str(), 0);
}

bool ProxyRecord::VerifySegment(uint32_t segment, const SegmentHistory& history) {
  const uint32_t verified_generation = verified_generations_[segment];
  const bool is_verified = history.foreign_write_generation <= verified_generation;
  uint32_t generation = is_verified ? history.settled_generation : 0;
  // Also while another gateway owns the disk, because a metadata recovery can lose the base.
  if (history.last_write_generation <= verified_generation && history.present_generation != 0)
    generation = std::max(generation, history.present_generation - 1);
  // A file without this entry only refuses more.
  if (generation > verified_generation)
    AddEntry({Entry::Kind::kVerifiedGeneration, segment, generation});
  return is_verified;
}

void ProxyRecord::RecordRefusal() {
  if (!has_refusal_) AddEntry({Entry::Kind::kRefusal});
}

void ProxyRecord::ApplyEntry(const Entry& entry) {
  switch (entry.kind) {
    case Entry::Kind::kForeignWrite:
      return foreign_writes_.Add(entry.key, entry.value);
    case Entry::Kind::kVerifiedGeneration:
      verified_generations_[entry.key] = entry.value;
      return;
    case Entry::Kind::kAlignment:
      return foreign_writes_.RaiseAlignment(entry.key);
    case Entry::Kind::kRefusal:
      has_refusal_ = true;
      return;
  }
  foreign_writes_.Add(0, kAllBytes);
}

bool ProxyRecord::AddEntry(const Entry& entry) {
  ApplyEntry(entry);
  if (file_.IsOpen() && ++appended_count_ <= kMaxAppendedCount &&
      WriteAll(file_, path_, AsStringView(GetStructBytes(entry))).ok())
    return true;
  file_ = FileDescriptor();
  // After a failure, the periodic Save retries, so that no write waits for a whole rewrite.
  if (!has_save_failed_) Save();
  return file_.IsOpen();
}

std::vector<ProxyRecord::Entry> ProxyRecord::ListEntries() const {
  std::vector<Entry> entries = {{Entry::Kind::kAlignment, foreign_writes_.GetAlignment()}};
  for (const BlockRange bytes : foreign_writes_.ListRanges())
    entries.push_back({Entry::Kind::kForeignWrite, bytes.begin, bytes.end - bytes.begin});
  for (const auto& [segment, generation] : verified_generations_)
    entries.push_back({Entry::Kind::kVerifiedGeneration, segment, generation});
  if (has_refusal_) entries.push_back({Entry::Kind::kRefusal});
  return entries;
}

Status ProxyRecord::RewriteFile() {
  std::string content;
  for (const Entry& entry : ListEntries()) content += AsStringView(GetStructBytes(entry));
  std::error_code error;
  std::filesystem::create_directories(path_.parent_path(), error);
  const std::filesystem::path temporary_path = path_.parent_path() / "temporary";
  PETAL_ASSIGN_OR_RETURN(FileDescriptor file,
                         OpenFile(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  PETAL_RETURN_IF_ERROR(WriteAll(file, temporary_path, content));
  if (rename(temporary_path.c_str(), path_.c_str()) != 0) return MakeFileError("replace", path_);
  file_ = std::move(file);
  appended_count_ = 0;
  return absl::OkStatus();
}

}  // namespace petal
