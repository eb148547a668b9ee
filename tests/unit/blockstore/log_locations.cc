#include "unit/blockstore/log_locations.h"

namespace petal::blockstore {

std::vector<Location> ListLogLocations(StoreHost& host) {
  const DriveImage image = host.GetDrive().CopyImage();
  const Superblock superblock = DecodeSuperblock(*image.at(0)).value();
  Commit last;
  for (Location location = kSuperblockCount; location < kFirstLogLocation; ++location) {
    const std::optional<Commit> commit = DecodeCommit(superblock, *image.at(location));
    if (commit.has_value() && commit->sequence >= last.sequence) last = *commit;
  }
  const uint64_t begin_index = last.checkpoint.replay_start.position / kLogPayloadSize;
  std::vector<Location> locations;
  for (uint64_t index = begin_index; index < last.end.position / kLogPayloadSize; ++index)
    locations.push_back(superblock.GetLogLocation(index));
  for (Location location = last.checkpoint.last_overflow_location; location != 0;) {
    const OverflowLinks links = LoadStruct<LogBlockHeader>(*image.at(location)).overflow_links;
    if (links[0].log_block_index < begin_index) break;
    locations.at(links[0].log_block_index - begin_index) = location;
    location = links[1].log_block_index < begin_index ? 0 : links[1].location;
  }
  return locations;
}

}  // namespace petal::blockstore
