// The input is one byte of options, and then the bytes that an NBD client sends.

#include <fmt/format.h>

#include "fuzz/driver.h"
#include "gateway/nbd/nbd_server.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/environment/simulated_process.h"
#include "support/memory_disk.h"
#include "support/nbd_encoding.h"

namespace petal::fuzz {
namespace {

constexpr uint64_t kDiskSize = 128 * kKiB + 512;

// The bits of the first byte.
constexpr uint8_t kIgnoresReplies = 1;
constexpr uint8_t kStallsDisk = 2;
constexpr uint8_t kFailsRequests = 4;
constexpr uint8_t kReordersRequests = 8;
constexpr uint8_t kClosesEarly = 16;

struct DiscardingHandler final : StreamHandler {
  size_t OnData(ByteSpan data) override { return data.size(); }
  void OnClosed(const Status&) override {}
};

}  // namespace

std::vector<std::string> GenerateSeeds() {
  using nbd::Command;
  using nbd::Option;
  const std::string query =
      EncodeString("disk") + EncodeUint32(1) + EncodeString("base:allocation");
  const std::string structured_replies = EncodeOption(Option::kStructuredReply) +
                                         EncodeOption(Option::kListMetaContext, query) +
                                         EncodeOption(Option::kSetMetaContext, query);
  std::string requests = EncodeWrite(4000, std::string(200, 'w'));
  for (const Command command : {Command::kRead, Command::kFlush, Command::kTrim, Command::kCache,
                                Command::kWriteZeroes, Command::kBlockStatus}) {
    requests += EncodeRequest(command, 512, 64 * kKiB);
  }
  requests += EncodeRequest(Command::kWriteZeroes, 0, kDiskSize, nbd::kCommandFlagNoHole);
  requests += EncodeWrite(0, std::string(5000, 'w')) + EncodeRequest(Command::kDisconnect, 0, 0);
  std::vector<std::string> seeds;
  for (const std::string& options :
       {EncodeOption(Option::kExportName, "disk"), EncodeOption(Option::kList) + EncodeGo("disk"),
        structured_replies + EncodeGo("disk"), EncodeGo("snapshot"),
        EncodeOption(Option::kAbort)}) {
    seeds.push_back(
        fmt::format("{}{}{}{}", '\0', EncodeUint32(nbd::kFlagFixedNewstyle), options, requests));
  }
  return seeds;
}

void RunInput(ByteSpan input) {
  if (input.empty()) return;
  const uint8_t options = input[0];
  Simulation simulation(options);
  SimulatedProcess process(simulation, "gateway");
  // Small limits, so that short inputs reach them.
  NbdServer server(process, {.max_option_bytes = 256,
                             .max_negotiation_output_bytes = kKiB,
                             .max_operations_per_connection = 4,
                             .reserved_bytes_per_connection = 4 * kKiB,
                             .max_bytes_per_connection = 32 * kKiB});
  MemoryDiskDirectory disks;
  MemoryDisk& disk = disks.AddDisk(process, "disk", kDiskSize);
  disks.AddDisk(process, "snapshot", kBlockSize).is_read_only = true;
  disk.SetStalled((options & kStallsDisk) != 0);
  disk.completes_in_reverse_order = (options & kReordersRequests) != 0;
  if ((options & kFailsRequests) != 0) disk.failing_offset = 8 * kKiB;
  server.Start(disks);
  const auto listener = *process.GetNetwork().Listen(
      "gateway:10809",
      [&](std::unique_ptr<Stream> stream) { server.AddConnection(std::move(stream)); });

  DiscardingHandler handler;
  std::unique_ptr<Stream> client = process.GetNetwork().Connect("gateway:10809");
  client->SetHandler(&handler);
  client->SetReadingPaused((options & kIgnoresReplies) != 0);
  client->Write(input.subspan(1));
  simulation.RunFor((options & kClosesEarly) != 0 ? 1ms : 2s);
  // Unlike a real socket, a simulated one that is paused does not report a failed send, so the
  // window must not hold the server's output back.
  simulation.GetNetwork().GetOptions().window_size = kGiB;
  client->SetReadingPaused(false);
  simulation.RunFor(0ms);
  client.reset();
  disk.SetStalled(false);
  simulation.RunFor(1min);
  PETAL_CHECK(server.GetConnectionCount() == 0);
  server.Stop();
}

}  // namespace petal::fuzz
