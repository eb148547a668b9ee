#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "gateway/nbd/proxy_record.h"

namespace petal {

// The ProxyRecords of one attachment, by process. A proxy repeats its writes on its next
// connection, so a record lasts until its process exits, or has ended *every* connection with
// NBD_CMD_DISC. A later connection does not replace one that ended otherwise: it may belong to
// another block node of that process.
class ProxyRegistry {
 public:
  // A pid, and the ProcessInfo::start_time.
  using ProcessKey = std::pair<uint32_t, std::string>;

  ProxyRegistry(std::filesystem::path directory, std::weak_ptr<const Disk> disk)
      : directory_(std::move(directory)), disk_(std::move(disk)) {}

  // Loads the records that earlier gateway processes have left in the directory, which may be
  // absent. Call it first, and discard the registry if it fails.
  Status LoadRecords();

  // Returns the record of `process`, which may be new and unsaved. It changes no file. For a
  // connection from a handover, `max_node_count` is the predecessor's GetMaxNodeCount.
  std::shared_ptr<ProxyRecord> AddConnection(const ProcessKey& process,
                                             std::optional<uint64_t> max_node_count);
  void RemoveConnection(const ProcessKey& process, bool has_sent_disconnect);
  uint64_t GetMaxNodeCount(const ProcessKey& process) const {
    return proxies_.at(process).max_node_count;
  }
  bool IsEmpty() const { return proxies_.empty(); }
  void RemoveExitedProcesses();

  // Call it before any connection's write is submitted. `writer` is its record, or null.
  void RecordWrite(const ProxyRecord* writer, uint64_t offset, uint64_t length);
  // See ProxyRecord::VerifySegment.
  bool VerifySegment(ProxyRecord& record, uint32_t segment) const;
  // Verifies `segment` in every record. Call it before any connection's write is sent, because
  // after a change of owner the segment's history no longer shows which gateway wrote.
  void VerifySegmentInAllRecords(uint32_t segment) const;

  // Removes the records of exited processes, and verifies the segments of the others, so that a
  // later gateway process does not take this one's writes for another gateway's.
  void UpdateRecords();
  // Fails if a write of a recorded process has been refused.
  Status CheckRefusals() const;

 private:
  struct Proxy {
    std::shared_ptr<ProxyRecord> record;
    size_t connection_count = 0;
    // Its connections that have not ended with NBD_CMD_DISC, whether open or not. Those of earlier
    // gateway processes count as one, unless a handover has passed their number.
    uint64_t max_node_count = 0;
  };

  const std::filesystem::path directory_;
  const std::weak_ptr<const Disk> disk_;
  std::map<ProcessKey, Proxy> proxies_;
};

}  // namespace petal
