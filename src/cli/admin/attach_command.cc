#include <fmt/format.h>

#include <limits>
#include <map>

#include "cli/admin/admin_command.h"
#include "cli/admin/vm_options.h"
#include "cli/protocol_option.h"

namespace petal {
namespace {

struct OutputOptions {
  // A key of GetFormatters, or empty for the URI.
  std::string format;
  // libvirt's default.
  std::string tls_directory = "/etc/pki/qemu";
  std::string target_device = "vda";
};

std::map<std::string, std::string (*)(const VmDisk&)> GetFormatters() {
  return {{"qemu", FormatQemuOptions},
          {"libvirt", FormatLibvirtXml},
          {"libvirt-disk", FormatLibvirtDisk}};
}

Status AttachDisk(const GlobalOptions& global, const pb::AdminRequest& request,
                  const OutputOptions& options) {
  const pb::AdminRequest::AttachDisk& attach = request.attach_disk();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, SendAdminRequest(global, request));
  Json document = {{"uri", response.uri()}};
  std::string text = response.uri();
  VmDisk disk{attach.name(), response.endpoint(), {}, options.tls_directory, options.target_device};
  if (disk.UsesVhostUser() || !options.format.empty()) {
    PETAL_ASSIGN_OR_RETURN(disk.address, ParseAddress(disk.endpoint.address()));
  }
  if (disk.UsesVhostUser()) {
    text = disk.address.unix_path;
    document = {{"socket", text}};
  }
  if (!options.format.empty()) {
    document[options.format] = text = GetFormatters().at(options.format)(disk);
  }
  PrintResult(global.json, document, text + "\n");
  return absl::OkStatus();
}

}  // namespace

void AddAttachCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "attach",
                       "Export a disk or snapshot from a gateway, and print its NBD URI or socket");
  CLI::App& app = command.GetApp();
  auto* action = command.GetRequest().mutable_attach_disk();
  command.AddName("NAME", "DISK, or DISK@SNAPSHOT for a read-only export", action->mutable_name());
  command.AddName("--gateway", "The gateway, such as gateway-0", action->mutable_gateway());
  CLI::Option* shared = app.add_flag_callback(
      "--shared", [action] { action->set_shared(true); },
      "Keep the other attachments, for a live migration");
  app.add_flag_callback(
         "--force", [action] { action->set_force(true); },
         "Fence the gateway that has the disk now; its requests then fail")
      ->excludes(shared);
  app.add_option_function<uint32_t>(
         "--uid", [action](uint32_t uid) { action->set_uid(uid); },
         "The only other user who may open the socket: the numeric ID of the VM's user")
      ->check(CLI::Range(1U, std::numeric_limits<uint32_t>::max() - 1));
  AddProtocolOption(app, [action](auto protocol) { action->set_protocol(protocol); });
  const auto options = std::make_shared<OutputOptions>();
  app.add_option("--format", options->format, "Print QEMU options or libvirt XML instead")
      ->check(CLI::IsMember(GetFormatters()));
  app.add_option("--tls-directory", options->tls_directory,
                 "For --format: the nbd-client credential on the VM's host")
      ->type_name("PATH")
      ->capture_default_str();
  app.add_option("--target-device", options->target_device,
                 "For --format: the <target dev> of a libvirt <disk>")
      ->type_name("NAME")
      ->capture_default_str();
  command.SetAction([&request = command.GetRequest(), options](const GlobalOptions& global) {
    return AttachDisk(global, request, *options);
  });
}

}  // namespace petal
