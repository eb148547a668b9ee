#include "cli/image/image_commands.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/parse.h"
#include "cli/admin/admin_command.h"
#include "cli/copies_option.h"
#include "cli/image/backup_commands.h"
#include "cli/image/backup_runner.h"
#include "cli/image/container_layout.h"
#include "cli/image/image_copy.h"
#include "cli/image/image_file.h"
#include "client/backup/increment_export.h"

namespace petal {
namespace {

// An image from a pipe goes to a disk of this shape, which gets its real size at the end.
constexpr uint64_t kPipeDiskSize = 256 * kTiB;
constexpr uint32_t kPipeSlotCount = 32;

struct ImageOptions {
  std::string path;
  std::string name;
  // 0 if any size is accepted.
  uint64_t expected_size = 0;
  // A smaller image is followed by zeros.
  uint64_t min_size = 0;
  // 0 selects the default of the cluster.
  uint32_t copy_count = 0;
  bool assume_raw = false;
  // Empty for a raw image.
  std::string format;
  bool overwrite = false;
  bool is_incremental = false;
  // The snapshot of --since.
  std::string base;
};

using CopyFunction = std::function<StatusOr<CopyResult>(ThreadedDisk&)>;

// Sends a request that removes something temporary, and names `command` if that may have failed.
void CleanUp(const GlobalOptions& global, const pb::AdminRequest& request,
             const std::string& command) {
  const Status status = SendAdminRequest(global, request).status();
  if (status.ok() || absl::IsNotFound(status)) return;
  const std::string text =
      fmt::format("petal: cannot clean up: {}; run `petal {}`\n", GetMessage(status), command);
  std::fputs(text.c_str(), stderr);
}

// Runs `copy` while `name` is attached to the temporary gateway `gateway`.
StatusOr<CopyResult> CopyWhileAttached(const GlobalOptions& global, const std::string& name,
                                       const std::string& gateway, const CopyFunction& copy) {
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster, global.LoadCluster());
  spdlog::set_level(spdlog::level::off);
  const auto disk =
      ThreadedDisk::Attach({.cluster = cluster, .name = gateway}, name, global.timeout);
  if (disk.ok() && global.is_timeout_explicit) (*disk)->SetRequestTimeout(global.timeout);
  StatusOr<CopyResult> result = disk.ok() ? copy(**disk) : disk.status();
  pb::AdminRequest request;
  request.mutable_detach_disk()->set_name(name);
  request.mutable_detach_disk()->set_gateway(gateway);
  CleanUp(global, request, fmt::format("disk detach {} --gateway {}", name, gateway));
  return result;
}

Status CheckImageSize(const ImageOptions& options, uint64_t size) {
  if (size == 0) return absl::InvalidArgumentError(fmt::format("{} is empty", options.path));
  if (options.expected_size == 0 || options.expected_size == size) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} has {} bytes, but --expected-size is {}",
                                                options.path, size, options.expected_size));
}

StatusOr<CopyResult> FillAndPublishDisk(const GlobalOptions& global, const ImageOptions& options,
                                        ImageReader& image, const std::string& temporary_name) {
  const auto get_disk_size = [&](uint64_t image_size) {
    return std::max(RoundUpToSectors(image_size), options.min_size);
  };
  pb::AdminRequest request;
  pb::AdminRequest::CreateDisk& create = *request.mutable_create_disk();
  create.set_name(temporary_name);
  create.set_copy_count(options.copy_count);
  create.set_size_bytes(get_disk_size(image.GetSize().value_or(kPipeDiskSize)));
  if (!image.GetSize()) create.set_slot_count(kPipeSlotCount);
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  const auto copy = [&](ThreadedDisk& disk) {
    ProgressPrinter progress("Importing " + options.name);
    return CopyImageToDisk(image, disk, progress);
  };
  PETAL_ASSIGN_OR_RETURN(CopyResult result,
                         CopyWhileAttached(global, temporary_name, temporary_name, copy));
  PETAL_RETURN_IF_ERROR(CheckInterruption());
  // The size of a file has been checked before its conversion.
  if (!image.GetSize()) PETAL_RETURN_IF_ERROR(CheckImageSize(options, result.size_bytes));
  result.size_bytes = get_disk_size(result.size_bytes);
  pb::AdminRequest::PublishDisk& publish = *request.mutable_publish_disk();
  publish.set_temporary_name(temporary_name);
  publish.set_name(options.name);
  publish.set_size_bytes(result.size_bytes);
  publish.set_digest(result.digest.Format());
  PETAL_RETURN_IF_ERROR(SendAdminRequest(global, request).status());
  return result;
}

StatusOr<CopyResult> ImportImage(const GlobalOptions& global, const ImageOptions& options) {
  PETAL_RETURN_IF_ERROR(global.LoadCluster().status());
  PETAL_ASSIGN_OR_RETURN(
      ImageReader image,
      ImageReader::Open(options.path, options.assume_raw || !options.format.empty(),
                        options.expected_size != 0));
  if (const auto size = image.GetSize()) PETAL_RETURN_IF_ERROR(CheckImageSize(options, *size));
  Status existing = FetchDisk(global, options.name).status();
  if (existing.ok()) {
    return absl::AlreadyExistsError(
        fmt::format("disk \"{}\" already exists; import under another name", options.name));
  }
  if (!absl::IsNotFound(existing)) return existing;

  CatchInterruptions();
  if (!options.format.empty()) PETAL_RETURN_IF_ERROR(image.ConvertFrom(options.format));
  const std::string temporary_name = MakeTemporaryName("import");
  StatusOr<CopyResult> result = FillAndPublishDisk(global, options, image, temporary_name);
  if (result.ok()) return result;
  pb::AdminRequest request;
  request.mutable_delete_disk()->set_name(temporary_name);
  CleanUp(global, request, "disk delete " + temporary_name);
  return result;
}

StatusOr<CopyResult> ExportSnapshot(const GlobalOptions& global, const ImageOptions& options,
                                    const std::string& snapshot, const std::string& gateway) {
  return CopyWhileAttached(
      global, snapshot, gateway, [&](ThreadedDisk& disk) -> StatusOr<CopyResult> {
        PETAL_ASSIGN_OR_RETURN(const auto image,
                               ImageWriter::Open(options.path, disk.GetSize(), options.overwrite));
        ProgressPrinter progress("Exporting " + options.name);
        PETAL_ASSIGN_OR_RETURN(const CopyResult result, CopyDiskToImage(disk, *image, progress));
        if (const auto name = ParseSnapshotName(options.name); name.ok()) {
          const pb::AdminRequest request =
              BuildDigestRequest(name->disk(), name->snapshot(), gateway, result.digest);
          // Without the digest, the first increment since this snapshot reads it again.
          SendAdminRequest(global, request).IgnoreError();
        }
        return result;
      });
}

StatusOr<CopyResult> ExportImage(const GlobalOptions& global, const ImageOptions& options) {
  const size_t separator = options.name.find('@');
  if (separator != std::string::npos)
    PETAL_RETURN_IF_ERROR(ParseSnapshotName(options.name).status());
  PETAL_RETURN_IF_ERROR(FetchDisk(global, options.name.substr(0, separator)).status());
  CatchInterruptions();
  const std::string temporary_name = MakeTemporaryName("export");
  if (separator != std::string::npos) {
    return ExportSnapshot(global, options, options.name, temporary_name);
  }
  // Even a detached disk could be attached and written during the export.
  const std::string snapshot = options.name + "@" + temporary_name;
  pb::AdminRequest request;
  request.mutable_create_snapshot()->set_disk(options.name);
  request.mutable_create_snapshot()->set_snapshot(temporary_name);
  const Status created = SendAdminRequest(global, request).status();
  StatusOr<CopyResult> result =
      created.ok() ? ExportSnapshot(global, options, snapshot, temporary_name) : created;
  request.mutable_delete_snapshot()->set_disk(options.name);
  request.mutable_delete_snapshot()->set_snapshot(temporary_name);
  CleanUp(global, request, "snapshot delete " + snapshot);
  return result;
}

void PrintCopyResult(const GlobalOptions& global, const char* past_tense, const std::string& name,
                     const CopyResult& result) {
  PrintResult(
      global.json,
      {{"name", name}, {"size_bytes", result.size_bytes}, {"data_bytes", result.data_bytes}},
      fmt::format("{} {} ({}, with {} of data).\n", past_tense, name, FormatSize(result.size_bytes),
                  FormatSize(result.data_bytes)));
}

// The requests of an import or export concern temporary objects with random names. A retry of one
// is no repetition of the command.
GlobalOptions RemoveRequestId(GlobalOptions global) {
  global.request_id.clear();
  return global;
}

void AddImportCommand(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<ImageOptions>();
  AdminCommand command(command_line, group, "import",
                       "Create a disk from an image, without its holes and zero blocks");
  command.GetApp()
      .add_option("FILE", options->path, "A file, a block device, or - for standard input")
      ->required();
  command.AddName("NAME", "The new disk, which appears only if the import succeeds",
                  &options->name);
  AddCopiesOption(command.GetApp(), [options](uint32_t count) { options->copy_count = count; });
  AddSizeOption(command.GetApp(), "--expected-size", options->expected_size,
                "The size of FILE; a pipe needs it unless a partition table gives that size");
  AddSizeOption(command.GetApp(), "--min-size", options->min_size,
                "Make the disk at least this large; for a file, that also selects its slot count");
  CLI::Option* raw = command.GetApp().add_flag(
      "--raw", options->assume_raw,
      "Import the bytes unchanged, even if they look truncated or like another format");
  command.GetApp()
      .add_option("--format", options->format, "Convert FILE from this format with qemu-img")
      ->check(CLI::IsMember(ListImageFormats()))
      ->excludes(raw);
  command.GetApp()
      .add_flag("--incremental", options->is_incremental,
                "Apply FILE, from `disk export --since`, to the existing detached disk NAME")
      ->excludes("--raw", "--format", "--expected-size", "--min-size", "--copies");
  command.SetAction([options](const GlobalOptions& global) -> Status {
    if (options->is_incremental) return RunIncrementalImport(global, options->path, options->name);
    PETAL_ASSIGN_OR_RETURN(const CopyResult result, ImportImage(RemoveRequestId(global), *options));
    PrintCopyResult(global, "Imported", options->name, result);
    return absl::OkStatus();
  });
}

void AddExportCommand(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<ImageOptions>();
  AdminCommand command(command_line, group, "export", "Copy a disk or snapshot to a raw image");
  command.AddName("NAME", "DISK, which is read through a temporary snapshot, or DISK@SNAPSHOT",
                  &options->name);
  command.GetApp()
      .add_option("FILE", options->path, "A new file, a block device, or - for standard output")
      ->required();
  command.GetApp().add_flag("--overwrite", options->overwrite,
                            "Replace an existing file, or the content of a block device");
  CLI::Option* since = command.GetApp().add_option(
      "--since", options->base, "Write an increment: the changes since this older snapshot");
  command.SetAction([options, since](const GlobalOptions& global) -> Status {
    const bool is_standard_output = IsStandardOutput(options->path);
    if (is_standard_output) MarkOutputUsed();
    if (since->count() != 0) {
      return RunIncrementalExport(global, options->name, options->base, options->path,
                                  options->overwrite);
    }
    PETAL_ASSIGN_OR_RETURN(const CopyResult result, ExportImage(RemoveRequestId(global), *options));
    if (!is_standard_output) PrintCopyResult(global, "Exported", options->name, result);
    return absl::OkStatus();
  });
}

}  // namespace

void AddImageCommands(CommandLine& command_line, CLI::App& disk_group) {
  AddImportCommand(command_line, disk_group);
  AddExportCommand(command_line, disk_group);
}

}  // namespace petal
