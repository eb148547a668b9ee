#include "cli/image/threaded_disk.h"

#include "runtime/tls/tls_network.h"

namespace petal {

StatusOr<std::unique_ptr<ThreadedDisk>> ThreadedDisk::Attach(const ClientOptions& options,
                                                             const std::string& name,
                                                             Duration timeout) {
  std::unique_ptr<ThreadedDisk> disk(new ThreadedDisk());
  std::promise<Status> attached;
  std::future<Status> result = attached.get_future();
  disk->thread_ =
      std::thread(&ThreadedDisk::Run, disk.get(), options, name, timeout, std::move(attached));
  PETAL_RETURN_IF_ERROR(result.get());
  return disk;
}

ThreadedDisk::~ThreadedDisk() {
  if (loop_ != nullptr) loop_->PostFromAnyThread([loop = loop_] { loop->Stop(); });
  stop_posted_.set_value();
  if (thread_.joinable()) thread_.join();
}

void ThreadedDisk::Run(const ClientOptions& options, const std::string& name, Duration timeout,
                       std::promise<Status> attached) {
  BlockSignalsOfThread();
  const std::future<void> stop_posted = stop_posted_.get_future();
  const StatusOr<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop.ok()) return attached.set_value(loop.status());
  TlsNetwork network(**loop, options.cluster.tls);
  TemporaryGateway gateway(**loop, network, options, timeout);
  AdminClient admin(**loop, network, options.cluster);
  const StatusOr<std::shared_ptr<Disk>> disk = (*loop)->RunTask(gateway.AttachDisk(admin, name));
  if (!disk.ok()) return attached.set_value(disk.status());
  loop_ = loop->get();
  disk_ = disk->get();
  size_ = disk_->GetSize();
  attached.set_value(absl::OkStatus());
  TaskScope watcher;
  watcher.Spawn(gateway.WatchCredential(
      admin, [this](Status status) { refusal_promise_.set_value(std::move(status)); }));
  (*loop)->Run();
  // The loop must outlive the destructor's call of PostFromAnyThread.
  stop_posted.wait();
}

template <typename Result, typename Function>
std::future<Result> ThreadedDisk::PostRequest(Function start) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> result = promise->get_future();
  loop_->PostFromAnyThread([promise, start = std::move(start)] {
    start([promise](Result value) { promise->set_value(std::move(value)); });
  });
  return result;
}

std::future<Status> ThreadedDisk::Write(uint64_t offset, std::string data) {
  const auto buffer = std::make_shared<std::string>(std::move(data));
  return PostRequest<Status>([this, offset, buffer](const auto& deliver) {
    disk_->Write(offset, AsBytes(*buffer),
                 [buffer, deliver](const Status& status) { deliver(status); });
  });
}

std::future<StatusOr<std::string>> ThreadedDisk::Read(uint64_t offset, uint64_t length) {
  const auto buffer = std::make_shared<std::string>(length, '\0');
  return PostRequest<StatusOr<std::string>>([this, offset, buffer](const auto& deliver) {
    const MutableByteSpan bytes(reinterpret_cast<uint8_t*>(buffer->data()), buffer->size());
    disk_->Read(offset, bytes, [buffer, deliver](const Status& status) {
      deliver(status.ok() ? StatusOr<std::string>(std::move(*buffer)) : status);
    });
  });
}

std::future<StatusOr<ThreadedDisk::Extents>> ThreadedDisk::GetExtents(uint64_t offset,
                                                                      uint64_t length) {
  return PostRequest<StatusOr<Extents>>(
      [this, offset, length](const auto& deliver) { disk_->GetExtents(offset, length, deliver); });
}

}  // namespace petal
