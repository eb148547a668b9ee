#include "simulation/cluster/stored_writes.h"

namespace petal {

StatusOr<std::vector<RequestId>> ReadStoredWrites(Simulation& simulation, const BlockStore& store,
                                                  SegmentId segment, Layer layer,
                                                  BlockRange blocks) {
  const auto result = std::make_shared<std::optional<StatusOr<std::vector<RequestId>>>>();
  const auto decode_blocks = [result](const Status& status, ByteSpan data) {
    if (!status.ok()) {
      *result = status;
      return;
    }
    std::vector<RequestId> writes;
    for (; !data.empty(); data = data.subspan(kBlockSize)) {
      // The low half of a word of the pattern is the identifier.
      writes.push_back(static_cast<RequestId>(LoadStruct<uint64_t>(data)));
    }
    *result = std::move(writes);
  };
  const_cast<BlockStore&>(store).Read(segment, layer, blocks, decode_blocks);
  simulation.RunUntil([&] { return result->has_value(); }, 30s);
  return result->value_or(absl::DeadlineExceededError("the store did not answer a read in 30 s"));
}

void CorruptStoredWrite(SimulatedDrive& drive, RequestId write, uint64_t offset) {
  DriveBlock expected;
  FillWritePattern(write, offset, expected);
  for (const auto& [index, block] : drive.CopyImage()) {
    if (*block == expected) drive.FlipBit(index * kBlockSize);
  }
}

}  // namespace petal
