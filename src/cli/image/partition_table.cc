#include "cli/image/partition_table.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/bytes.h"

namespace petal {
namespace {

constexpr uint64_t kTableSectorSize = 512;
constexpr uint64_t kMaxSectorSize = 4096;
constexpr size_t kMbrEntriesOffset = 446;
constexpr size_t kMbrSignatureOffset = 510;
constexpr uint8_t kProtectivePartitionType = 0xee;
constexpr size_t kGptBackupSectorOffset = 32;

struct MbrEntry {
  uint8_t boot_flag;
  std::array<uint8_t, 3> first_chs;
  uint8_t type;
  std::array<uint8_t, 3> last_chs;
  uint32_t first_sector;
  uint32_t sector_count;
};

bool HasMagic(std::string_view bytes, size_t offset, std::string_view magic) {
  return offset <= bytes.size() && bytes.substr(offset).starts_with(magic);
}

}  // namespace

uint64_t GetPartitionedSize(std::string_view first_bytes) {
  if (!HasMagic(first_bytes, kMbrSignatureOffset, "\x55\xaa")) return 0;
  const ByteSpan bytes = AsBytes(first_bytes);
  // The header of a GPT is in the second sector.
  for (uint64_t sector_size = kTableSectorSize; sector_size <= kMaxSectorSize; sector_size *= 2) {
    if (bytes.size() < 2 * sector_size || !HasMagic(first_bytes, sector_size, "EFI PART")) continue;
    constexpr uint64_t kMaxSector = std::numeric_limits<uint64_t>::max() / kMaxSectorSize - 1;
    const auto last_sector =
        LoadStruct<uint64_t>(bytes.subspan(sector_size + kGptBackupSectorOffset));
    return (std::min(last_sector, kMaxSector) + 1) * sector_size;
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
