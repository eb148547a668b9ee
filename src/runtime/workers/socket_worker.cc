#include "runtime/workers/socket_worker.h"

#include <pthread.h>

#include <future>
#include <system_error>
#include <utility>

namespace petal {
namespace {

void RunWorkerLoop(std::promise<StatusOr<UringLoop*>> started) {
  pthread_setname_np(pthread_self(), "socket-worker");
  const StatusOr<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop.ok()) return started.set_value(loop.status());
  started.set_value(loop->get());
  (*loop)->Run();
}

}  // namespace

StatusOr<std::unique_ptr<SocketWorker>> SocketWorker::Start() {
  std::unique_ptr<SocketWorker> worker(new SocketWorker());
  std::promise<StatusOr<UringLoop*>> started;
  std::future<StatusOr<UringLoop*>> loop = started.get_future();
  try {
    worker->thread_ = std::jthread(RunWorkerLoop, std::move(started));
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(error.what());
  }
  PETAL_ASSIGN_OR_RETURN(worker->loop_, loop.get());
  return worker;
}

SocketWorker::~SocketWorker() {
  if (loop_ != nullptr) loop_->PostFromAnyThread([loop = loop_] { loop->Stop(); });
}

void SocketWorker::RunCallback(Callback callback) const {
  std::packaged_task<void()> task(std::move(callback));
  const std::future<void> completion = task.get_future();
  loop_->PostFromAnyThread(std::move(task));
  completion.wait();
}

}  // namespace petal
