// The input generates commands, and changes to a snapshot of the state that they produce. The state
// must survive a snapshot unchanged, and a changed snapshot must be refused or restored.

#include <google/protobuf/text_format.h>

#include "base/units.h"
#include "fuzz/driver.h"
#include "fuzz/message_generator.h"
#include "metadata/commands/commands.h"
#include "metadata/state_snapshot.h"

namespace petal::fuzz {
namespace {

// They create a small cluster, and are the starting points of the generated commands.
constexpr std::array kInitialCommands = {
    "register_stores { request { name: 'a' stores { uuid: 'a' capacity_bytes: 1 boot_id: 1 } } }",
    "register_stores { request { name: 'b' stores { uuid: 'b' capacity_bytes: 1 boot_id: 1 } } }",
    "register_stores { request { name: 'c' stores { uuid: 'c' capacity_bytes: 1 boot_id: 1 } } }",
    "register_gateway { name: 'a' instance: 1 shard_count: 1 }",
    "admin { request { idempotency_key: 101 create_disk { name: 'a' size_bytes: 512 slot_count: 2 "
    "} }"
    " ring_template: 1 new_template_servers: [1, 2] slots: [1, 2] }",
    "admin { request { idempotency_key: 102 create_snapshot { disk: 'a' snapshot: 'b' } } }",
    "admin { request { idempotency_key: 103 attach_disk { name: 'a' gateway: 'a' } } }",
    "segment_changes { changes { segment { disk: 1 } expected_epoch: 5 config { generation: 1"
    " replicas { store: 1 incarnation: 1 } } } }",
};

}  // namespace

std::vector<std::string> GenerateSeeds() { return GenerateRandomSeeds(64, kKiB); }

void RunInput(ByteSpan input) {
  MessageGenerator generator(input, {"a", "b", "c", "a@b", ""});
  GlobalState state;
  for (const char* text : kInitialCommands) {
    pb::Command command;
    PETAL_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command));
    generator.Observe(command);
    PETAL_CHECK(!ApplyCommand(state, command).has_error());
  }
  const bool changes_snapshot = generator.DrawOneIn(2);
  for (size_t count = generator.DrawBelow(64); count > 0; --count) {
    pb::Command command = generator.DrawMessage<pb::Command>();
    // Parsing refuses a string that is not UTF-8.
    if (command.ParseFromString(command.SerializeAsString())) ApplyCommand(state, command);
  }
  const std::string bytes = SaveState(state);
  const StatusOr<GlobalState> restored = RestoreState(bytes);
  PETAL_CHECK(restored.ok() && SaveState(*restored) == bytes);

  pb::Snapshot snapshot;
  if (!changes_snapshot || !snapshot.ParseFromString(bytes)) return;
  for (size_t count = generator.DrawBelow(8); count > 0; --count) generator.Mutate(snapshot);
  const StatusOr<GlobalState> changed = RestoreState(snapshot.SerializeAsString());
  if (changed.ok()) SaveState(*changed);
}

}  // namespace petal::fuzz
