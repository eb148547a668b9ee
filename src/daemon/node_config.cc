#include "daemon/node_config.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/parse.h"
#include "blockstore/device_format.h"
#include "daemon/config_reader.h"
#include "metadata/commands/commands.h"

namespace petal {
namespace {

constexpr uint32_t kMaxGatewayThreadCount = 64;

// Indexed by FileAllocation.
constexpr std::array<const char*, 3> kAllocationNames = {"preallocated", "sparse", "prewritten"};
constexpr const char* kNoAddress = "off";

// `key` selects an interface to listen on.
void RejectImplicitLoopback(ConfigReader& reader, const std::string& key, const std::string& host) {
  const std::string loopback = FindImplicitLoopback(host);
  if (loopback.empty()) return;
  reader.Reject(key, fmt::format("'{}' resolves to {} here, which other machines cannot reach; use "
                                 "an IP address, or correct /etc/hosts",
                                 host, loopback));
}

void ReadAddress(ConfigReader& reader, TcpAddress& address, std::string& listen_host) {
  std::string text = address.Format();
  reader.Read("address", text);
  const StatusOr<TcpAddress> parsed = ParseTcpAddress(text);
  reader.Check("address", parsed.status());
  if (parsed.ok()) address = *parsed;
  if (address.host == "0.0.0.0" || address.host == "[::]") {
    reader.Reject("address", "other nodes cannot connect to a wildcard; put it in listen_host");
  }
  reader.Read("listen_host", listen_host);
  if (!listen_host.empty()) return RejectImplicitLoopback(reader, "listen_host", listen_host);
  // Other machines resolve the name to one of this machine's other addresses.
  const std::string loopback = FindImplicitLoopback(address.host);
  if (loopback.empty()) return;
  listen_host = loopback.find(':') == std::string::npos ? "0.0.0.0" : "[::]";
  spdlog::warn(
      "'{}' resolves to {} here, so this server listens on all interfaces; set listen_host to "
      "choose one",
      address.host, loopback);
}

void ReadMetricsAddress(ConfigReader& reader, std::string& address) {
  reader.Read("metrics_address", address);
  if (address == kNoAddress) return address.clear();
  const StatusOr<TcpAddress> parsed = ParseTcpAddress(address);
  if (parsed.ok()) return RejectImplicitLoopback(reader, "metrics_address", parsed->host);
  reader.Reject("metrics_address", R"(expected "IP:PORT", "[IPV6]:PORT" or "off")");
}

void ReadDirectory(ConfigReader& reader, const std::string& key, std::filesystem::path& directory) {
  std::string text = directory;
  reader.Read(key, text);
  directory = reader.ResolvePath(key, text);
}

void ReadDevices(ConfigReader& reader, std::vector<DeviceConfig>& devices) {
  std::vector<std::string> labels;
  reader.ReadRequired("devices", labels);
  std::set<std::filesystem::path> paths;
  for (const std::string& label : labels) {
    devices.push_back({.label = label, .path = reader.ResolvePath("devices", label)});
    if (!paths.insert(devices.back().path).second) {
      reader.Reject("devices", fmt::format("'{}' appears twice; remove one", label));
    }
  }
}

void ReadDeviceFiles(ConfigReader& reader, DeviceFileConfig& files) {
  reader.ReadSize("device_files.size", files.size);
  if (files.size != 0 && files.size < blockstore::kMinDeviceSize) {
    reader.Reject("device_files.size",
                  fmt::format("{} bytes is below the minimum of {}; add a unit, as in \"100G\"",
                              files.size, FormatSize(blockstore::kMinDeviceSize)));
  }
  // Version 0.3.0 wrote this key into every local cluster. It has no effect.
  bool reformat_if_damaged = false;
  reader.Read("device_files.reformat_if_damaged", reformat_if_damaged);
  std::string allocation = kAllocationNames[0];
  reader.Read("device_files.allocation", allocation);
  const auto* const name = std::ranges::find(kAllocationNames, allocation);
  if (name == kAllocationNames.end()) {
    reader.Reject("device_files.allocation",
                  fmt::format("expected one of {}", fmt::join(kAllocationNames, ", ")));
  } else {
    files.allocation = static_cast<FileAllocation>(name - kAllocationNames.begin());
  }
}

// Each returns a "KEY = VALUE" line, or nothing for an empty or zero value.
std::string FormatKey(const char* key, const std::string& value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, FormatToml(value));
}
std::string FormatKey(const char* key, uint64_t value) {
  return value == 0 ? "" : fmt::format("{} = {}\n", key, value);
}

std::string FormatMetricsAddress(const std::string& address) {
  return FormatKey("metrics_address", address.empty() ? kNoAddress : address);
}

}  // namespace

StatusOr<MetadataConfig> LoadMetadataConfig(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::Open(path));
  MetadataConfig config;
  reader.Require("address");
  ReadAddress(reader, config.address, config.listen_host);
  ReadDirectory(reader, "data_directory", config.data_directory);
  ReadMetricsAddress(reader, config.metrics_address);
  PETAL_RETURN_IF_ERROR(reader.Finish());
  return config;
}

StatusOr<StorageConfig> LoadStorageConfig(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::Open(path));
  StorageConfig config;
  reader.ReadRequired("name", config.name);
  reader.Read("rack", config.rack);
  reader.Check("rack", ValidateName("rack", config.rack));
  ReadAddress(reader, config.address, config.listen_host);
  ReadMetricsAddress(reader, config.metrics_address);
  ReadDevices(reader, config.devices);
  ReadDeviceFiles(reader, config.device_files);
  config.config_directory = std::filesystem::absolute(path).parent_path();
  // systemd sets it.
  const char* const unit_directory = std::getenv("STATE_DIRECTORY");
  config.state_directory = unit_directory != nullptr ? unit_directory : config.config_directory;
  ReadDirectory(reader, "state_directory", config.state_directory);
  reader.Read("threads", config.thread_count);
  if (!config.devices.empty() && config.thread_count > config.devices.size()) {
    reader.Reject("threads",
                  fmt::format("each thread needs a device; use at most {}", config.devices.size()));
  }
  if (config.address.port + config.thread_count - 1 > kMaxPort) {
    reader.Reject("address", "the last thread's port would exceed 65535; use a lower port");
  }
  reader.ReadSize("index_memory", config.index_memory_bytes);
  uint32_t operations_per_second = 0;
  reader.Read("rate_limit.operations_per_second", operations_per_second);
  config.rate_limit.operations_per_second = operations_per_second;
  reader.ReadSize("rate_limit.bytes_per_second", config.rate_limit.bytes_per_second);
  PETAL_RETURN_IF_ERROR(reader.Finish());
  return config;
}

StatusOr<GatewayConfig> LoadGatewayConfig(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::Open(path));
  GatewayConfig config;
  reader.ReadRequired("name", config.name);
  ReadDirectory(reader, "runtime_directory", config.runtime_directory);
  // systemd sets it. Gateways with runtime directories of their own must not share it.
  const char* const unit_directory = std::getenv("STATE_DIRECTORY");
  const bool uses_unit_directory =
      unit_directory != nullptr && config.runtime_directory == GatewayConfig().runtime_directory;
  config.state_directory = uses_unit_directory ? unit_directory : config.runtime_directory;
  ReadDirectory(reader, "state_directory", config.state_directory);
  ReadMetricsAddress(reader, config.metrics_address);
  reader.Read("nbd_group_access", config.nbd_group_access);
  reader.Read("polling", config.allows_polling);
  reader.Read("socket_workers", config.uses_socket_workers);
  reader.Read("nbd_address", config.nbd_address);
  reader.Read("nbd_tls", config.nbd_tls);
  reader.Read("threads", config.thread_count);
  if (config.thread_count > kMaxGatewayThreadCount) {
    reader.Reject("threads", fmt::format("use at most {}", kMaxGatewayThreadCount));
  }
  constexpr std::string_view kUnixPrefix = "unix:";
  if (config.nbd_address.starts_with(kUnixPrefix)) {
    config.nbd_address =
        "unix:" +
        reader.ResolvePath("nbd_address", config.nbd_address.substr(kUnixPrefix.size())).string();
  } else if (const StatusOr<TcpAddress> parsed = ParseTcpAddress(config.nbd_address); parsed.ok()) {
    RejectImplicitLoopback(reader, "nbd_address", parsed->host);
  } else {
    reader.Reject("nbd_address", R"(expected "unix:PATH" or "HOST:PORT")");
  }
  reader.Read("nbd_multi_conn", config.nbd_multi_conn);
  PETAL_RETURN_IF_ERROR(reader.Finish());
  return config;
}

std::string FormatNodeConfig(const MetadataConfig& config) {
  return FormatKey("address", config.address.Format()) +
         FormatKey("listen_host", config.listen_host) +
         FormatMetricsAddress(config.metrics_address) +
         FormatKey("data_directory", config.data_directory);
}

std::string FormatNodeConfig(const StorageConfig& config) {
  std::vector<std::string> labels;
  labels.reserve(config.devices.size());
  for (const DeviceConfig& device : config.devices) labels.push_back(device.label);
  const DeviceFileConfig& files = config.device_files;
  std::string text = FormatKey("name", config.name);
  text += FormatKey("rack", config.rack);
  text += FormatKey("address", config.address.Format());
  text += FormatKey("listen_host", config.listen_host);
  text += FormatMetricsAddress(config.metrics_address);
  text += FormatKey("threads", config.thread_count);
  text += fmt::format("devices = {}\n\n[device_files]\n", FormatToml(labels));
  text += FormatKey("size", files.size);
  text += FormatKey("allocation", kAllocationNames[static_cast<size_t>(files.allocation)]);
  text += "\n[rate_limit]\n";
  text += FormatKey("operations_per_second", config.rate_limit.operations_per_second);
  text += FormatKey("bytes_per_second", config.rate_limit.bytes_per_second);
  return text;
}

std::string FormatNodeConfig(const GatewayConfig& config) {
  return FormatKey("name", config.name) + FormatKey("runtime_directory", config.runtime_directory) +
         FormatMetricsAddress(config.metrics_address) + FormatKey("threads", config.thread_count) +
         FormatKey("nbd_address", config.nbd_address) + (config.nbd_tls ? "nbd_tls = true\n" : "") +
         (config.nbd_group_access ? "nbd_group_access = true\n" : "") +
         (config.nbd_multi_conn ? "nbd_multi_conn = true\n" : "") +
         (config.allows_polling ? "" : "polling = false\n") +
         (config.uses_socket_workers ? "" : "socket_workers = false\n");
}

TcpAddress GetListenAddress(const TcpAddress& address, const std::string& listen_host) {
  return {.host = listen_host.empty() ? address.host : listen_host, .port = address.port};
}

}  // namespace petal
