#include "runtime/uring/worker_pool.h"

#include <atomic>
#include <deque>
#include <thread>

#include "support/uring_fixture.h"

namespace petal {
namespace {

class WorkerPoolTest : public UringFixture {
 protected:
  WorkerPoolTest() : UringFixture(/*worker_count=*/3) {}

  WorkerPool& GetWorkers() { return *loop->GetRing().GetWorkers(); }

  // A job's duration counts as load, so sleeping ones saturate the loop on a busy machine too.
  void KeepSaturated(size_t job_count) {
    const auto sleep = [] {
      std::this_thread::sleep_for(2ms);
      return 0;
    };
    for (size_t index = 0; index < job_count; ++index) {
      const auto restart = [this, index, sleep](int) {
        GetWorkers().RecordLongTransfer(kGiB);
        sleepers[index].StartJob(sleep);
      };
      sleepers.emplace_back(loop->GetRing(), restart).StartJob(sleep);
    }
    RunUntil([&] { return GetWorkers().IsLoopSaturated(); });
  }

  std::deque<Operation> sleepers;
};

TEST_F(WorkerPoolTest, AFinishedJobWakesTheLoop) {
  const std::thread::id loop_thread = std::this_thread::get_id();
  int result = 0;
  Operation operation(loop->GetRing(), [&](int job_result) {
    result = job_result;
    loop->Stop();
  });
  for (int count = 1; count <= 300; ++count) {
    operation.StartJob([&] {
      std::this_thread::sleep_for(count % 3 * 100us);
      return std::this_thread::get_id() == loop_thread ? -1 : count;
    });
    loop->Run();
    ASSERT_EQ(result, count);
  }
}

TEST_F(WorkerPoolTest, NoJobRunsOrCompletesAfterItsCancellation) {
  std::atomic<int> running_count = 0;
  for (int round = 0; round < 50; ++round) {
    std::deque<Operation> operations;
    for (int index = 0; index < 8; ++index) {
      operations.emplace_back(loop->GetRing(), [](int) {}).StartJob([&] {
        ++running_count;
        std::this_thread::sleep_for(200us);
        return --running_count;
      });
    }
    if (round % 5 != 0) RunFor(round % 5 * 100us);
    operations.clear();
    ASSERT_EQ(running_count, 0);
    RunFor(100us);
    ASSERT_EQ(running_count, 0);
  }
}

TEST_F(WorkerPoolTest, AnIdleOrPollingLoopIsNotSaturated) {
  KeepSaturated(2);
  loop->SetPollingDeadline(Time::max());
  EXPECT_FALSE(GetWorkers().IsLoopSaturated());
  loop->SetPollingDeadline(Time());
  sleepers.clear();
  RunFor(100ms);
  EXPECT_FALSE(GetWorkers().IsLoopSaturated());
}

TEST_F(WorkerPoolTest, StreamsPreserveBytesThroughPausesAndClosesWhileSaturated) {
  std::deque<RecordingStream> servers;
  const std::string address = "unix:" + directory.GetPath("socket");
  const auto listener = network.Listen(
      address, [&](std::unique_ptr<Stream> stream) { servers.emplace_back(std::move(stream)); });
  KeepSaturated(2);
  const std::string sent = MakeRandomBytes(8 * kMiB, 1);
  std::mt19937_64 random(2);
  for (size_t round = 0; round < 6; ++round) {
    RecordingStream client(network.Connect(address));
    RunUntil([&] { return servers.size() > round; });
    RecordingStream& server = servers.back();
    const size_t expected_size = round % 2 == 0 ? sent.size() : sent.size() / 3;
    size_t offset = 0;
    RunUntil([&] {
      const size_t length =
          std::min<size_t>((kMiB >> random() % 6) - random() % 2, sent.size() - offset);
      BufferPool::Buffer buffer = loop->GetRing().GetBufferPool().Allocate(length);
      std::memcpy(buffer.get(), &sent[offset], length);
      if (random() % 2 == 0) {
        server.stream->Write({buffer.get(), length});
      } else {
        server.stream->WriteBuffer(std::move(buffer), length);
      }
      offset += length;
      client.stream->SetReadingPaused(random() % 4 == 0);
      return client.received.size() >= expected_size;
    });
    server.stream.reset();
    client.stream->SetReadingPaused(false);
    RunUntil([&] { return client.IsClosed(); });
    EXPECT_TRUE(sent.starts_with(client.received));
  }
}

}  // namespace
}  // namespace petal
