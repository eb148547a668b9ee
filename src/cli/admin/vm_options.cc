#include "cli/admin/vm_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "cli/output.h"

namespace petal {
namespace {

// For an outage of 600 s, the gateway's start, and QEMU's 16 s between two attempts.
constexpr int kReconnectDelaySeconds = 630;
// The shortest that QEMU 7.2 accepts.
constexpr int kVhostUserReconnectSeconds = 1;
constexpr int kOpenTimeoutSeconds = 60;
constexpr size_t kMaxNodeNameLength = 31;
constexpr size_t kVirtioSerialLength = 20;

struct QemuOption {
  std::string flag;
  // An object of scalars.
  Json properties;
};

bool IsSnapshot(const VmDisk& disk) { return disk.name.find('@') != std::string::npos; }

// The gateway gives a vhost-user device the same serial number, but libvirt rejects '@'.
std::string GetSerialNumber(const VmDisk& disk) {
  return absl::StrReplaceAll(disk.name.substr(0, kVirtioSerialLength), {{"@", "+"}});
}

// Returns a QEMU identifier that differs between the disks of one VM.
std::string GetNodeName(const VmDisk& disk) {
  std::string name = "petal-" + disk.name;
  if (name.size() <= kMaxNodeNameLength && !IsSnapshot(disk)) return name;
  return fmt::format("petal-{:016x}", XXH3_64bits(name.data(), name.size()));
}

std::vector<QemuOption> ListQemuOptions(const VmDisk& disk) {
  const std::string node_name = GetNodeName(disk);
  std::vector<QemuOption> options;
  if (disk.UsesVhostUser()) {
    options.push_back({"-chardev",
                       {{"backend", "socket"},
                        {"id", node_name},
                        {"path", disk.address.unix_path},
                        {"reconnect", kVhostUserReconnectSeconds}}});
    options.push_back({"-device", {{"driver", "vhost-user-blk-pci"}, {"chardev", node_name}}});
    return options;
  }
  Json node = {
      {"driver", "nbd"}, {"node-name", node_name}, {"export", disk.endpoint.export_name()}};
  if (disk.address.IsUnix()) {
    node.update({{"server.type", "unix"}, {"server.path", disk.address.unix_path}});
  } else {
    node.update({{"server.type", "inet"},
                 {"server.host", disk.address.host},
                 {"server.port", disk.address.port},
                 // Otherwise QEMU waits for ever for a reply from a host that has restarted.
                 {"server.keep-alive", "on"}});
  }
  if (disk.endpoint.uses_tls()) {
    node["tls-creds"] = node_name + "-tls";
    options.push_back({"-object",
                       {{"qom-type", "tls-creds-x509"},
                        {"id", node["tls-creds"]},
                        {"endpoint", "client"},
                        {"dir", disk.tls_directory}}});
  }
  node.update({{"reconnect-delay", kReconnectDelaySeconds},
               {"open-timeout", kOpenTimeoutSeconds},
               {"cache.direct", "on"},
               {"discard", "unmap"}});
  if (IsSnapshot(disk)) node["read-only"] = "on";
  options.push_back({"-blockdev", node});
  options.push_back({"-device",
                     {{"driver", "virtio-blk-pci"},
                      {"drive", node_name},
                      {"serial", GetSerialNumber(disk)},
                      {"physical_block_size", kBlockSize},
                      {"werror", "stop"},
                      {"rerror", "stop"}}});
  return options;
}

std::string FormatKeyValues(const Json& properties) {
  std::vector<std::string> pairs;
  for (const auto& [key, value] : properties.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
    pairs.push_back(key + "=" + absl::StrReplaceAll(text, {{",", ",,"}}));
  }
  return absl::StrJoin(pairs, ",");
}

std::string QuoteForShell(const std::string& word) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("@%+=:,./_~-").find(character) != std::string_view::npos;
  };
  if (std::ranges::all_of(word, is_plain)) return word;
  return "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
}

// The result is for an attribute in single quotes.
std::string EscapeXml(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {"'", "&apos;"}, {"\n", "&#10;"}, {"\t", "&#9;"}});
}

}  // namespace

std::string FormatQemuOptions(const VmDisk& disk) {
  std::vector<std::string> words;
  for (const QemuOption& option : ListQemuOptions(disk)) {
    words.push_back(option.flag);
    words.push_back(QuoteForShell(FormatKeyValues(option.properties)));
  }
  return absl::StrJoin(words, " ");
}

std::string FormatLibvirtXml(const VmDisk& disk) {
  if (disk.UsesVhostUser()) return FormatLibvirtDisk(disk);
  std::string text = "<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>\n";
  for (const QemuOption& option : ListQemuOptions(disk)) {
    // QEMU creates key=value devices before JSON ones, so they would take libvirt's PCI slots.
    const std::string value =
        option.flag == "-device" ? option.properties.dump() : FormatKeyValues(option.properties);
    text += fmt::format("  <qemu:arg value='{}'/>\n  <qemu:arg value='{}'/>\n", option.flag,
                        EscapeXml(value));
  }
  return text + "</qemu:commandline>";
}

std::string FormatLibvirtDisk(const VmDisk& disk) {
  if (disk.UsesVhostUser()) {
    return fmt::format(R"(<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw'/>
  <source type='unix' path='{}'>
    <reconnect enabled='yes' timeout='{}'/>
  </source>
  <target dev='{}' bus='virtio'/>
</disk>)",
                       EscapeXml(disk.address.unix_path), kVhostUserReconnectSeconds,
                       EscapeXml(disk.target_device));
  }
  const std::string host =
      disk.address.IsUnix()
          ? fmt::format("transport='unix' socket='{}'", EscapeXml(disk.address.unix_path))
          : fmt::format("name='{}' port='{}'", EscapeXml(disk.address.host), disk.address.port);
  return fmt::format(
      R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap'
          error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'{}>
    <host {}/>
    <reconnect delay='{}'/>
  </source>
  <blockio physical_block_size='{}'/>
  <target dev='{}' bus='virtio'/>
  <serial>{}</serial>{}
</disk>)",
      EscapeXml(disk.endpoint.export_name()), disk.endpoint.uses_tls() ? " tls='yes'" : "", host,
      kReconnectDelaySeconds, kBlockSize, EscapeXml(disk.target_device), GetSerialNumber(disk),
      IsSnapshot(disk) ? "\n  <readonly/>" : "");
}

}  // namespace petal
