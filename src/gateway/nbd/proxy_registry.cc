#include "gateway/nbd/proxy_registry.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cerrno>
#include <vector>

#include "gateway/connected_client.h"
#include "runtime/files.h"

namespace petal {

Status ProxyRegistry::LoadRecords() {
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error), end; !error && file != end;
       file.increment(error)) {
    const std::vector<std::string> fields = absl::StrSplit(file->path().filename().string(), '-');
    uint32_t pid = 0;
    if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &pid)) continue;
    auto record = std::make_shared<ProxyRecord>(file->path());
    PETAL_RETURN_IF_ERROR(record->Load());
    proxies_[{pid, fields[1]}] = {.record = std::move(record), .max_node_count = 1};
  }
  if (!error || error == std::errc::no_such_file_or_directory ||
      error == std::errc::not_a_directory)
    return absl::OkStatus();
  errno = error.value();
  return MakeFileError("list", directory_);
}

std::shared_ptr<ProxyRecord> ProxyRegistry::AddConnection(const ProcessKey& process,
                                                          std::optional<uint64_t> max_node_count) {
  Proxy& proxy = proxies_[process];
  ++proxy.connection_count;
  proxy.max_node_count = max_node_count.value_or(proxy.max_node_count + 1);
  if (proxy.record != nullptr) return proxy.record;
  proxy.record = std::make_shared<ProxyRecord>(directory_ /
                                               fmt::format("{}-{}", process.first, process.second));
  const std::shared_ptr<const Disk> disk = disk_.lock();
  std::vector<SegmentHistory> histories(disk != nullptr ? disk->GetSegmentCount() : 0);
  for (uint32_t segment = 0; segment < histories.size(); ++segment)
    histories[segment] = disk->GetSegmentHistory(segment);
  proxy.record->Initialize(histories);
  return proxy.record;
}

void ProxyRegistry::RemoveConnection(const ProcessKey& process, bool has_sent_disconnect) {
  const auto entry = proxies_.find(process);
  Proxy& proxy = entry->second;
  if (has_sent_disconnect) --proxy.max_node_count;
  if (--proxy.connection_count != 0 || proxy.max_node_count != 0) return;
  proxy.record->RemoveFile();
  proxies_.erase(entry);
}

void ProxyRegistry::RecordWrite(const ProxyRecord* writer, uint64_t offset, uint64_t length) {
  for (const auto& [process, proxy] : proxies_) {
    if (proxy.record.get() != writer) proxy.record->AddForeignWrite(offset, length);
  }
}

bool ProxyRegistry::VerifySegment(ProxyRecord& record, uint32_t segment) const {
  const std::shared_ptr<const Disk> disk = disk_.lock();
  return disk != nullptr && record.VerifySegment(segment, disk->GetSegmentHistory(segment));
}

void ProxyRegistry::VerifySegmentInAllRecords(uint32_t segment) const {
  for (const auto& [process, proxy] : proxies_) VerifySegment(*proxy.record, segment);
}

void ProxyRegistry::RemoveExitedProcesses() {
  std::erase_if(proxies_, [](const auto& entry) {
    const auto& [process, proxy] = entry;
    if (proxy.connection_count != 0 || !HasProcessExited(process.first, process.second))
      return false;
    proxy.record->RemoveFile();
    return true;
  });
}

void ProxyRegistry::UpdateRecords() {
  RemoveExitedProcesses();
  const std::shared_ptr<const Disk> disk = disk_.lock();
  if (disk == nullptr) return;
  for (const auto& [process, proxy] : proxies_) {
    proxy.record->Save();
    for (uint32_t segment = 0; segment < disk->GetSegmentCount(); ++segment)
      VerifySegment(*proxy.record, segment);
  }
}

Status ProxyRegistry::CheckRefusals() const {
  for (const auto& [process, proxy] : proxies_) {
    if (proxy.record->HasRefusal())
      return absl::FailedPreconditionError(fmt::format("process {}", process.first));
  }
  return absl::OkStatus();
}

}  // namespace petal
