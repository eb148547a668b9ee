#include "daemon/added_devices.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "runtime/files.h"

namespace petal {

bool IsSameDevice(const std::filesystem::path& left, const std::filesystem::path& right) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(left, error);
  return left == right || (!error && target == std::filesystem::canonical(right, error));
}

Status AddedDevices::Load(StorageConfig& config) {
  const std::lock_guard lock(mutex_);
  path_ = config.state_directory / (config.name + ".added-devices");
  const StatusOr<std::string> text = ReadFile(path_);
  if (absl::IsNotFound(text.status())) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(text.status());
  labels_ = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  std::vector<std::string> unlisted_labels;
  for (const std::string& label : labels_) {
    const DeviceConfig added = config.DescribeAddedDevice(label);
    const auto is_same = [&](const auto& device) { return IsSameDevice(device.path, added.path); };
    if (std::ranges::any_of(config.devices, is_same)) continue;
    config.devices.push_back(added);
    unlisted_labels.push_back(label);
  }
  return SaveLabels(std::move(unlisted_labels));
}

Status AddedDevices::AddLabel(const std::string& label) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> labels = labels_;
  if (std::ranges::count(labels, label) == 0) labels.push_back(label);
  return SaveLabels(std::move(labels));
}

Status AddedDevices::RemoveLabel(const std::string& label) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> labels = labels_;
  std::erase(labels, label);
  return SaveLabels(std::move(labels));
}

Status AddedDevices::SaveLabels(std::vector<std::string> labels) {
  if (labels == labels_) return absl::OkStatus();
  std::string text;
  for (const std::string& label : labels) text += label + "\n";
  PETAL_RETURN_IF_ERROR(CreateDirectories(path_.parent_path()));
  PETAL_RETURN_IF_ERROR(WriteFile(path_, text));
  labels_ = std::move(labels);
  return absl::OkStatus();
}

}  // namespace petal
