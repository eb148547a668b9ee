#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "gateway/nbd/proxy_record.h"

namespace petal {

// The ProxyRecords of one attachment, by process. A proxy repeats its writes on its next
// connection, so a record lasts until its process exits, or disconnects with NBD_CMD_DISC.
class ProxyRegistry {
 public:
  // A pid, and the ProcessInfo::start_time.
  using ProcessKey = std::pair<uint32_t, std::string>;

  // Loads the records that earlier gateway processes have left in `directory`.
  ProxyRegistry(std::filesystem::path directory, std::weak_ptr<const Disk> disk);

  // Returns the record of `process`, which may be new and unsaved. It changes no file.
  std::shared_ptr<ProxyRecord> AddConnection(const ProcessKey& process);
  void RemoveConnection(const ProcessKey& process, bool has_sent_disconnect);

  // Call it before any connection's write is submitted. `writer` is its record, or null.
  void RecordWrite(const ProxyRecord* writer, uint64_t offset, uint64_t length);
  // See ProxyRecord::VerifySegment.
  bool VerifySegment(ProxyRecord& record, uint32_t segment) const;

  // Removes the records of exited processes, and verifies the segments of the others, so that a
  // later gateway process does not take this one's writes for another gateway's.
  void UpdateRecords();
  // Fails if a write of a recorded process has been refused.
  Status CheckRefusals() const;

 private:
  struct Proxy {
    std::shared_ptr<ProxyRecord> record;
    size_t connection_count = 0;
  };

  void RemoveExitedProcesses();

  const std::filesystem::path directory_;
  const std::weak_ptr<const Disk> disk_;
  std::map<ProcessKey, Proxy> proxies_;
};

}  // namespace petal
