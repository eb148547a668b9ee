#include "metadata/leader/sessions/successor_queue.h"

#include <algorithm>

namespace petal {
namespace {

// A gateway repeats its request 100 ms after each answer.
constexpr Duration kRequestLifetime = 1s;

}  // namespace

bool SuccessorQueue::AdmitRequest(const pb::DiskRecord& disk, const std::string& gateway,
                                  Time now) {
  if (disk.attachments_size() <= 2 || gateway == disk.owner() || gateway == disk.successor() ||
      std::ranges::count(disk.attachments(), gateway) == 0) {
    return true;
  }
  std::vector<Waiter>& waiters = waiters_[disk.id()];
  std::erase_if(waiters, [&](const Waiter& waiter) {
    return now - waiter.request_time > kRequestLifetime || waiter.gateway == disk.owner() ||
           waiter.gateway == disk.successor();
  });
  auto waiter = std::ranges::find(waiters, gateway, &Waiter::gateway);
  if (waiter == waiters.end()) waiter = waiters.insert(waiter, {.gateway = gateway});
  waiter->request_time = now;
  return waiter == waiters.begin();
}

}  // namespace petal
