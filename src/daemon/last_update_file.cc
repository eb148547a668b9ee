#include "daemon/last_update_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/bytes.h"

namespace petal {
namespace {

struct PositionRecord {
  UpdatePosition position;
  uint64_t checksum = 0;
};

uint64_t ComputeChecksum(const UpdatePosition& position) {
  return XXH3_64bits(&position, sizeof(position));
}

}  // namespace

StatusOr<UpdatePosition> LastUpdateFile::Open(const std::filesystem::path& path) {
  path_ = path;
  PETAL_ASSIGN_OR_RETURN(file_, OpenFile(path, O_RDWR | O_CREAT));
  PETAL_ASSIGN_OR_RETURN(const std::string bytes, ReadToEnd(file_, path));
  if (bytes.size() < sizeof(PositionRecord)) return position_;
  const auto record = LoadStruct<PositionRecord>(AsBytes(bytes));
  if (record.checksum == ComputeChecksum(record.position)) position_ = record.position;
  return position_;
}

void LastUpdateFile::SavePosition(const UpdatePosition& position) {
  const std::scoped_lock lock(mutex_);
  if (position.installation_id == position_.installation_id && position.epoch <= position_.epoch) {
    return;
  }
  position_ = position;
  const PositionRecord record{position, ComputeChecksum(position)};
  if (pwrite(file_.Get(), &record, sizeof(record), 0) < 0) {
    spdlog::warn("{}", GetMessage(MakeFileError("write", path_)));
  }
}

}  // namespace petal
