#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>

#include "protocol/channel.h"
#include "protocol/identifiers.h"
#include "protocol/leader_link.h"

namespace petal {

// Tracks the nodes that have yet to apply many views. A bulk change waits for them, because more
// views would delay their I/O, and the views for which requests wait.
class UpdatePacer {
 public:
  // For an update on `channel` with the changes up to `epoch`.
  void RecordSent(const std::shared_ptr<Channel>& channel, Epoch epoch, int view_count) {
    if (view_count < LeaderLink::kConfirmedViewCount) return;
    Backlog& backlog = backlogs_[channel.get()];
    backlog = {channel, epoch, backlog.view_count + view_count};
  }

  void RecordApplied(const Channel& channel, Epoch epoch) {
    const auto entry = backlogs_.find(&channel);
    if (entry != backlogs_.end() && entry->second.epoch <= epoch) backlogs_.erase(entry);
  }

  // Ignores the nodes that have been silent since `min_receive_time`.
  bool HasLaggingNode(Time min_receive_time) {
    absl::erase_if(backlogs_, [](const auto& entry) { return !entry.second.channel->IsOpen(); });
    return std::any_of(backlogs_.begin(), backlogs_.end(), [&](const auto& entry) {
      return entry.second.view_count > kMaxViewCount &&
             entry.second.channel->GetLastReceiveTime() > min_receive_time;
    });
  }

 private:
  static constexpr int kMaxViewCount = 512;

  struct Backlog {
    std::shared_ptr<Channel> channel;
    Epoch epoch = 0;
    int view_count = 0;
  };

  absl::flat_hash_map<const Channel*, Backlog> backlogs_;
};

}  // namespace petal
