// Messages with which the fuzzers crashed or stalled a node.

#include "protocol/channel.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class MalformedMessageTest : public Scenario {
 protected:
  // Applies `change` to each later message of `type`. Every connection must be between two frames.
  template <typename Message>
  void ChangeMessages(FrameType type, const std::function<void(Message&)>& change) {
    network_.GetOptions().filter_output = [=](const std::string&, std::string& bytes) {
      if (bytes.size() < sizeof(FrameHeader)) return std::string();
      auto header = LoadStruct<FrameHeader>(AsBytes(bytes));
      if (bytes.size() < sizeof(header) + header.body_size) return std::string();
      std::string body = std::exchange(bytes, {}).substr(sizeof(header));
      if (Message message; header.type == type && message.ParseFromString(body)) {
        change(message);
        body = message.SerializeAsString();
      }
      header.body_size = static_cast<uint32_t>(body.size());
      return std::string(AsStringView(GetStructBytes(header))) + body;
    };
  }
};

TEST_F(MalformedMessageTest, GatewayIgnoresADiskWithoutAnIdentifier) {
  ChangeMessages<pb::Request>(FrameType::kRequest, [](pb::Request& request) {
    if (request.map_update().disks().empty()) return;
    request.mutable_map_update()->add_disks()->add_exports()->set_name("invalid");
  });
  ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 1000"));
  simulation_.RunFor(5s);
  EXPECT_EQ(GetGateway(0).ListDisks().size(), 1);
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
