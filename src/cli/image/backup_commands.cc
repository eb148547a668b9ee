#include "cli/image/backup_commands.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/parse.h"
#include "cli/admin/admin_command.h"
#include "cli/image/backup_runner.h"
#include "cli/image/image_file.h"
#include "cli/image/image_writer.h"
#include "cli/usage_error.h"
#include "client/backup/increment_export.h"
#include "client/backup/restore.h"

namespace petal {
namespace {

using SnapshotName = pb::AdminRequest::CreateSnapshot;

// Accepts "SNAPSHOT" and "DISK@SNAPSHOT".
StatusOr<std::string> ParseBaseName(const std::string& disk, const std::string& base) {
  if (base.find('@') == std::string::npos) return base;
  PETAL_ASSIGN_OR_RETURN(const SnapshotName parts, ParseSnapshotName(base));
  if (parts.disk() == disk) return parts.snapshot();
  return MakeUsageError(
      fmt::format("--since needs a snapshot of disk \"{}\", but {} is not one", disk, base));
}

Status PrintDiff(const GlobalOptions& global, const std::string& name, const std::string& since) {
  PETAL_ASSIGN_OR_RETURN(const SnapshotName parts, ParseSnapshotName(name));
  PETAL_ASSIGN_OR_RETURN(const std::string base, ParseBaseName(parts.disk(), since));
  BackupRunner runner(global, "export", "Comparing " + name);
  PETAL_ASSIGN_OR_RETURN(const SnapshotDiff diff, runner.RunFunction(parts.disk(), CompareSnapshots,
                                                                     base, parts.snapshot()));
  Json ranges = Json::array();
  Table table = {{"OFFSET", "LENGTH", "TYPE"}};
  for (const DiskRange& range : diff.ranges) {
    const char* type = range.has_data ? "data" : "zero";
    if (global.json) {
      ranges.push_back({{"offset", range.offset}, {"length", range.length}, {"type", type}});
    } else {
      table.push_back({std::to_string(range.offset), std::to_string(range.length), type});
    }
  }
  PrintResult(global.json,
              {{"name", name},
               {"since", base},
               {"size_bytes", diff.size},
               {"data_bytes", CountRangeBytes(diff.ranges, /*has_data=*/true)},
               {"zero_bytes", CountRangeBytes(diff.ranges, /*has_data=*/false)},
               {"ranges", std::move(ranges)}},
              FormatTable(table));
  return absl::OkStatus();
}

void PrintRestoreResult(const GlobalOptions& global, const std::string& name,
                        const std::string& summary, const RestoreResult& result) {
  Json document = {{"name", name},
                   {"size_bytes", result.size_bytes},
                   {"data_bytes", result.data_bytes},
                   {"zero_bytes", result.zero_bytes}};
  std::string text = fmt::format("{} ({} written, {} zeroed).\n", summary,
                                 FormatSize(result.data_bytes), FormatSize(result.zero_bytes));
  for (const DiskRange& range : result.lost_ranges) {
    document["lost_ranges"].push_back({{"offset", range.offset}, {"length", range.length}});
    text += fmt::format("{} bytes at offset {} were lost, and are now zeros.\n", range.length,
                        range.offset);
  }
  PrintResult(global.json, document, text);
}

Status RunRollback(const GlobalOptions& global, const std::string& name, bool accepts_data_loss) {
  PETAL_ASSIGN_OR_RETURN(const SnapshotName parts, ParseSnapshotName(name));
  BackupRunner runner(global, "rollback", "Rolling back to " + name);
  PETAL_ASSIGN_OR_RETURN(
      const RestoreResult result,
      runner.RunFunction(parts.disk(), RollBackDisk, parts.snapshot(), accepts_data_loss));
  PrintRestoreResult(global, name, "Rolled back to " + name, result);
  return absl::OkStatus();
}

// An increment is read twice, so a pipe is copied to a temporary file.
StatusOr<FileDescriptor> OpenSeekableInput(const std::string& path) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor input,
                         path == "-" ? DuplicateStream(STDIN_FILENO) : OpenFile(path, O_RDONLY));
  if (lseek(input.Get(), 0, SEEK_CUR) == 0) return input;
  PETAL_ASSIGN_OR_RETURN(FileDescriptor copy, CreateTemporaryFile());
  std::string buffer(kMiB, '\0');
  while (const ssize_t count = read(input.Get(), buffer.data(), buffer.size())) {
    if (count < 0) return MakeFileError("read", path);
    PETAL_RETURN_IF_ERROR(
        WriteAll(copy, "a temporary file in $TMPDIR", std::string_view(buffer.data(), count)));
  }
  return copy;
}

Task<StatusOr<std::string>> ReadFileRange(BackupRunner& runner, const FileDescriptor& file,
                                          const std::string& path, uint64_t offset,
                                          uint64_t length) {
  std::string data(length, '\0');
  const std::function<Status()> read_data = [&] {
    for (size_t done = 0; done < data.size();) {
      const ssize_t count =
          pread(file.Get(), &data[done], data.size() - done, static_cast<off_t>(offset + done));
      if (count < 0) return MakeFileError("read", path);
      if (count == 0) data.resize(done);
      done += count;
    }
    return absl::OkStatus();
  };
  PETAL_CO_RETURN_IF_ERROR(co_await runner.RunBlockingCall(read_data));
  co_return data;
}

}  // namespace

Status RunIncrementalExport(const GlobalOptions& global, const std::string& name,
                            const std::string& base, const std::string& path, bool overwrite) {
  PETAL_ASSIGN_OR_RETURN(const SnapshotName parts, ParseSnapshotName(name));
  PETAL_ASSIGN_OR_RETURN(const std::string base_name, ParseBaseName(parts.disk(), base));
  const bool is_standard_output = IsStandardOutput(path);
  PETAL_ASSIGN_OR_RETURN(const auto file, ImageWriter::Open(path, /*size=*/0, overwrite));
  BackupRunner runner(global, "export", "Exporting " + name);
  uint64_t file_size = 0;
  const IncrementSink sink = [&](std::string data) {
    const uint64_t offset = std::exchange(file_size, file_size + data.size());
    return runner.RunBlockingCall(
        [&file, offset, data = std::move(data)] { return file->Write(offset, data); });
  };
  PETAL_ASSIGN_OR_RETURN(
      const IncrementSummary summary,
      runner.RunFunction(parts.disk(), ExportIncrement, base_name, parts.snapshot(), sink));
  PETAL_RETURN_IF_ERROR(file->Finish());
  if (is_standard_output) return absl::OkStatus();
  PrintResult(global.json,
              {{"name", name},
               {"since", base_name},
               {"size_bytes", summary.size_bytes},
               {"data_bytes", summary.data_bytes},
               {"file_bytes", file_size}},
              fmt::format("Exported {} since {} ({}).\n", name, base_name, FormatSize(file_size)));
  return absl::OkStatus();
}

Status RunIncrementalImport(const GlobalOptions& global, const std::string& path,
                            const std::string& name) {
  PETAL_RETURN_IF_ERROR(FetchDisk(global, name).status());
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenSeekableInput(path));
  struct stat attributes {};
  if (fstat(file.Get(), &attributes) != 0) return MakeFileError("inspect", path);
  const bool allows_padding = S_ISBLK(attributes.st_mode);
  BackupRunner runner(global, "import", "Importing " + name);
  const IncrementSource source = [&](uint64_t offset, uint64_t length) {
    return ReadFileRange(runner, file, path, offset, length);
  };
  PETAL_ASSIGN_OR_RETURN(const RestoreResult result,
                         runner.RunFunction(name, ImportIncrement, source, allows_padding));
  PrintRestoreResult(global, name, "Applied the increment to " + name, result);
  return absl::OkStatus();
}

void AddBackupCommands(CommandLine& command_line, CLI::App& snapshot_group) {
  const auto name = std::make_shared<std::string>();
  const auto base = std::make_shared<std::string>();
  AdminCommand diff(command_line, snapshot_group, "diff",
                    "List the ranges that were written, trimmed or added since an older snapshot");
  diff.AddName("NAME", "DISK@SNAPSHOT", name.get());
  diff.AddName("--since", "An older snapshot of that disk", base.get());
  diff.SetAction(
      [name, base](const GlobalOptions& global) { return PrintDiff(global, *name, *base); });

  AdminCommand rollback(command_line, snapshot_group, "rollback",
                        "Give a detached disk the content of a snapshot; later snapshots stay");
  rollback.AddName("NAME", "DISK@SNAPSHOT", name.get());
  const auto accepts_data_loss = std::make_shared<bool>();
  rollback.GetApp().add_flag("--accept-data-loss", *accepts_data_loss,
                             "Write zeros for the snapshot's blocks that have no intact copy");
  rollback.SetAction([name, accepts_data_loss](const GlobalOptions& global) {
    return RunRollback(global, *name, *accepts_data_loss);
  });
}

}  // namespace petal
