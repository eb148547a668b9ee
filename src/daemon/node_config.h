#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "daemon/address.h"
#include "runtime/rate_limited_device.h"

namespace petal {

// The node configuration files, which docs/configuration.md describes. Loading makes directories
// absolute. Formatting returns a file that loads as the same configuration.

struct MetadataConfig {
  TcpAddress address{"127.0.0.1", 7400};
  // Replaces the host of `address` for listening, unless empty.
  std::string listen_host;
  std::filesystem::path data_directory = "/var/lib/petal/metadata";
  // "IP:PORT" of the Prometheus endpoint; empty for none. The other roles have the same field.
  std::string metrics_address = "127.0.0.1:7390";
};

enum class FileAllocation { kPreallocated, kSparse, kPrewritten };

// How a storage server treats devices that are regular files.
struct DeviceFileConfig {
  // A missing file is created with this size, unless it is 0.
  uint64_t size = 0;
  FileAllocation allocation = FileAllocation::kPreallocated;
};

struct DeviceConfig {
  // The path as the file spells it, so that it is the same after the node's directory has moved.
  std::string label;
  std::filesystem::path path;
  // It is from `server add-device`, and not from the configuration file.
  bool is_added = false;
};

struct StorageConfig {
  std::string name;
  std::string rack;
  // Thread i listens on address.port + i, and serves every device whose index modulo
  // `thread_count` is i.
  TcpAddress address{"127.0.0.1", 7410};
  std::string listen_host;
  uint32_t thread_count = 1;
  std::vector<DeviceConfig> devices;
  DeviceFileConfig device_files;
  DeviceRateLimit rate_limit;
  // See MemoryBudget::target_bytes.
  uint64_t index_memory_bytes = 14 * kGiB;
  std::string metrics_address = "127.0.0.1:7391";
  // For the list of added devices. LoadStorageConfig chooses the default.
  std::filesystem::path state_directory;
  // The base of relative paths.
  std::filesystem::path config_directory;

  DeviceConfig DescribeAddedDevice(const std::string& label) const {
    return {label, (config_directory / label).lexically_normal(), /*is_added=*/true};
  }
};

struct GatewayConfig {
  std::string name;
  std::filesystem::path runtime_directory = "/run/petal";
  // For the files that must survive a reboot. LoadGatewayConfig chooses the default.
  std::filesystem::path state_directory;
  // "unix:PATH" or "HOST:PORT". Empty selects a socket in `runtime_directory`.
  std::string nbd_address;
  // Lets the gateway's group open a unix socket too.
  bool nbd_group_access = false;
  // Requires TLS from NBD clients on a loopback address too.
  bool nbd_tls = false;
  // No NBD client uses a proxy, so several connections may write to the same bytes.
  bool nbd_multi_conn = false;
  // 0 chooses by the number of cores.
  uint32_t thread_count = 0;
  bool allows_polling = true;
  bool uses_socket_workers = true;
  std::string metrics_address = "127.0.0.1:7392";
};

StatusOr<MetadataConfig> LoadMetadataConfig(const std::filesystem::path& path);
StatusOr<StorageConfig> LoadStorageConfig(const std::filesystem::path& path);
StatusOr<GatewayConfig> LoadGatewayConfig(const std::filesystem::path& path);

std::string FormatNodeConfig(const MetadataConfig& config);
std::string FormatNodeConfig(const StorageConfig& config);
std::string FormatNodeConfig(const GatewayConfig& config);

// Returns `address` with `listen_host` as its host, unless that is empty.
TcpAddress GetListenAddress(const TcpAddress& address, const std::string& listen_host);

}  // namespace petal
