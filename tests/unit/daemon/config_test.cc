#include "daemon/config.h"

#include <gmock/gmock.h>

#include "daemon/node_config.h"
#include "support/temporary_directory.h"

namespace petal {
namespace {

using testing::HasSubstr;
using ConfigTest = TemporaryDirectoryTest;
using ErrorCases = std::vector<std::pair<std::string, std::string>>;

TEST_F(ConfigTest, ClusterConfigSurvivesFormatting) {
  ClusterOptions expected{.cluster_id = "a\"b\\c", .metadata_addresses = {"one:1", "[::1]:2"}};
  expected.timing.expulsion_timeout = 1500ms;
  const auto actual = LoadClusterConfig(WriteConfig(FormatClusterConfig(expected)));
  ASSERT_TRUE(actual.ok()) << actual.status();
  EXPECT_EQ(actual->cluster_id, expected.cluster_id);
  EXPECT_EQ(actual->metadata_addresses, expected.metadata_addresses);
  EXPECT_EQ(actual->timing.expulsion_timeout, 1500ms);
  EXPECT_EQ(actual->timing.read_lease, Timing().read_lease);
}

TEST_F(ConfigTest, GatewayThreadCountSurvivesFormatting) {
  const GatewayConfig expected{.name = "g", .thread_count = 3};
  const auto actual = LoadGatewayConfig(WriteConfig(FormatNodeConfig(expected)));
  ASSERT_TRUE(actual.ok()) << actual.status();
  EXPECT_EQ(actual->thread_count, 3);
}

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const auto cluster =
      LoadClusterConfig(WriteConfig("\xEF\xBB\xBF"
                                    "cluster_id = 'x'\r\nmetadata_servers = ['one:1']\r\n"));
  ASSERT_TRUE(cluster.ok()) << cluster.status();
  EXPECT_EQ(cluster->cluster_id, "x");
}

TEST_F(ConfigTest, ClusterConfigErrorNamesFileLineAndKey) {
  const std::string valid = "cluster_id = 'x'\nmetadata_servers = ['one:1']\n";
  const ErrorCases cases = {
      {"cluster_id = 'x'", "test.toml: the key metadata_servers is missing"},
      {"cluster_id = 'x'\nmetadata_server = []", "test.toml:2: metadata_server: unknown key"},
      {"cluster_id = 7", "test.toml:1: cluster_id: expected a non-empty string"},
      {"cluster_id = x", "test.toml:1: "},
      {"metadata_servers = 'one:1'", "test.toml:1: metadata_servers: expected an array"},
      {"metadata_servers = ['one:1', 2]", "test.toml:1: metadata_servers: expected an array"},
      {"metadata_servers = ['one']", "'one' is not an address"},
      {"metadata_servers = ['one:70000']", "'one:70000' is not an address"},
      {"metadata_servers = ['::1:7400']", "'::1:7400' is not an address"},
      {"metadata_servers = ['one:+1']", "'one:+1' is not an address"},
      {"metadata_servers = ['one:1', 'one:1']", "'one:1' appears twice"},
      {valid + "[timing]\nlease = '1s'", "test.toml:4: timing.lease: unknown key"},
      {valid + "'timing.read_lease' = '1s'", "test.toml:3: timing.read_lease: unknown key"},
      {valid + "timing = 3", "test.toml:3: timing: unknown key"},
      {valid + "[timing]\nread_lease = 3", "test.toml:4: timing.read_lease: expected a positive"},
      {valid + "[timing]\nread_lease = '3'", "with a unit"},
      {valid + "[timing]\nread_lease = '0s'", "expected a positive"},
      {valid + "[timing]\ndevice_timeout = '2000000h'", R"(from "1ms" to "8760h")"},
      {valid + "[timing]\nelection_timeout = '8760h'", R"(from "1ms" to "1h")"},
      {valid + "[timing]\nexpulsion_timeout = '2562047h'", R"(from "1ms" to "876000h")"},
      {valid + "[timing]\nheartbeat_interval = '1ns'", R"(from "1ms" to "1h")"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(GetMessage(LoadClusterConfig(WriteConfig(text)).status()), HasSubstr(expected));
  }
}

TEST_F(ConfigTest, MetadataConfigRequiresAnAddress) {
  EXPECT_THAT(GetMessage(LoadMetadataConfig(WriteConfig("")).status()),
              HasSubstr("test.toml: the key address is missing"));
}

TEST_F(ConfigTest, HostThatResolvesToLoopbackDoesNotRestrictAListener) {
  // Only the resolver reads "127.257" as 127.0.1.1, so it stands for a name in /etc/hosts.
  const auto load = [this](const std::string& text) {
    return LoadMetadataConfig(WriteConfig(text));
  };
  EXPECT_EQ(load("address = '127.257:1'")->listen_host, "0.0.0.0");
  EXPECT_EQ(load("address = '127.257:1'\nlisten_host = '127.0.1.1'")->listen_host, "127.0.1.1");
  EXPECT_EQ(load("address = 'localhost:1'")->listen_host, "");
  EXPECT_EQ(load("address = '127.0.1.1:1'")->listen_host, "");
  for (const Status& status :
       {load("address = '127.0.0.1:1'\nlisten_host = '127.257'").status(),
        load("address = '127.0.0.1:1'\nmetrics_address = '127.257:2'").status(),
        LoadGatewayConfig(WriteConfig("name = 'g'\nnbd_address = '127.257:1'")).status()}) {
    EXPECT_THAT(GetMessage(status), HasSubstr("'127.257' resolves to 127.0.1.1 here"));
  }
}

TEST_F(ConfigTest, RelativePathsStartFromTheFile) {
  const auto storage = LoadStorageConfig(WriteConfig("name = 's'\ndevices = ['a/b', '/c']"));
  ASSERT_TRUE(storage.ok()) << storage.status();
  EXPECT_EQ(storage->devices[0].path, GetDirectory() / "a/b");
  EXPECT_EQ(storage->devices[0].label, "a/b");
  EXPECT_EQ(storage->devices[1].path, "/c");
  EXPECT_EQ(storage->address.host, "127.0.0.1");

  const auto gateway = LoadGatewayConfig(WriteConfig("name = 'g'\nnbd_address = 'unix:nbd'"));
  ASSERT_TRUE(gateway.ok()) << gateway.status();
  EXPECT_EQ(gateway->nbd_address, "unix:" + (GetDirectory() / "nbd").string());
}

TEST_F(ConfigTest, StorageConfigErrorNamesFileLineAndKey) {
  const std::string valid = "name = 's'\ndevices = ['a', 'b']\n";
  const ErrorCases cases = {
      {"name = 's'\ndevices = ['a', './a']", "test.toml:2: devices: './a' appears twice"},
      {"name = 's'\ndevices = ['~/a']", "test.toml:2: devices: '~' is not expanded"},
      {valid + "address = 10.0.0.1:7410", "addresses, sizes and durations in quotes"},
      {valid + "rack = 'Rack 1'", "test.toml:3: rack: invalid rack name"},
      {valid + "threads = 3", "test.toml:3: threads: each thread needs a device"},
      {valid + "threads = '2'", "test.toml:3: threads: expected an integer"},
      {valid + "threads = 2\naddress = 'localhost:65535'", "test.toml:4: address: "},
      {valid + "address = '0.0.0.0:1'", "listen_host"},
      {valid + "device_files.size = -1", "device_files.size: expected a positive size"},
      {valid + "device_files.size = 100", "device_files.size: 100 bytes is below the minimum"},
      {valid + "device_files.allocation = 'thin'", "preallocated, sparse, prewritten"},
      {valid + "device_files.reformat_if_damaged = 'no'", "expected true or false"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(GetMessage(LoadStorageConfig(WriteConfig(text)).status()), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace petal
