#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "base/status.h"
#include "daemon/node_config.h"

namespace petal {

// The devices that `server add-device` has given to a storage server. A file in its state directory
// has one label on each line. Thread-safe, and every method blocks.
class AddedDevices {
 public:
  // Appends them to config.devices, and forgets those that the configuration lists by now.
  Status Load(StorageConfig& config);

  // These are durable when they succeed, and may be repeated.
  Status AddLabel(const std::string& label);
  Status RemoveLabel(const std::string& label);

 private:
  Status SaveLabels(std::vector<std::string> labels);

  std::mutex mutex_;
  std::filesystem::path path_;
  std::vector<std::string> labels_;
};

// Returns whether two paths name one file or device node.
bool IsSameDevice(const std::filesystem::path& left, const std::filesystem::path& right);

}  // namespace petal
