#include "cli/image/image_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/bytes.h"

namespace petal {
namespace {

constexpr uint64_t kTableSectorSize = 512;
constexpr size_t kMbrEntriesOffset = 446;
constexpr size_t kMbrSignatureOffset = 510;
constexpr uint8_t kProtectivePartitionType = 0xee;
constexpr size_t kGptBackupSectorOffset = kTableSectorSize + 32;

struct MbrEntry {
  uint8_t boot_flag;
  std::array<uint8_t, 3> first_chs;
  uint8_t type;
  std::array<uint8_t, 3> last_chs;
  uint32_t first_sector;
  uint32_t sector_count;
};

struct Format {
  std::string_view magic;
  const char* name;
  const char* converter = "qemu-img convert -O raw";
  size_t offset = 0;
};

constexpr Format kFormats[] = {
    {"QFI\xfb", "qcow2"},
    {{"QED\0", 4}, "QED"},
    {"KDMV", "VMDK"},
    {"# Disk DescriptorFile", "VMDK"},
    {"conectix", "VHD"},
    {"vhdxfile", "VHDX"},
    {.magic = "\x7f\x10\xda\xbe", .name = "VDI", .offset = 64},
    {"\x1f\x8b\x08", "gzip", "gzip -d"},
    {"\xfd\x37zXZ", "xz", "xz -d"},
    {"\x28\xb5\x2f\xfd", "zstd", "zstd -d"},
    {"1AY&SY", "bzip2", "bzip2 -d", 4},
    {"PK\x03\x04", "zip", "unzip"},
    {"ustar", "tar", "tar -xf", 257},
};

bool HasMagic(std::string_view bytes, size_t offset, std::string_view magic) {
  return offset <= bytes.size() && bytes.substr(offset).starts_with(magic);
}

}  // namespace

Status CheckIsRawImage(const std::filesystem::path& path, std::string_view first_bytes) {
  for (const Format& format : kFormats) {
    if (!HasMagic(first_bytes, format.offset, format.magic)) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} has the {} format, not raw; convert it with `{}`, or add --raw to import "
                    "its bytes unchanged",
                    path.string(), format.name, format.converter));
  }
  return absl::OkStatus();
}

uint64_t GetPartitionedSize(std::string_view first_bytes) {
  if (!HasMagic(first_bytes, kMbrSignatureOffset, "\x55\xaa")) return 0;
  const ByteSpan bytes = AsBytes(first_bytes);
  if (bytes.size() >= 2 * kTableSectorSize && HasMagic(first_bytes, kTableSectorSize, "EFI PART")) {
    constexpr uint64_t kMaxSector = std::numeric_limits<uint64_t>::max() / kTableSectorSize - 1;
    const auto last_sector = LoadStruct<uint64_t>(bytes.subspan(kGptBackupSectorOffset));
    return (std::min(last_sector, kMaxSector) + 1) * kTableSectorSize;
  }
  uint64_t end_sector = 0;
  for (const MbrEntry& entry :
       LoadStruct<std::array<MbrEntry, 4>>(bytes.subspan(kMbrEntriesOffset))) {
    // The boot sector of a file system has the same signature, and code or text in these bytes.
    if (entry.boot_flag != 0 && entry.boot_flag != 0x80) return 0;
    if (entry.type == 0 || entry.type == kProtectivePartitionType) continue;
    end_sector = std::max(end_sector, uint64_t{entry.first_sector} + entry.sector_count);
  }
  return end_sector * kTableSectorSize;
}

}  // namespace petal
