#include "loadgen/parallel.h"

#include "runtime/future.h"

namespace petal::bench {

Task<Status> RunInParallel(EventLoop& loop, uint64_t task_count, uint64_t concurrency,
                           std::function<Task<Status>(uint64_t index)> start_task) {
  Future<bool> finished(loop);
  Status status;
  uint64_t next_index = 0;
  uint64_t running_count = concurrency;
  const auto run_tasks = [&]() -> Task<> {
    while (status.ok() && next_index < task_count) {
      const uint64_t index = next_index++;
      const Status result = co_await start_task(index);
      status.Update(result);
    }
    if (--running_count == 0) finished.GetSetter()(true);
  };
  TaskScope scope;
  for (uint64_t i = 0; i < concurrency; ++i) scope.Spawn(run_tasks());
  co_await finished;
  co_return status;
}

}  // namespace petal::bench
