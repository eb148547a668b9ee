#include "runtime/host_queues.h"

#include <gtest/gtest.h>

namespace petal {
namespace {

// Each element is its index in `hosts`, as a digit.
HostQueues<char> BuildQueues(const std::string& hosts) {
  HostQueues<char> queues;
  char digit = '0';
  for (const char host : hosts) queues.Push(std::string(1, host), digit++);
  return queues;
}

TEST(HostQueuesTest, ServesHostsInRoundRobinOrder) {
  HostQueues<char> queues = BuildQueues("aaabca");
  std::string order;
  while (queues.GetSize() != 0) order += queues.Remove(queues.SelectNext());
  EXPECT_EQ(order, "034125");
}

TEST(HostQueuesTest, EvictsTheOldestElementOfTheLongestQueues) {
  HostQueues<char> queues = BuildQueues("cbbbab");
  std::string order;
  while (queues.GetSize() != 0) order += queues.Remove(queues.SelectForEviction());
  EXPECT_EQ(order, "123045");
}

}  // namespace
}  // namespace petal
