#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <random>
#include <string>
#include <utility>

#include "base/check.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"
#include "runtime/uring/uring_network.h"

namespace petal {

// Creates a directory under `parent`, and removes it with its contents on destruction.
class ScopedDirectory {
 public:
  explicit ScopedDirectory(const std::string& parent = "/var/tmp")
      : path_(parent + "/petal-test-XXXXXX") {
    PETAL_CHECK(mkdtemp(path_.data()) != nullptr);
  }
  ScopedDirectory(const ScopedDirectory&) = delete;
  ScopedDirectory& operator=(const ScopedDirectory&) = delete;
  ~ScopedDirectory() { std::filesystem::remove_all(path_); }

  std::string GetPath(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

inline std::string MakeRandomBytes(size_t length, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string bytes(length + sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < length; offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  bytes.resize(length);
  return bytes;
}

// A stream that records its events. `on_data` replaces the default of consuming everything.
struct RecordingStream : StreamHandler {
  explicit RecordingStream(std::unique_ptr<Stream> new_stream) : stream(std::move(new_stream)) {
    stream->SetHandler(this);
  }

  size_t OnData(ByteSpan data) override {
    if (on_data) return on_data(data);
    received.append(AsStringView(data));
    return data.size();
  }
  void OnClosed(const Status& status) override { close_status = status; }
  void OnDrained() override { ++drain_count; }
  bool IsClosed() const { return !close_status.ok(); }

  std::unique_ptr<Stream> stream;
  std::function<size_t(ByteSpan)> on_data;
  std::string received;
  Status close_status;
  int drain_count = 0;
};

// A test with a real event loop, network and directory.
class UringFixture : public testing::Test {
 protected:
  void RunFor(Duration duration) {
    Timer timer(*loop);
    timer.Start(duration, [this] { loop->Stop(); });
    loop->Run();
  }

  // Aborts on a timeout, because the test would go on to use a state that was not reached.
  void RunUntil(const std::function<bool()>& condition) {
    const Time deadline = loop->GetTime() + 120s;
    while (!condition()) {
      PETAL_CHECK(loop->GetTime() < deadline);
      RunFor(200us);
    }
  }

  // Runs `action` while no file descriptor can be opened.
  static void RunWithoutDescriptors(const std::function<void()>& action) {
    // UBSan opens a pipe the first time that it checks a dynamic type, so use those types first.
    spdlog::warn("simulating {}", DescribeErrno(EMFILE));
    rlimit original{};
    getrlimit(RLIMIT_NOFILE, &original);
    const rlimit exhausted{0, original.rlim_max};
    setrlimit(RLIMIT_NOFILE, &exhausted);
    action();
    setrlimit(RLIMIT_NOFILE, &original);
  }

  // Listens on a free TCP port of `host`, and returns the listener and its address.
  std::pair<std::unique_ptr<Listener>, std::string> ListenOnFreePort(
      const std::string& host, const std::function<void(std::unique_ptr<Stream>)>& on_accept) {
    constexpr int kFirstPort = 11300;
    constexpr int kPortCount = 80;
    for (int attempt = 0;; ++attempt) {
      const int port = kFirstPort + (getpid() + attempt) % kPortCount;
      std::string address = host + ":" + std::to_string(port);
      auto listener = network.Listen(address, on_accept);
      if (listener.ok() || !absl::IsAlreadyExists(listener.status()) || attempt == kPortCount) {
        return {std::move(listener).value(), std::move(address)};
      }
    }
  }

  ScopedDirectory directory;
  std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  UringNetwork network{*loop};
};

}  // namespace petal
