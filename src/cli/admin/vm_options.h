#pragma once

#include <string>

#include "protocol/map.pb.h"
#include "runtime/address.h"

namespace petal {

// What a VM needs to know of an attachment. docs/qemu.md explains each option.
struct VmDisk {
  bool UsesVhostUser() const {
    return endpoint.attachment().protocol() == pb::Attachment::VHOST_USER;
  }

  // "DISK" or "DISK@SNAPSHOT".
  std::string name;
  pb::Endpoint endpoint;
  // The parsed `endpoint.address`.
  Address address;
  // Holds the nbd-client credential on the VM's host, if `endpoint.uses_tls`.
  std::string tls_directory;
  // libvirt's name for the disk, which is unique in a domain.
  std::string target_device;
};

// Returns one line of QEMU options. Only an argument that needs it is quoted for the shell.
std::string FormatQemuOptions(const VmDisk& disk);

// Returns the element that reconnects with libvirt 9.0: <disk> for vhost-user, and
// <qemu:commandline> for NBD.
std::string FormatLibvirtXml(const VmDisk& disk);

// Returns a <disk> element for libvirt's <devices>. For NBD, version 9.0 ignores its <reconnect>.
std::string FormatLibvirtDisk(const VmDisk& disk);

}  // namespace petal
