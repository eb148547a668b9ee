#include "cli/image/image_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <magic.h>

#include <algorithm>
#include <memory>
#include <span>
#include <string>

#include "cli/image/image_file.h"
#include "cli/image/openpgp_message.h"
#include "client/backup/increment_format.h"

namespace petal {
namespace {

struct Container {
  // A part of libmagic's description, in lower case.
  const char* keyword;
  // Null selects that description.
  const char* name;
  const char* remedy;
};

constexpr Container kVhd{"microsoft disk image", "VHD", "add --format vpc"};

// The first match counts, so that the last entries cover all other formats of their kind.
constexpr Container kContainers[] = {
    {"qemu qcow image (v1)", "qcow", "convert it with `qemu-img convert -O raw`"},
    {"qemu qcow", "qcow2", "add --format qcow2"},
    {"qemu qed", "QED", "add --format qed"},
    {"vmware", "VMDK", "add --format vmdk"},
    {"virtualbox disk image", "VDI", "add --format vdi"},
    {"microsoft disk image extended", "VHDX", "add --format vhdx"},
    kVhd,
    {"parallels", "Parallels", "add --format parallels"},
    {"luks encrypted", "LUKS", "decrypt it with `qemu-img convert`"},
    {"openssl enc'd", "OpenSSL", "decrypt it with `openssl enc -d`"},
    {"age encrypted", "age", "decrypt it with `age -d`"},
    {"pgp message", "OpenPGP", "decrypt it with `gpg --decrypt`"},
    {"gzip compressed", "gzip", "unpack it with `gzip -d`"},
    {"bzip2 compressed", "bzip2", "unpack it with `bzip2 -d`"},
    {"xz compressed", "xz", "unpack it with `xz -d`"},
    {"lzma compressed", "lzma", "unpack it with `xz -d`"},
    {"zstandard compressed", "zstd", "unpack it with `zstd -d`"},
    {"lz4 compressed", "lz4", "unpack it with `lz4 -d`"},
    {"lzip compressed", "lzip", "unpack it with `lzip -d`"},
    {"lzop compressed", "lzop", "unpack it with `lzop -d`"},
    {"7-zip archive", "7z", "unpack it with `7z x`"},
    {"petal increment", nullptr, "add --incremental to apply it to its base"},
    {"zip archive", "zip", "unpack it with `unzip`"},
    {"tar archive", "tar", "unpack it with `tar -xf`"},
    {"cpio archive", "cpio", "unpack it with `cpio -i`"},
    {"encrypted", nullptr, "decrypt it"},
    {"compress", nullptr, "decompress it"},
    {"archive", nullptr, "unpack it"},
    {"disk image", nullptr, "convert it to a raw image"},
    {"sparse image", nullptr, "convert it to a raw image"},
    {"(wim) image", nullptr, "convert it to a raw image"},
    {"encase image", nullptr, "convert it to a raw image"},
    {"partclone", nullptr, "convert it to a raw image"},
};

StatusOr<std::string> DescribeContent(std::string_view bytes) {
  if (bytes.starts_with(kIncrementMagic)) return "petal increment";
  if (IsEncryptedOpenPgpMessage(bytes)) return "PGP message";
  // libmagic 5.44 lacks these formats of QEMU.
  if (bytes.starts_with("# Disk DescriptorFile")) return "VMware descriptor";
  if (bytes.starts_with("WithoutFreeSpace") || bytes.starts_with("WithouFreSpacExt")) {
    return "Parallels image";
  }
  const std::unique_ptr<magic_set, decltype(&magic_close)> magic(
      magic_open(MAGIC_NO_CHECK_BUILTIN & ~MAGIC_NO_CHECK_TAR), magic_close);
  const char* description = magic_load(magic.get(), nullptr) == 0
                                ? magic_buffer(magic.get(), bytes.data(), bytes.size())
                                : nullptr;
  if (description == nullptr) {
    return absl::FailedPreconditionError(fmt::format(
        "libmagic cannot identify the image: {}; add --format or --raw", magic_error(magic.get())));
  }
  // The details can include text of the user, such as a volume label.
  const std::string_view text = description;
  return std::string(text.substr(0, std::min(text.find_first_of(",;:\""), text.find(" '"))));
}

Status RefuseContainers(const std::filesystem::path& path, std::string_view bytes,
                        std::span<const Container> containers) {
  PETAL_ASSIGN_OR_RETURN(const std::string description, DescribeContent(bytes));
  for (const Container& container : containers) {
    if (!absl::StrContains(absl::AsciiStrToLower(description), container.keyword)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{} has the {} format, not raw; {}, or add --raw to import its bytes unchanged",
        path.string(), container.name != nullptr ? container.name : description, container.remedy));
  }
  return absl::OkStatus();
}

}  // namespace

Status CheckRawHeader(const std::filesystem::path& path, std::string_view first_bytes) {
  return RefuseContainers(path, first_bytes, kContainers);
}

Status CheckRawFooter(const std::filesystem::path& path, std::string_view footer) {
  return RefuseContainers(path, footer, {&kVhd, 1});
}

Status CheckRawSize(const std::filesystem::path& path, uint64_t size) {
  if (size % kImageSectorSize == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{} has {} bytes, which is no multiple of {}, so it is truncated or not a raw image; add "
      "--raw to import its bytes unchanged",
      path.string(), size, kImageSectorSize));
}

}  // namespace petal
