#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <functional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "simulation/checker/history.h"

namespace petal {

// Checks P1 and P7 at the time of each acknowledgement, from what the drives have flushed. It needs
// no later fault to expose an early acknowledgement, and trusts no state of the servers.
class DurabilityChecker {
 public:
  // Returns how many servers `gateway` or the leader has reached ever since `start_time`.
  using ServerCounter = std::function<int(const std::string& gateway, Duration start_time)>;

  // Who sent a write, and at what elapsed time.
  struct Origin {
    std::string gateway;
    Duration start_time{};
  };

  // Every write then needs two copies if two servers were reachable.
  void SetServerCounter(ServerCounter count_servers) { count_servers_ = std::move(count_servers); }
  // The number of servers on which a write must be durable, whatever is reachable; at first 1.
  void SetRequiredCopyCount(int count) { required_copy_count_ = count; }

  // A drive of storage server `server_index` has made `block` durable.
  void RecordDurableBlock(size_t server_index, ByteSpan block);

  // Checks the whole blocks of the write `id`, which has just been acknowledged. `overwrites` are
  // the later writes of the same range that are in progress; the data of one of them also counts.
  void CheckWrite(const History& history, RequestId id, const DiskRequest& request,
                  std::span<const RequestId> overwrites, const Origin& origin);

  const Status& GetViolation() const { return violation_; }

 private:
  static constexpr size_t kMaxServerCount = 128;

  int CountCopies(RequestId id, uint64_t block);

  ServerCounter count_servers_ = [](const std::string&, Duration) { return 0; };
  int required_copy_count_ = 1;
  // The first word of a block identifies its write and offset. Bit i stands for server i.
  absl::flat_hash_map<uint64_t, std::bitset<kMaxServerCount>> server_masks_;
  Status violation_;
};

}  // namespace petal
