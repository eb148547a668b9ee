// The input lists the blocks of a device: a 16-bit index, a 16-bit size and the leading bytes of
// each. A store that opens is then read, changed and opened again.

#include "blockstore/byte_codec.h"
#include "fuzz/driver.h"
#include "unit/blockstore/store_host.h"

// These replace the library's functions, so that a changed block still matches its checksum.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" uint64_t XXH3_64bits_withSeed(const void*, size_t, uint64_t) {
  return 0x5151515151515151;
}
extern "C" uint64_t XXH3_64bits_withSeed_dispatch(const void*, size_t, uint64_t) {
  return XXH3_64bits_withSeed(nullptr, 0, 0);
}
// NOLINTEND(readability-identifier-naming)

namespace petal::fuzz {
namespace {

using blockstore::StoreHost;

constexpr uint64_t kDeviceSize = 4 * kMiB;
constexpr BlockRange kAllBlocks = {0, kSegmentBlockLimit};

std::string EncodeImage(const DriveImage& image) {
  blockstore::ByteVector output;
  for (const auto& [index, block] : image) {
    const size_t size = AsStringView(*block).find_last_not_of('\0') + 1;
    if (size == 0) continue;
    blockstore::AppendValues(output, static_cast<uint16_t>(index), static_cast<uint16_t>(size));
    blockstore::AppendBytes(output, ByteSpan(*block).first(size));
  }
  return std::string(AsStringView(output));
}

DriveImage DecodeImage(ByteSpan input) {
  DriveImage image;
  for (blockstore::ByteReader reader(input); reader.GetRemainingSize() > 0;) {
    const uint64_t index = reader.Read<uint16_t>() % (kDeviceSize / kBlockSize);
    const size_t size = reader.Read<uint16_t>() % (kBlockSize + 1);
    const ByteSpan bytes = reader.ReadBytes(std::min(size, reader.GetRemainingSize()));
    auto block = std::make_shared<DriveBlock>();
    std::copy(bytes.begin(), bytes.end(), block->begin());
    image[index] = std::move(block);
  }
  return image;
}

// Applies each kind of mutation. A full store may refuse any of them.
void MutateReplica(BlockStore& store, SegmentId segment, Layer layer) {
  const std::string data(2 * kBlockSize, '\0');
  store.Write(segment, {{1, layer}, {}, layer}, 100 * uint64_t{layer}, AsBytes(data)).IgnoreError();
  store.SetLayers(segment, {.head = layer + 1, .snapshots = {layer}});
  store.Zero(segment, {{2, layer}, {}, layer + 1}, {90, 101}).IgnoreError();
  const BlockRecord record = {7, layer, RecordKind::kZero};
  store.Install(segment, {0, 8}, {}, {&record, 1}, {}, true).IgnoreError();
  store.SetProgress(segment, {.last = {2, layer}, .gap = Gap{}});
}

}  // namespace

std::vector<std::string> GenerateSeeds() {
  StoreHost host(1, kDeviceSize);
  host.GetOptions().checkpoint_interval_bytes = kKiB;
  host.GetOptions().image_record_bytes = 64;
  PETAL_CHECK(host.Format().ok());
  std::vector<std::string> seeds;
  for (Layer layer = 1; layer <= 10; ++layer) {
    seeds.push_back(EncodeImage(host.GetDrive().CopyImage()));
    host.GetStore().SetProperties("properties");
    MutateReplica(host.GetStore(), {1, layer % 2}, layer);
    if (layer == 7) host.GetStore().DeleteReplica({1, 0});
    PETAL_CHECK(host.WaitDurable().ok());
  }
  return seeds;
}

void RunInput(ByteSpan input) {
  StoreHost host(1, kDeviceSize);
  host.GetOptions().checkpoint_interval_bytes = kKiB;
  host.GetDrive().RestoreImage(DecodeImage(input));
  const Status status = host.Open();
  PETAL_CHECK(!absl::IsDeadlineExceeded(status));
  if (!status.ok()) return;
  BlockStore& store = host.GetStore();
  for (const SegmentId segment : store.ListReplicas()) {
    const BlockRange blocks = {0,
                               store.FindRangeEnd(segment, kAllBlocks, Tombstones::kAll, 16).end};
    host.ReadRecords(segment, blocks).IgnoreError();
    host.Read(segment, 1, {96, 104}).IgnoreError();
    store.GetExtents(segment, 1, {0, 1024});
    MutateReplica(store, segment, 3);
    if (segment.index % 2 == 0) store.DeleteReplica(segment);
  }
  host.WaitDurable().IgnoreError();
  host.Restart().IgnoreError();
}

}  // namespace petal::fuzz
