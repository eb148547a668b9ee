#pragma once

#include <string>

#include "protocol/map.pb.h"
#include "runtime/address.h"

namespace petal {

// What a VM needs to know of an attachment. docs/qemu.md explains each option.
struct VmDisk {
  // "DISK" or "DISK@SNAPSHOT".
  std::string name;
  pb::Endpoint endpoint;
  // The parsed `endpoint.address`.
  Address address;
  // Holds the nbd-client credential on the VM's host, if `endpoint.uses_tls`.
  std::string tls_directory;
};

// Returns one line of QEMU options. Only an argument that needs it is quoted for the shell.
std::string FormatQemuOptions(const VmDisk& disk);

// Returns a <qemu:commandline> element for a libvirt <domain>.
std::string FormatLibvirtCommandLine(const VmDisk& disk);

// Returns a <disk> element for libvirt's <devices>. libvirt ignores its <reconnect> before 9.2.
std::string FormatLibvirtDisk(const VmDisk& disk);

}  // namespace petal
