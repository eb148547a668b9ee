// The input is a sequence of vhost-user messages. Each has one byte that selects its file
// descriptor, one each for its request, flags and size, and then its payload.

#include <sys/eventfd.h>
#include <sys/socket.h>

#include "fuzz/driver.h"
#include "gateway/vhost_user/connection.h"
#include "support/virtio_guest.h"

namespace petal::fuzz {
namespace {

using namespace vhost_user;  // NOLINT(google-build-using-namespace)

constexpr uint64_t kMemorySize = 32 * kKiB;

enum FileKind : uint8_t { kNoFile, kGuestMemory, kEmptyMemory, kEventFd, kFileKindCount };

template <typename T>
std::string EncodeMessage(Request request, const T& payload, FileKind file = kNoFile) {
  const std::array<uint8_t, 4> header{file, static_cast<uint8_t>(request), kVersion, sizeof(T)};
  return std::string(AsStringView(header)).append(AsStringView(GetStructBytes(payload)));
}

FileDescriptor CreateFile(uint8_t kind, const VirtioGuest& guest) {
  switch (kind % kFileKindCount) {
    case kGuestMemory:
      return FileDescriptor(dup(guest.file.Get()));
    case kEmptyMemory:
      return SharedMemory::CreateFile(kBlockSize).value();
    case kEventFd:
      return FileDescriptor(eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC));
    default:
      return FileDescriptor();
  }
}

void RunIteration(UringLoop& loop) {
  loop.Stop();
  loop.Run();
}

}  // namespace

std::vector<std::string> GenerateSeeds() {
  const struct {
    MemoryTableHeader header{1};
    MemoryRegion region{.size = kMemorySize};
  } table;
  const InflightDescription inflight{kBlockSize, 0, 2, VirtioGuest::kQueueSize};
  const uint64_t zero = 0;
  const std::string set_memory = EncodeMessage(Request::kSetMemoryTable, table, kGuestMemory);
  const std::string start =
      EncodeMessage(Request::kSetFeatures, kFeatureProtocolFeatures) +
      EncodeMessage(Request::kSetInflightFd, inflight, kEmptyMemory) + set_memory +
      EncodeMessage(Request::kSetVringSize, VringState{0, VirtioGuest::kQueueSize}) +
      EncodeMessage(Request::kSetVringBase, VringState{}) +
      EncodeMessage(Request::kSetVringAddress, VirtioGuest::GetRingAddress(0)) +
      EncodeMessage(Request::kSetVringKick, zero, kEventFd) +
      EncodeMessage(Request::kSetVringEnable, VringState{0, 1}) +
      EncodeMessage(Request::kSetVringCall, zero, kEventFd);
  return {EncodeMessage(Request::kGetFeatures, zero) +
              EncodeMessage(Request::kGetConfig, ConfigHeader{.size = 60}) +
              EncodeMessage(Request::kSetBackEndChannel, zero, kEventFd) +
              EncodeMessage(Request::kGetInflightFd, inflight) + start,
          start + EncodeMessage(Request::kSetLogBase, zero) + set_memory,
          start + EncodeMessage(Request::kGetVringBase, VringState{}) + start};
}

void RunInput(ByteSpan input) {
  static const std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  VirtioGuest guest(*loop, kMemorySize, kMemorySize);
  for (const uint32_t queue : {0, 1}) {
    guest.PrepareRequest(0, queue == 0 ? VIRTIO_BLK_T_IN : VIRTIO_BLK_T_OUT, 0,
                         {VirtioGuest::kDataAddress, kBlockSize}, queue);
    guest.PublishRequest(0, queue);
  }
  std::array<int, 2> sockets{};
  PETAL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  FileDescriptor front_end(sockets[0]);
  BufferPool buffers(0);
  Connection connection(*loop, FileDescriptor(sockets[1]), guest.disk, buffers,
                        [](const Status&) {});
  for (; input.size() >= 4 && input.size() >= 4U + input[3]; input = input.subspan(4 + input[3])) {
    guest.disk->SetStalled(input[0] >= 128);
    const FileDescriptor file = CreateFile(input[0], guest);
    SendMessage(front_end, {Request{input[1]}, input[2]}, input.subspan(4, input[3]),
                file.IsOpen() ? &file : nullptr)
        .IgnoreError();
    RunIteration(*loop);
  }
  front_end = FileDescriptor();
  guest.disk->SetStalled(false);
  while (!connection.IsFinished()) RunIteration(*loop);
}

}  // namespace petal::fuzz
