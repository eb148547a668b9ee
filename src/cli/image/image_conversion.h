#pragma once

#include <filesystem>
#include <string>

#include "runtime/files.h"

namespace petal {

// Returns a sparse file without a name in $TMPDIR or /var/tmp, with the content of the disk that
// the seekable `source` holds in `format`. Fails if `source` is damaged, is truncated or refers to
// another file. `path` is for messages.
StatusOr<FileDescriptor> ConvertToRaw(const FileDescriptor& source,
                                      const std::filesystem::path& path, const std::string& format);

}  // namespace petal
