#include "paxos/commit_count_file.h"

#include <fcntl.h>

#include "base/bytes.h"

namespace petal::paxos {
namespace {

struct CountRecord {
  int64_t count = 0;
  int64_t complement = 0;
};

}  // namespace

StatusOr<CommitCountFile> CommitCountFile::Open(const std::filesystem::path& path) {
  CommitCountFile file;
  file.path_ = path;
  PETAL_ASSIGN_OR_RETURN(file.file_, OpenFile(path, O_WRONLY | O_CREAT | O_DSYNC));
  PETAL_RETURN_IF_ERROR(SyncPath(path.parent_path()));
  return file;
}

StatusOr<int64_t> CommitCountFile::ReadCount() const {
  PETAL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path_));
  if (bytes.size() != sizeof(CountRecord)) return 0;
  const auto record = LoadStruct<CountRecord>(AsBytes(bytes));
  return record.complement == ~record.count ? record.count : 0;
}

Status CommitCountFile::WriteCount(int64_t count) {
  if (lseek(file_.Get(), 0, SEEK_SET) < 0) return MakeFileError("seek in", path_);
  return WriteAll(file_, path_, AsStringView(GetStructBytes(CountRecord{count, ~count})));
}

}  // namespace petal::paxos
