#pragma once

#include <filesystem>
#include <string_view>

#include "base/status.h"

// Identifies containers: the image formats of hypervisors, archives and compressed files. A guest
// can write any signature to a raw disk, so the result only ever refuses an import.
namespace petal {

inline constexpr size_t kImageFooterSize = 512;

// Each fails for a container, with the option or command that unpacks it. `footer` is the last
// kImageFooterSize bytes of the file.
Status CheckRawHeader(const std::filesystem::path& path, std::string_view first_bytes);
Status CheckRawFooter(const std::filesystem::path& path, std::string_view footer);

// Fails for a partial last sector, which reveals almost every compressed, encrypted or truncated
// file, whether or not its format is known.
Status CheckRawSize(const std::filesystem::path& path, uint64_t size);

}  // namespace petal
