#include "cli/local/layout.h"

#include <gmock/gmock.h>

#include "daemon/config.h"
#include "daemon/node_config.h"
#include "support/temporary_directory.h"

namespace petal {
namespace {

using LayoutTest = TemporaryDirectoryTest;

TEST_F(LayoutTest, NodeConfigsHoldTheShape) {
  const ClusterShape shape{.server_count = 11,
                           .device_count = 4,
                           .thread_count = 2,
                           .device_size = kGiB,
                           .rack_count = 3,
                           .base_port = 12000,
                           .prewrite = true,
                           .rate_limit = {.operations_per_second = 500, .bytes_per_second = kMiB}};
  ASSERT_TRUE(WriteClusterLayout(GetDirectory(), shape).ok());
  EXPECT_THAT(LoadClusterConfig(GetClusterConfigPath(GetDirectory())).value().metadata_addresses,
              testing::ElementsAre("127.0.0.1:12000", "127.0.0.1:12001", "127.0.0.1:12002"));
  const std::vector<LocalNode> nodes = ListLocalNodes(GetDirectory());
  ASSERT_EQ(nodes.size(), 15);
  EXPECT_EQ(LoadMetadataConfig(nodes[0].GetConfigPath()).value().data_directory,
            GetDirectory() / "metadata-0/data");
  EXPECT_EQ(LoadGatewayConfig(nodes[14].GetConfigPath()).value().name, "gateway-0");

  const StorageConfig last = LoadStorageConfig(nodes[13].GetConfigPath()).value();
  EXPECT_EQ(last.name, "storage-10");
  EXPECT_EQ(last.rack, "rack-1");
  EXPECT_EQ(last.address.port, 12023);
  EXPECT_EQ(last.thread_count, 2);
  EXPECT_EQ(last.devices.back().path, GetDirectory() / "storage-10/data/device-3");
  EXPECT_EQ(last.device_files.size, kGiB);
  EXPECT_EQ(last.device_files.allocation, FileAllocation::kPrewritten);
  EXPECT_EQ(last.rate_limit.operations_per_second, 500);
  EXPECT_EQ(last.rate_limit.bytes_per_second, kMiB);
}

TEST_F(LayoutTest, RemovalKeepsOtherFiles) {
  const std::filesystem::path other_file = WriteConfig("");
  std::filesystem::create_directory(GetDirectory() / "storage-01");
  ASSERT_TRUE(WriteClusterLayout(GetDirectory(), {.server_count = 2, .base_port = 12000}).ok());
  RemoveClusterLayout(GetDirectory());
  EXPECT_THAT(
      std::vector<std::filesystem::path>(std::filesystem::directory_iterator(GetDirectory()),
                                         std::filesystem::directory_iterator()),
      testing::UnorderedElementsAre(other_file, GetDirectory() / "storage-01"));
}

TEST_F(LayoutTest, RefusesPortsAboveTheMaximum) {
  const Status status = WriteClusterLayout(GetDirectory(), {.server_count = 2, .base_port = 65532});
  EXPECT_THAT(GetMessage(status), testing::HasSubstr("--base-port"));
}

}  // namespace
}  // namespace petal
