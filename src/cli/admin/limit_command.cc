#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/admin/format.h"

namespace petal {

void AddLimitCommand(CommandLine& command_line, CLI::App& group) {
  AdminCommand command(command_line, group, "limit",
                       "Limit a disk's IOPS and bandwidth; omitted limits stay unchanged");
  auto* action = command.GetRequest().mutable_limit_disk();
  command.AddName("NAME", "The disk", action->mutable_name());

  struct Values {
    uint32_t iops = 0;
    uint64_t bytes_per_second = 0;
    Duration burst{};
  };
  const auto values = std::make_shared<Values>();
  CLI::App& app = command.GetApp();
  CLI::Option* iops =
      app.add_option("--iops", values->iops, "Requests per second; 0 removes the limit");
  CLI::Option* bandwidth = AddSizeOption(app, "--bandwidth", values->bytes_per_second,
                                         "Bytes per second, such as 100M; 0 removes the limit");
  CLI::Option* burst =
      AddDurationOption(app, "--burst", values->burst,
                        "How much unused time an idle disk accumulates (initially 1s)");
  CLI::Option* clear =
      app.add_flag("--clear")->description("Remove all limits")->excludes(iops, bandwidth, burst);
  app.callback([=] {
    if (!*iops && !*bandwidth && !*burst && !*clear) {
      throw CLI::ValidationError("no limit given; add --iops, --bandwidth, --burst or --clear");
    }
    if (*iops || *clear) action->set_iops(values->iops);
    if (*bandwidth || *clear) action->set_bytes_per_second(values->bytes_per_second);
    if (*burst) action->set_burst_ms(values->burst / 1ms);
  });
  command.SetFormatter([action](const pb::AdminResponse& response) {
    const pb::DiskLimits& limits = response.limits();
    return CommandOutput{ConvertToJson(limits), fmt::format("Limits of disk {}: {}.\n",
                                                            action->name(), FormatLimits(limits))};
  });
}

}  // namespace petal
