#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/files.h"

// qemu-img reads what is missing from an image as zeros: tables and data beyond the end of the
// file, and the blocks of some parents. These functions therefore follow the tables themselves.
namespace petal {

struct ContainerLayout {
  uint64_t disk_size = 0;
  // Whether the file starts with the raw disk, which qemu-img must then not interpret.
  bool is_flat = false;
};

// Named as the drivers of qemu-img.
std::vector<std::string> ListImageFormats();

// Fails unless the seekable `file` itself holds every byte on which the disk's content depends.
// `format` is one of ListImageFormats, and `name` is for messages.
StatusOr<ContainerLayout> VerifyContainerLayout(const FileDescriptor& file, const std::string& name,
                                                const std::string& format);

}  // namespace petal
