#include "loadgen/nbd_disk.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "simulation/environment/simulated_process.h"

namespace petal::bench {
namespace {

using ::testing::HasSubstr;

std::string RemoveSpaces(const std::string& hex) { return absl::StrReplaceAll(hex, {{" ", ""}}); }

// The test plays the server, with messages spelled out from the NBD specification.
class BenchNbdDiskTest : public ::testing::Test, private StreamHandler {
 protected:
  size_t OnData(ByteSpan data) override {
    received_hex_ += absl::BytesToHexString(std::string(AsStringView(data)));
    return data.size();
  }
  void OnClosed(const Status& /*status*/) override {}

  // Sends bytes, and returns what the client has sent in the meantime.
  std::string Exchange(const std::string& hex) {
    stream_->Write(AsBytes(absl::HexStringToBytes(RemoveSpaces(hex))));
    simulation_.RunFor(100ms);
    return std::exchange(received_hex_, "");
  }

  void SendGreeting() {
    simulation_.RunFor(200ms);
    EXPECT_EQ(Exchange("4e42444d41474943 49484156454f5054 0003"),
              RemoveSpaces("00000001 49484156454f5054 00000007 00000008 00000002 766d 0000"));
  }

  // Offers a writable export of 1 MiB with forced unit access.
  std::string Negotiate() {
    SendGreeting();
    return Exchange(
        "0003e889045565a9 00000007 00000003 0000000c 0000 0000000000100000 0009"
        "0003e889045565a9 00000007 00000001 00000000");
  }

  Task<> OpenDisk() {
    disk_ = co_await OpenNbdDisk(client_, client_.GetNetwork(), "nbd://server:1/vm", 1s);
  }
  void SetUp() override { scope_.Spawn(OpenDisk()); }
  StatusCallback GetStatusSetter() {
    return [this](const Status& status) { status_ = status; };
  }

  Simulation simulation_{1};
  SimulatedProcess server_{simulation_, "server"};
  SimulatedProcess client_{simulation_, "client"};
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Listener> listener_ =
      *server_.GetNetwork().Listen("server:1", [this](std::unique_ptr<Stream> stream) {
        stream_ = std::move(stream);
        stream_->SetHandler(this);
      });
  std::string received_hex_;
  StatusOr<std::unique_ptr<Disk>> disk_;
  std::optional<Status> status_;
  TaskScope scope_;
};

TEST_F(BenchNbdDiskTest, ResendsAReadThatWasCutOffInItsReply) {
  Negotiate();
  EXPECT_EQ((*disk_)->GetSize(), kMiB);
  std::vector<uint8_t> buffer(3);
  (*disk_)->Read(16, buffer, GetStatusSetter());
  const std::string request = Exchange("");
  Exchange("67446698 00000000 0000000000000000 ff");
  stream_.reset();
  EXPECT_EQ(Negotiate(), request);
  EXPECT_FALSE(status_.has_value());
  Exchange("67446698 00000000 0000000000000000 010203");
  EXPECT_EQ(status_, absl::OkStatus());
  EXPECT_THAT(buffer, ::testing::ElementsAre(1, 2, 3));
}

TEST_F(BenchNbdDiskTest, WritesWithForcedUnitAccessAndReportsErrors) {
  Negotiate();
  (*disk_)->Write(16, AsBytes("A"), GetStatusSetter());
  EXPECT_EQ(Exchange(""),
            RemoveSpaces("25609513 0001 0001 0000000000000000 0000000000000010 00000001 41"));
  Exchange("67446698 0000001c 0000000000000000");
  EXPECT_TRUE(absl::IsResourceExhausted(status_.value()));
}

TEST_F(BenchNbdDiskTest, FailsRequestsAfterAReplyWithAnUnknownCookie) {
  Negotiate();
  (*disk_)->WriteZeroes(0, 512, GetStatusSetter());
  Exchange("67446698 00000000 0000000000000009");
  EXPECT_THAT(GetMessage(status_.value()), HasSubstr("matches no request"));
}

TEST_F(BenchNbdDiskTest, ReportsAnUnknownExport) {
  SendGreeting();
  Exchange("0003e889045565a9 00000007 80000006 00000002 6e6f");
  EXPECT_THAT(GetMessage(disk_.status()), HasSubstr("refused export 'vm' with error 6: no"));
}

}  // namespace
}  // namespace petal::bench
