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
    tickets.emplace_back(
        queue, bytes, LargeWriteQueue::kCapacityBytes, [] {}, [] {});
  }
  simulation.RunFor(kStallTimeout - 1ms);
  EXPECT_EQ(std::ranges::count_if(tickets, &LargeWriteQueue::Ticket::IsAdmitted), 1);
  simulation.RunFor(2ms);
  EXPECT_TRUE(tickets.back().IsAdmitted());
}

TEST(LargeWriteQueueTest, IncompleteWritesBeyondTheirLimitExpireOnceTheyStopAndBlockAnother) {
  Simulation simulation(1);
  SimulatedProcess process(simulation, "gateway");
  LargeWriteQueue queue(process, 250ms);
  size_t disk_bytes = 0;
  std::deque<std::optional<LargeWriteQueue::Ticket>> tickets;
  const auto add_ticket = [&] {
    auto& ticket = tickets.emplace_back();
    ticket.emplace(
        queue, disk_bytes, LargeWriteQueue::kCapacityBytes, [] {}, [&ticket] { ticket.reset(); });
  };
  while (tickets.size() * LargeWriteQueue::kCapacityBytes <= LargeWriteQueue::kMaxIncompleteBytes)
    add_ticket();
  auto& excess_ticket = tickets.back();
  simulation.RunFor(1min);
  add_ticket();
  for (int step = 0; step < 20; ++step) {
    ASSERT_TRUE(excess_ticket.has_value());
    excess_ticket->RecordPayload(kMiB);
    simulation.RunFor(500ms);
  }
  EXPECT_FALSE(tickets.back()->IsAdmitted());
  simulation.RunFor(2s);
  EXPECT_FALSE(excess_ticket.has_value());
  EXPECT_TRUE(tickets.front().has_value() && tickets.back()->IsAdmitted());
}

TEST(LargeWriteQueueTest, ShorterWriteOvertakesOnlyTheWritesOfOtherDisks) {
  Simulation simulation(1);
  SimulatedProcess process(simulation, "gateway");
  LargeWriteQueue queue(process, 1h);
  size_t disk_bytes = 0;
  size_t other_disk_bytes = 0;
  std::deque<LargeWriteQueue::Ticket> tickets;
  for (const size_t length : {4 * kMiB, 32 * kMiB, 4 * kMiB}) {
    tickets.emplace_back(
        queue, disk_bytes, length, [] {}, [] {});
  }
  const LargeWriteQueue::Ticket other(
      queue, other_disk_bytes, 4 * kMiB, [] {}, [] {});
  simulation.RunFor(1s);
  EXPECT_TRUE(other.IsAdmitted());
  EXPECT_FALSE(tickets.back().IsAdmitted());
}

}  // namespace
}  // namespace petal
