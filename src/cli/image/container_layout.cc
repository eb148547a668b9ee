#include "cli/image/container_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/units.h"
#include "cli/image/container_file.h"
#include "cli/image/image_file.h"

namespace petal {
namespace {

using namespace std::string_view_literals;  // NOLINT(google-build-using-namespace)

constexpr std::endian kBigEndian = std::endian::big;

// A range of the virtual disk, which one entry of a table maps.
struct VirtualRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

using MappingVisitor = std::function<void(VirtualRange range, std::string_view entry)>;

// Visits those entries of the table at `table_offset` that map `range`, each `unit_size` bytes of
// it. The last unit may be partial.
void VisitMappings(ContainerFile& file, uint64_t table_offset, size_t entry_size,
                   VirtualRange range, uint64_t unit_size, const MappingVisitor& visit) {
  if (!file.RequireValidField(unit_size != 0, "cluster or table size")) return;
  file.VisitEntries(
      {table_offset, DivideRoundingUp(range.length, unit_size), entry_size},
      [&](uint64_t index, std::string_view entry) {
        const uint64_t start = index * unit_size;
        visit({range.offset + start, std::min(unit_size, range.length - start)}, entry);
      });
}

bool RequireSignature(ContainerFile& file, uint64_t offset, std::string_view signature) {
  return file.RequireValidField(file.ReadBytes(offset, signature.size()) == signature, "signature");
}

bool InflatesToSize(std::string input, uint64_t size) {
  std::string output(size, '\0');
  z_stream stream{};
  stream.next_in = reinterpret_cast<Bytef*>(input.data());
  stream.avail_in = input.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  if (inflateInit2(&stream, -MAX_WBITS) != Z_OK) return false;
  inflate(&stream, Z_FINISH);
  inflateEnd(&stream);
  return stream.avail_out == 0;
}

// The entry gives the end of the data only to a sector, within which an intact file may end.
void VerifyCompressedQcow2Cluster(ContainerFile& file, uint64_t entry, uint64_t cluster_bits,
                                  bool uses_zstd) {
  const uint64_t offset_bits = 62 - (cluster_bits - 8);
  const uint64_t offset = entry & ((uint64_t{1} << offset_bits) - 1);
  const uint64_t sector_count = (entry << 2 >> 2 >> offset_bits) + 1;
  const uint64_t end = (offset / kImageSectorSize + sector_count) * kImageSectorSize;
  if (offset < file.GetSize() && file.GetSize() < end) {
    const std::string data = file.ReadBytes(offset, file.GetSize() - offset);
    if (uses_zstd ? ZSTD_isError(ZSTD_findFrameCompressedSize(data.data(), data.size())) == 0
                  : InflatesToSize(data, uint64_t{1} << cluster_bits)) {
      return;
    }
  }
  file.RequireRange(offset, end - offset);
}

ContainerLayout VerifyQcow2(ContainerFile& file) {
  constexpr uint64_t kDataFileFeature = 4;
  constexpr uint64_t kCompressionTypeFeature = 8;
  constexpr uint64_t kSubclusterFeature = 16;
  constexpr uint64_t kSubclusterCount = 32;
  constexpr uint64_t kOffsetMask = 0x00fffffffffffe00;
  constexpr uint64_t kCompressedFlag = uint64_t{1} << 62;
  constexpr uint64_t kZeroFlag = 1;
  RequireSignature(file, 0, "QFI\xfb");
  const uint64_t version = file.ReadInteger(4, 4, kBigEndian);
  const uint64_t backing_name_length = file.ReadInteger(16, 4, kBigEndian);
  const bool has_backing_file = file.ReadInteger(8, 8, kBigEndian) != 0 && backing_name_length != 0;
  const uint64_t cluster_bits = file.ReadInteger(20, 4, kBigEndian);
  const uint64_t disk_size = file.ReadInteger(24, 8, kBigEndian);
  const uint64_t l1_offset = file.ReadInteger(40, 8, kBigEndian);
  const uint64_t features = version >= 3 ? file.ReadInteger(72, 8, kBigEndian) : 0;
  file.RequireValidField(version >= 2, "version");
  file.RequireSingleFile(!has_backing_file && (features & kDataFileFeature) == 0);
  if (!file.RequireValidField(cluster_bits >= 9 && cluster_bits <= 21, "cluster size")) return {};
  const uint64_t cluster_size = uint64_t{1} << cluster_bits;
  const bool has_subclusters = (features & kSubclusterFeature) != 0;
  const size_t l2_entry_size = has_subclusters ? 16 : 8;
  const auto verify_cluster = [&](VirtualRange range, std::string_view bytes) {
    const uint64_t entry = DecodeInteger(bytes.substr(0, 8), kBigEndian);
    if ((entry & kCompressedFlag) != 0) {
      return VerifyCompressedQcow2Cluster(file, entry, cluster_bits,
                                          (features & kCompressionTypeFeature) != 0);
    }
    uint64_t length = (entry & kZeroFlag) != 0 ? 0 : cluster_size;
    if (has_subclusters) {
      const uint64_t allocation_bitmap = DecodeInteger(bytes.substr(12), kBigEndian);
      length = std::bit_width(allocation_bitmap) * cluster_size / kSubclusterCount;
    }
    if ((entry & kOffsetMask) != 0 && length != 0)
      file.RequireRange(entry & kOffsetMask, std::min(length, range.length));
  };
  VisitMappings(file, l1_offset, 8, {0, disk_size}, cluster_size / l2_entry_size * cluster_size,
                [&](VirtualRange range, std::string_view entry) {
                  if (const uint64_t offset = DecodeInteger(entry, kBigEndian) & kOffsetMask)
                    VisitMappings(file, offset, l2_entry_size, range, cluster_size, verify_cluster);
                });
  return {disk_size};
}

ContainerLayout VerifyQed(ContainerFile& file) {
  constexpr uint64_t kBackingFileFeature = 1;
  constexpr uint64_t kZeroClusterEntry = 1;
  RequireSignature(file, 0, "QED\0"sv);
  const uint64_t cluster_size = file.ReadInteger(4, 4);
  const uint64_t table_entry_count = file.ReadInteger(8, 4) * cluster_size / 8;
  file.RequireSingleFile((file.ReadInteger(16, 8) & kBackingFileFeature) == 0);
  const uint64_t l1_offset = file.ReadInteger(40, 8);
  const uint64_t disk_size = file.ReadInteger(48, 8);
  const auto verify_cluster = [&](VirtualRange range, std::string_view entry) {
    if (const uint64_t offset = DecodeInteger(entry); offset > kZeroClusterEntry)
      file.RequireRange(offset, range.length);
  };
  VisitMappings(file, l1_offset, 8, {0, disk_size}, table_entry_count * cluster_size,
                [&](VirtualRange range, std::string_view entry) {
                  if (const uint64_t offset = DecodeInteger(entry))
                    VisitMappings(file, offset, 8, range, cluster_size, verify_cluster);
                });
  return {disk_size};
}

// Only a sparse extent with an embedded descriptor that names no parent is a whole disk.
bool IsWholeVmdk(ContainerFile& file) {
  constexpr uint64_t kMaxDescriptorSize = 20 * kImageSectorSize;
  const std::string signature = file.ReadBytes(0, 4);
  if (signature == "COWD" || signature == "# Di") return false;
  RequireSignature(file, 0, "KDMV");
  const uint64_t capacity = file.ReadInteger(12, 8);
  if (!file.RequireRange(kImageSectorSize, kImageSectorSize)) return false;
  const std::string bytes = file.ReadBytes(
      kImageSectorSize, std::min(kMaxDescriptorSize, file.GetSize() - kImageSectorSize));
  std::string descriptor = absl::AsciiStrToLower(bytes.substr(0, bytes.find('\0')));
  std::erase(descriptor, ' ');
  return capacity != 0 && absl::StrContains(descriptor, "parentcid=ffffffff") &&
         !absl::StrContains(descriptor, "parentfilenamehint");
}

ContainerLayout VerifyVmdk(ContainerFile& file) {
  constexpr uint64_t kDirectoryAtEnd = ~uint64_t{0};
  constexpr uint64_t kZeroGrainEntry = 1;
  constexpr uint64_t kGrainMarkerFlag = 1 << 17;
  constexpr uint64_t kGrainMarkerSize = 12;
  file.RequireSingleFile(IsWholeVmdk(file));
  uint64_t header = 0;
  if (file.ReadInteger(56, 8) == kDirectoryAtEnd) {
    header = (DivideRoundingUp(file.GetSize(), kImageSectorSize) - 2) * kImageSectorSize;
    file.RequireValidField(file.ReadBytes(header, 4) == "KDMV", "footer");
  }
  const bool has_markers = (file.ReadInteger(header + 8, 4) & kGrainMarkerFlag) != 0;
  const uint64_t disk_size = file.ReadInteger(header + 12, 8) * kImageSectorSize;
  const uint64_t grain_size = file.ReadInteger(header + 20, 8) * kImageSectorSize;
  const uint64_t table_entry_count = file.ReadInteger(header + 44, 4);
  const uint64_t directory_offset = file.ReadInteger(header + 56, 8) * kImageSectorSize;
  const bool is_compressed = file.ReadInteger(header + 77, 2) != 0;
  const auto verify_grain = [&](VirtualRange range, std::string_view entry) {
    if (DecodeInteger(entry) <= kZeroGrainEntry) return;
    const uint64_t offset = DecodeInteger(entry) * kImageSectorSize;
    uint64_t length = range.length;
    // Without a marker, the checksum of the compressed grain reveals a truncation.
    if (is_compressed)
      length = has_markers ? kGrainMarkerSize + file.ReadInteger(offset + 8, 4) : 1;
    file.RequireRange(offset, length);
  };
  VisitMappings(file, directory_offset, 4, {0, disk_size}, table_entry_count * grain_size,
                [&](VirtualRange range, std::string_view entry) {
                  if (const uint64_t offset = DecodeInteger(entry) * kImageSectorSize)
                    VisitMappings(file, offset, 4, range, grain_size, verify_grain);
                });
  return {disk_size};
}

ContainerLayout VerifyVdi(ContainerFile& file) {
  constexpr uint64_t kFixedType = 2;
  constexpr uint64_t kDiscardedEntry = 0xfffffffe;
  RequireSignature(file, 64, "\x7f\x10\xda\xbe");
  file.RequireSingleFile(file.ReadInteger(76, 4) <= kFixedType);
  const uint64_t table_offset = file.ReadInteger(340, 4);
  const uint64_t data_offset = file.ReadInteger(344, 4);
  const uint64_t disk_size = file.ReadInteger(368, 8);
  const uint64_t block_size = file.ReadInteger(376, 4);
  // qemu-img would take that prefix of each block for data.
  file.RequireValidField(file.ReadInteger(380, 4) == 0, "size of extra block data");
  VisitMappings(file, table_offset, 4, {0, disk_size}, block_size,
                [&](VirtualRange range, std::string_view entry) {
                  if (const uint64_t index = DecodeInteger(entry); index < kDiscardedEntry)
                    file.RequireRange(data_offset + index * block_size, range.length);
                });
  return {disk_size};
}

ContainerLayout VerifyParallels(ContainerFile& file) {
  const bool is_extended = file.ReadBytes(0, 16) == "WithouFreSpacExt";
  if (!is_extended) RequireSignature(file, 0, "WithoutFreeSpace");
  const uint64_t cluster_size = file.ReadInteger(28, 4) * kImageSectorSize;
  const uint64_t entry_count = file.ReadInteger(32, 4);
  const uint64_t disk_size = file.ReadInteger(36, is_extended ? 8 : 4) * kImageSectorSize;
  const uint64_t offset_unit = is_extended ? cluster_size : kImageSectorSize;
  file.RequireValidField(entry_count * cluster_size >= disk_size, "table size");
  VisitMappings(file, 64, 4, {0, disk_size}, cluster_size,
                [&](VirtualRange range, std::string_view entry) {
                  if (const uint64_t offset = DecodeInteger(entry) * offset_unit)
                    file.RequireRange(offset, range.length);
                });
  return {disk_size};
}

struct VhdFooter {
  static constexpr uint64_t kFixedType = 2;
  static constexpr uint64_t kDynamicType = 3;
  static constexpr uint64_t kDifferencingType = 4;

  // 0 if there is no valid footer.
  uint64_t type = 0;
  uint64_t header_offset = 0;
  // The field "Current Size". The CHS geometry is that size rounded down.
  uint64_t disk_size = 0;
};

// The footers of the first releases of Virtual PC lack the last byte, which is reserved.
VhdFooter ReadVhdFooter(ContainerFile& file, uint64_t offset) {
  std::string bytes = file.ReadBytes(offset, kImageSectorSize - 1);
  const uint64_t checksum = DecodeInteger(bytes.substr(64, 4), kBigEndian);
  const ByteSpan summands = AsBytes(bytes.replace(64, 4, 4, '\0'));
  if (!bytes.starts_with("conectix") ||
      checksum != ~std::accumulate(summands.begin(), summands.end(), uint32_t{0})) {
    return {};
  }
  return {.type = DecodeInteger(bytes.substr(60, 4), kBigEndian),
          .header_offset = DecodeInteger(bytes.substr(16, 8), kBigEndian),
          .disk_size = DecodeInteger(bytes.substr(48, 8), kBigEndian)};
}

ContainerLayout VerifyVhd(ContainerFile& file) {
  constexpr uint64_t kUnallocatedEntry = 0xffffffff;
  // The guest writes the first sector of a fixed VHD, so the last sector has precedence.
  const VhdFooter first = ReadVhdFooter(file, 0);
  const uint64_t last_offset = (file.GetSize() - 1) / kImageSectorSize * kImageSectorSize;
  const bool has_room_for_footer = file.GetSize() - last_offset >= kImageSectorSize - 1;
  const VhdFooter last = has_room_for_footer ? ReadVhdFooter(file, last_offset) : VhdFooter();
  if (last.type == VhdFooter::kFixedType && last.disk_size == last_offset)
    return {.disk_size = last.disk_size, .is_flat = true};
  file.RequireSingleFile(first.type != VhdFooter::kDifferencingType &&
                         last.type != VhdFooter::kDifferencingType);
  file.RequireValidField(first.type == VhdFooter::kDynamicType, "footer");
  RequireSignature(file, first.header_offset, "cxsparse");
  const uint64_t table_offset = file.ReadInteger(first.header_offset + 16, 8, kBigEndian);
  const uint64_t block_size = file.ReadInteger(first.header_offset + 32, 4, kBigEndian);
  const uint64_t bitmap_sector_count =
      DivideRoundingUp(block_size / kImageSectorSize / 8, kImageSectorSize);
  VisitMappings(file, table_offset, 4, {0, first.disk_size}, block_size,
                [&](VirtualRange range, std::string_view entry) {
                  const uint64_t sector = DecodeInteger(entry, kBigEndian);
                  if (sector == kUnallocatedEntry) return;
                  file.RequireRange((sector + bitmap_sector_count) * kImageSectorSize,
                                    range.length);
                });
  return {first.disk_size};
}

// Returns the offset field, of `width` bytes, of the entry `guid` in a region or metadata table.
uint64_t FindVhdxOffset(ContainerFile& file, const ContainerFile::Table& table,
                        std::string_view guid, size_t width) {
  uint64_t offset = 0;
  file.VisitEntries(table, [&](uint64_t, std::string_view entry) {
    if (entry.starts_with(guid)) offset = DecodeInteger(entry.substr(guid.size(), width));
  });
  file.RequireValidField(offset != 0, "region or metadata table");
  return offset;
}

ContainerLayout VerifyVhdx(ContainerFile& file) {
  constexpr auto kTableGuid = "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08"sv;
  constexpr auto kMetadataGuid =
      "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e"sv;
  constexpr auto kParametersGuid =
      "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b"sv;
  constexpr auto kSizeGuid = "\x24\x42\xa5\x2f\x1b\xcd\x76\x48\xb2\x11\x5d\xbe\xd8\x3b\xf4\xb8"sv;
  constexpr uint64_t kRegionTableOffset = 192 * kKiB;
  constexpr uint64_t kHasParentFlag = 2;
  constexpr uint64_t kStateMask = 7;
  constexpr uint64_t kFullyPresentState = 6;
  // For sectors of 512 bytes; qemu-img refuses others.
  constexpr uint64_t kVhdxChunkSize = 4 * kGiB;
  RequireSignature(file, 0, "vhdxfile");
  const ContainerFile::Table regions{kRegionTableOffset + 16,
                                     file.ReadInteger(kRegionTableOffset + 8, 4), 32};
  const uint64_t table_offset = FindVhdxOffset(file, regions, kTableGuid, 8);
  const uint64_t metadata = FindVhdxOffset(file, regions, kMetadataGuid, 8);
  const ContainerFile::Table items{metadata + 32, file.ReadInteger(metadata + 10, 2), 32};
  const uint64_t parameters = metadata + FindVhdxOffset(file, items, kParametersGuid, 4);
  const uint64_t block_size = file.ReadInteger(parameters, 4);
  file.RequireSingleFile((file.ReadInteger(parameters + 4, 4) & kHasParentFlag) == 0);
  const uint64_t disk_size =
      file.ReadInteger(metadata + FindVhdxOffset(file, items, kSizeGuid, 4), 8);
  if (!file.RequireValidField(block_size >= kMiB, "block size")) return {};
  const auto verify_block = [&](VirtualRange range, std::string_view bytes) {
    if (const uint64_t entry = DecodeInteger(bytes); (entry & kStateMask) == kFullyPresentState)
      file.RequireRange(entry / kMiB * kMiB, range.length);
  };
  // The entry of a sector bitmap follows the entries of each chunk.
  const uint64_t chunk_table_size = (kVhdxChunkSize / block_size + 1) * 8;
  const uint64_t chunk_count = DivideRoundingUp(disk_size, kVhdxChunkSize);
  for (uint64_t chunk = 0; chunk < chunk_count && file.GetStatus().ok(); ++chunk) {
    const uint64_t start = chunk * kVhdxChunkSize;
    VisitMappings(file, table_offset + chunk * chunk_table_size, 8,
                  {start, std::min(kVhdxChunkSize, disk_size - start)}, block_size, verify_block);
  }
  return {disk_size};
}

struct ContainerFormat {
  std::string_view name;
  ContainerLayout (*verify_layout)(ContainerFile&);
};

constexpr ContainerFormat kContainerFormats[] = {{"qcow2", VerifyQcow2},
                                                 {"vmdk", VerifyVmdk},
                                                 {"vdi", VerifyVdi},
                                                 {"vpc", VerifyVhd},
                                                 {"vhdx", VerifyVhdx},
                                                 {"qed", VerifyQed},
                                                 {"parallels", VerifyParallels}};

}  // namespace

std::vector<std::string> ListImageFormats() {
  std::vector<std::string> names;
  for (const ContainerFormat& format : kContainerFormats) names.emplace_back(format.name);
  return names;
}

StatusOr<ContainerLayout> VerifyContainerLayout(const FileDescriptor& file, const std::string& name,
                                                const std::string& format) {
  const auto* entry = std::ranges::find(kContainerFormats, format, &ContainerFormat::name);
  PETAL_CHECK(entry != std::end(kContainerFormats));
  ContainerFile container(file, name, format);
  const ContainerLayout layout = entry->verify_layout(container);
  PETAL_RETURN_IF_ERROR(container.GetStatus());
  return layout;
}

}  // namespace petal
