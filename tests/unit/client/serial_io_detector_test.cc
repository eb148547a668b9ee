#include "client/requests/serial_io_detector.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

class SerialIoDetectorTest : public testing::Test {
 protected:
  void IssueRequests(int count, Duration think_time, Duration latency) {
    for (int index = 0; index < count; ++index) {
      detector.BeginRequest(now += think_time);
      detector.EndRequest(now += latency);
    }
  }

  SerialIoDetector detector;
  Time now = Time(1s);
};

TEST_F(SerialIoDetectorTest, FollowsASerialStreamThroughOneSlowRequest) {
  IssueRequests(10, 50us, 300us);
  EXPECT_FALSE(detector.IsSerial());
  IssueRequests(30, 50us, 300us);
  IssueRequests(1, 50us, 10ms);
  EXPECT_TRUE(detector.IsSerial());
  IssueRequests(10, 1ms, 300us);
  EXPECT_FALSE(detector.IsSerial());
}

TEST_F(SerialIoDetectorTest, IgnoresASlowCluster) {
  IssueRequests(100, 50us, 3ms);
  EXPECT_FALSE(detector.IsSerial());
}

TEST_F(SerialIoDetectorTest, IgnoresConcurrentRequests) {
  detector.BeginRequest(now);
  IssueRequests(100, 50us, 300us);
  EXPECT_FALSE(detector.IsSerial());
}

TEST_F(SerialIoDetectorTest, IgnoresRequestsOfWhichOnlyHalfFollowDirectly) {
  for (int index = 0; index < 100; ++index) {
    IssueRequests(1, index % 2 == 0 ? 50us : 1ms, 300us);
    EXPECT_FALSE(detector.IsSerial());
  }
}

}  // namespace
}  // namespace petal
