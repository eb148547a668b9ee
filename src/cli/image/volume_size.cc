#include "cli/image/volume_size.h"

#include <algorithm>
#include <limits>

#include "cli/image/container_file.h"

namespace petal {
namespace {

// Bytes beyond the end count as absent, so a field there is 0.
class Superblock {
 public:
  Superblock(std::string_view image, size_t offset)
      : bytes_(image.substr(std::min(offset, image.size()))) {}

  bool HasMagic(size_t offset, std::string_view magic) const {
    return offset <= bytes_.size() && bytes_.substr(offset).starts_with(magic);
  }
  uint64_t ReadInteger(size_t offset, size_t width, std::endian order = std::endian::little) const {
    return offset + width <= bytes_.size() ? DecodeInteger(bytes_.substr(offset, width), order) : 0;
  }
  // Returns 0 for an exponent that no block size has.
  uint64_t ReadPowerOfTwo(size_t offset, size_t width) const {
    constexpr uint64_t kMaxExponent = 16;
    const uint64_t exponent = ReadInteger(offset, width);
    return exponent <= kMaxExponent ? uint64_t{1} << exponent : 0;
  }

 private:
  std::string_view bytes_;
};

uint64_t MultiplySaturating(uint64_t block_count, uint64_t block_size) {
  uint64_t size = 0;
  return __builtin_mul_overflow(block_count, block_size, &size)
             ? std::numeric_limits<uint64_t>::max()
             : size;
}

uint64_t GetExtSize(std::string_view image) {
  constexpr uint64_t k64BitFeature = 0x80;
  const Superblock block(image, 1024);
  if (!block.HasMagic(0x38, "\x53\xef")) return 0;
  uint64_t block_count = block.ReadInteger(0x4, 4);
  if ((block.ReadInteger(0x60, 4) & k64BitFeature) != 0)
    block_count |= block.ReadInteger(0x150, 4) << 32;
  return MultiplySaturating(block_count, 1024 * block.ReadPowerOfTwo(0x18, 4));
}

uint64_t GetXfsSize(std::string_view image) {
  const Superblock block(image, 0);
  if (!block.HasMagic(0, "XFSB")) return 0;
  return MultiplySaturating(block.ReadInteger(8, 8, std::endian::big),
                            block.ReadInteger(4, 4, std::endian::big));
}

// That of this device, because the file system can have others.
uint64_t GetBtrfsSize(std::string_view image) {
  const Superblock block(image, 0x10000);
  return block.HasMagic(0x40, "_BHRfS_M") ? block.ReadInteger(0xd1, 8) : 0;
}

uint64_t GetIsoSize(std::string_view image) {
  const Superblock block(image, 0x8000);
  if (!block.HasMagic(0, "\001CD001")) return 0;
  return block.ReadInteger(80, 4) * block.ReadInteger(128, 2);
}

// Also of exFAT and NTFS.
uint64_t GetFatSize(std::string_view image) {
  const Superblock block(image, 0);
  if (block.HasMagic(3, "EXFAT   "))
    return MultiplySaturating(block.ReadInteger(72, 8), block.ReadPowerOfTwo(108, 1));
  const uint64_t sector_size = block.ReadInteger(11, 2);
  if (block.HasMagic(3, "NTFS    "))
    return MultiplySaturating(block.ReadInteger(40, 8), sector_size);
  if (!block.HasMagic(54, "FAT1") && !block.HasMagic(82, "FAT32")) return 0;
  const uint64_t short_count = block.ReadInteger(19, 2);
  return sector_size * (short_count != 0 ? short_count : block.ReadInteger(32, 4));
}

uint64_t GetSquashfsSize(std::string_view image) {
  const Superblock block(image, 0);
  return block.HasMagic(0, "hsqs") && block.ReadInteger(28, 2) == 4 ? block.ReadInteger(40, 8) : 0;
}

uint64_t GetErofsSize(std::string_view image) {
  const Superblock block(image, 1024);
  if (!block.HasMagic(0, "\xe2\xe1\xf5\xe0")) return 0;
  return block.ReadInteger(36, 4) * block.ReadPowerOfTwo(12, 1);
}

uint64_t GetF2fsSize(std::string_view image) {
  const Superblock block(image, 1024);
  if (!block.HasMagic(0, "\x10\x20\xf5\xf2")) return 0;
  return MultiplySaturating(block.ReadInteger(36, 8), block.ReadPowerOfTwo(16, 4));
}

// The label of a physical volume is in one of the first four sectors.
uint64_t GetLvmSize(std::string_view image) {
  constexpr size_t kUuidLength = 32;
  for (const size_t offset : {0, 512, 1024, 1536}) {
    const Superblock label(image, offset);
    if (label.HasMagic(0, "LABELONE") && label.HasMagic(24, "LVM2 001"))
      return label.ReadInteger(label.ReadInteger(20, 4) + kUuidLength, 8);
  }
  return 0;
}

}  // namespace

uint64_t GetVolumeSize(std::string_view first_bytes) {
  // Ascending by the superblock's offset, because a later one may remain from an earlier format.
  for (const auto get_size : {GetXfsSize, GetFatSize, GetSquashfsSize, GetLvmSize, GetExtSize,
                              GetErofsSize, GetF2fsSize, GetIsoSize, GetBtrfsSize}) {
    if (const uint64_t size = get_size(first_bytes); size != 0) return size;
  }
  return 0;
}

}  // namespace petal
