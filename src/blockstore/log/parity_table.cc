#include "blockstore/log/parity_table.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/space/space_manager.h"

namespace petal::blockstore {
namespace {

// A log that may overflow keeps this fraction of the device for that.
constexpr uint64_t kMinFreeSpaceDivisor = 16;

// The payload of a table block, which is encoded like a log block.
struct TablePayload {
  Location next_location = 0;  // 0 in the last block.
  std::array<Location, kLogPayloadSize / sizeof(Location) - 1> parity_locations = {};
};

constexpr size_t kLocationsPerBlock = TablePayload().parity_locations.size();

// A block of an earlier table is invalid in a table that starts at another location.
uint64_t GetTableSeed(const Superblock& superblock, uint64_t first_location) {
  return superblock.GetChecksumSeed() + first_location;
}

// Returns whether overwrites and the log still have space without `block_count` free blocks.
bool HasSpaceForParity(const RecoveredStore& store, uint64_t block_count) {
  const Superblock& superblock = store.superblock;
  const bool may_overflow = store.state.GetImageSize() > superblock.GetLogCapacity() / 4 ||
                            !store.log_layout.GetOverflowBlocks().empty();
  const uint64_t reserved_count =
      std::max(kMinOverwriteReserve, CountOverwriteReserve(store.CountDataBlocks()) / 2) +
      (may_overflow ? superblock.block_count / kMinFreeSpaceDivisor : 0);
  return store.free_space.GetFreeCount() >= reserved_count + block_count;
}

bool AreFreeAndDistinct(const FreeSpaceMap& free_space, std::vector<Location> locations) {
  std::ranges::sort(locations);
  const auto is_free = [&](Location location) {
    return free_space.CountFreeBlocksAt(location, 1) == 1;
  };
  return std::ranges::all_of(locations, is_free) &&
         std::ranges::adjacent_find(locations) == locations.end();
}

std::vector<Location> TakeLocations(FreeSpaceMap& free_space, uint64_t count) {
  std::vector<Location> locations;
  while (locations.size() < count) {
    Extent extent = free_space.FindLongestRun();
    extent.count = std::min<uint64_t>(extent.count, count - locations.size());
    free_space.Take(extent);
    for (uint32_t offset = 0; offset < extent.count; ++offset) {
      locations.push_back(extent.location + offset);
    }
  }
  return locations;
}

}  // namespace

Task<> LoadParityTable(DeviceIo io, RecoveredStore& store) {
  const Superblock& superblock = store.superblock;
  const uint64_t parity_count = superblock.CountNeededParityBlocks();
  const BlockBuffer buffer(1);
  ParityTable table;
  uint64_t location = superblock.parity_table_location;
  uint64_t chain = GetTableSeed(superblock, location);
  while (table.parity_locations.size() < parity_count) {
    if (location == 0 || location >= superblock.block_count) co_return;
    const Status status = co_await io.Read(location, buffer.GetBlocks(0));
    if (!status.ok() || FollowLogChain(buffer.GetBlocks(0), chain) == 0) co_return;
    const auto payload = LoadStruct<TablePayload>(buffer.GetBlocks(0).subspan(kLogPayloadOffset));
    table.table_locations.push_back(static_cast<Location>(location));
    std::ranges::copy(payload.parity_locations, std::back_inserter(table.parity_locations));
    location = payload.next_location;
  }
  table.parity_locations.resize(parity_count);
  store.parity_table = std::move(table);
}

void ReserveParityTable(RecoveredStore& store) {
  std::vector<Location> locations = store.parity_table.parity_locations;
  std::ranges::copy(store.parity_table.table_locations, std::back_inserter(locations));
  // An earlier release extends the log without updating its parity.
  if (store.last.commit.NeedsConfirmation() && AreFreeAndDistinct(store.free_space, locations)) {
    for (const Location location : locations) store.free_space.Take({location, 1});
  } else {
    store.parity_table = {};
    store.log_layout.SetParityLocations({});
  }
}

bool AddParityTable(RecoveredStore& store) {
  Superblock& superblock = store.superblock;
  const uint64_t parity_count = superblock.CountNeededParityBlocks();
  const uint64_t block_count = parity_count + DivideRoundingUp(parity_count, kLocationsPerBlock);
  if (store.log_layout.GetParityLocation(0).has_value() || !HasSpaceForParity(store, block_count))
    return false;
  MarkCovered("blockstore.parity_table_added");
  ParityTable& table = store.parity_table;
  table.parity_locations = TakeLocations(store.free_space, block_count);
  table.table_locations.assign(
      table.parity_locations.begin() + static_cast<ptrdiff_t>(parity_count),
      table.parity_locations.end());
  table.parity_locations.resize(parity_count);
  store.log_layout.SetParityLocations(table.parity_locations);
  superblock.parity_table_location = table.table_locations.front();
  return true;
}

bool ReserveSpareParity(RecoveredStore& store) {
  auto& locations = store.superblock.spare_parity_locations;
  const auto earlier_locations = locations;
  const uint64_t count = store.log_layout.GetParityStride();
  const std::span spares(locations.data(), count);
  const bool is_kept = AreFreeAndDistinct(store.free_space, {spares.begin(), spares.end()});
  if (!is_kept) locations = {};
  if (is_kept || HasSpaceForParity(store, count)) {
    for (Location& location : spares) {
      if (!is_kept) location = store.free_space.FindHighestFreeBlock();
      store.free_space.Take({location, 1});
    }
    store.spare_parity_count = count;
  }
  store.log_layout.SetSpareParityLocations(locations);
  return locations != earlier_locations;
}

Task<Status> WriteParityTable(DeviceIo io, const Superblock& superblock, const ParityTable& table) {
  const BlockBuffer buffer(1);
  uint64_t chain = GetTableSeed(superblock, table.table_locations.front());
  std::span<const Location> remaining = table.parity_locations;
  for (size_t index = 0; !remaining.empty(); ++index) {
    TablePayload payload;
    const size_t count = std::min(remaining.size(), kLocationsPerBlock);
    std::ranges::copy(remaining.first(count), payload.parity_locations.begin());
    remaining = remaining.subspan(count);
    if (!remaining.empty()) payload.next_location = table.table_locations[index + 1];
    chain = EncodeLogBlock(chain, {}, GetStructBytes(payload), buffer.GetBlocks(0));
    PETAL_CO_RETURN_IF_ERROR(
        co_await io.WriteDurably(table.table_locations[index], buffer.GetBlocks(0)));
  }
  co_return absl::OkStatus();
}

}  // namespace petal::blockstore
