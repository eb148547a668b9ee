#include "daemon/revocation_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "protocol/authorization.h"
#include "runtime/files.h"

namespace petal {

StatusOr<std::set<uint64_t>> RevocationFile::Open(const std::filesystem::path& path) {
  path_ = path;
  const StatusOr<std::string> text = ReadFile(path);
  if (absl::IsNotFound(text.status())) return stored_serials_;
  PETAL_RETURN_IF_ERROR(text.status());
  for (const absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) {
    uint64_t serial = 0;
    if (!absl::SimpleHexAtoi(line, &serial)) {
      return absl::DataLossError(fmt::format(
          "{} has a line that is not a serial; copy the file from another gateway, or delete it",
          path.string()));
    }
    stored_serials_.insert(serial);
  }
  return stored_serials_;
}

void RevocationFile::AddSerials(const std::set<uint64_t>& serials) {
  const std::scoped_lock lock(mutex_);
  std::set<uint64_t> all_serials = stored_serials_;
  all_serials.insert(serials.begin(), serials.end());
  if (all_serials.size() == stored_serials_.size()) return;
  std::string text;
  for (const uint64_t serial : all_serials) text += FormatSerial(serial) + "\n";
  if (const Status status = WriteFile(path_, text); !status.ok()) {
    return spdlog::error("the revocations will not survive a restart: {}", GetMessage(status));
  }
  stored_serials_ = std::move(all_serials);
}

}  // namespace petal
