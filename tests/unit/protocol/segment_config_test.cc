#include "protocol/segment_config.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>

#include "protocol/conversions.h"

namespace petal {
namespace {

TEST(SegmentConfigTest, EveryReplicaStateHasTheEncodingOfVersion050) {
  using enum ReplicaState;
  const std::pair<ReplicaEntry, std::string> cases[] = {
      {{.state = kCurrent}, ""},
      {{.state = kSyncing, .join_epoch = 7}, "state: 1 join_epoch: 7"},
      {{.state = kSpare, .join_epoch = 7, .is_new_replica = true},
       "state: 2 join_epoch: 7 is_new_spare: true"},
      {{.state = kMerging, .join_epoch = 7}, "join_epoch: 7"},
      {{.state = kOffline}, "state: 3"},
      {{.state = kReplaced, .successor_epoch = 7}, "state: 3 join_epoch: 7"},
      {{.state = kReturned}, "state: 3 is_new_spare: true"}};
  for (const auto& [entry, expected_text] : cases) {
    const SegmentConfig config{.replicas = {entry}};
    pb::SegmentConfig message;
    EncodeInto(config, message);
    EXPECT_EQ(message.replicas(0).ShortDebugString(), expected_text);
    EXPECT_EQ(Decode(message), config) << expected_text;
  }
}

}  // namespace
}  // namespace petal
