#pragma once

#include <filesystem>

#include "runtime/files.h"

namespace petal {

// A new file that appears at its path complete and durable, or not at all. Until Commit it is
// PATH.petal-incomplete, which destruction removes, or after a crash the next Create. Blocks.
class StagedFile {
 public:
  // The file is empty, and readable by its owner only. Fails while another process stages `path`.
  static StatusOr<StagedFile> Create(const std::filesystem::path& path);

  StagedFile(StagedFile&&) = default;
  ~StagedFile();

  // Open for writing until Commit has succeeded.
  const FileDescriptor& GetDescriptor() const { return file_; }

  // Without `overwrite`, fails with AlreadyExists if the path exists.
  Status Commit(bool overwrite);

 private:
  StagedFile(std::filesystem::path path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace petal
