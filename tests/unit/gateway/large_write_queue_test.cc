#include "gateway/nbd/large_write_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/environment/simulated_process.h"

namespace petal {
namespace {

TEST(LargeWriteQueueTest, ManyStalledWritesDelayAnotherDiskByOneTimeout) {
  constexpr Duration kStallTimeout = 250ms;
  Simulation simulation(1);
  SimulatedProcess process(simulation, "gateway");
  LargeWriteQueue queue(process, kStallTimeout);
  std::array<size_t, 31> disk_bytes{};
  std::deque<LargeWriteQueue::Ticket> tickets;
  for (size_t& bytes : disk_bytes) {
    tickets.emplace_back(queue, bytes, LargeWriteQueue::kCapacityBytes, [] {});
  }
  simulation.RunFor(kStallTimeout - 1ms);
  EXPECT_EQ(std::ranges::count_if(tickets, &LargeWriteQueue::Ticket::IsAdmitted), 1);
  simulation.RunFor(2ms);
  EXPECT_TRUE(tickets.back().IsAdmitted());
}

}  // namespace
}  // namespace petal
