#pragma once

#include <functional>
#include <memory>
#include <span>

#include "gateway/gateway.h"

namespace petal {

struct GatewayThread {
  UringLoop* loop = nullptr;
  Gateway* gateway = nullptr;
};

// Keeps the event loops of a gateway from handling events until it is destroyed. Use it from
// another thread.
class PausedThreads {
 public:
  using Job = std::function<Status(int thread_index, Gateway& gateway)>;

  explicit PausedThreads(std::span<const GatewayThread> threads);
  PausedThreads(const PausedThreads&) = delete;
  PausedThreads& operator=(const PausedThreads&) = delete;
  ~PausedThreads();

  // Once all threads have paused, runs `job` on them in parallel. Returns one of the errors, and
  // Unavailable only if there is no other.
  Status RunJob(Job job);

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace petal
