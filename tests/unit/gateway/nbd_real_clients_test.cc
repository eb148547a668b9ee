#include <gmock/gmock.h>
#include <libnbd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "nbd_fixture.h"

namespace petal {
namespace {

using Handle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;
using testing::ElementsAre;

class NbdRealClientsTest : public NbdFixture {
 protected:
  // Runs a blocking client on another thread while the loop serves it.
  void RunClient(const std::function<void()>& client) {
    std::atomic<bool> is_done = false;
    const std::jthread thread([&] {
      client();
      is_done = true;
    });
    RunUntil([&] { return is_done.load(); });
  }

  int RunCommand(const std::string& command) {
    int exit_status = -1;
    RunClient([&] { exit_status = std::system(command.c_str()); });
    return exit_status;
  }

  // libnbd's checks of the requests are off, so that the server receives invalid ones.
  Handle Connect(
      const std::string& name,
      const std::function<void(nbd_handle*)>& configure = [](nbd_handle*) {}) {
    Handle handle(nbd_create(), nbd_close);
    nbd_set_strict_mode(handle.get(), 0);
    nbd_add_meta_context(handle.get(), LIBNBD_CONTEXT_BASE_ALLOCATION);
    configure(handle.get());
    EXPECT_EQ(nbd_connect_uri(handle.get(), GetUri(name).c_str()), 0) << nbd_get_error();
    return handle;
  }
};

int GetErrno(int result) { return result < 0 ? nbd_get_errno() : 0; }

// Returns alternating lengths and states.
std::vector<uint32_t> GetBlockStatus(nbd_handle* handle, uint64_t offset, uint64_t length,
                                     uint32_t flags = 0) {
  std::vector<uint32_t> result;
  const auto on_extents = [](void* output, const char*, uint64_t, uint32_t* entries, size_t count,
                             int*) {
    static_cast<std::vector<uint32_t>*>(output)->assign(entries, entries + count);
    return 0;
  };
  EXPECT_EQ(nbd_block_status(handle, length, offset, {on_extents, &result}, flags), 0);
  return result;
}

TEST_F(NbdRealClientsTest, AdvertisesItsFeatures) {
  RestartServer({.allows_multi_conn = true});
  RunClient([&] {
    const Handle handle = Connect("disk");
    EXPECT_EQ(nbd_get_size(handle.get()), kDiskSize);
    for (const auto has_feature :
         {nbd_can_flush, nbd_can_fua, nbd_can_trim, nbd_can_zero, nbd_can_df, nbd_can_fast_zero,
          nbd_can_multi_conn, nbd_can_cache}) {
      EXPECT_EQ(has_feature(handle.get()), 1);
    }
    EXPECT_EQ(nbd_is_read_only(handle.get()), 0);
    EXPECT_EQ(nbd_get_block_size(handle.get(), LIBNBD_SIZE_MINIMUM), 1);
    EXPECT_EQ(nbd_get_block_size(handle.get(), LIBNBD_SIZE_PREFERRED), 4096);
    EXPECT_EQ(nbd_get_block_size(handle.get(), LIBNBD_SIZE_MAXIMUM), 32 * kMiB);
    EXPECT_EQ(nbd_flush(handle.get(), 0), 0);
    EXPECT_EQ(nbd_cache(handle.get(), kDiskSize, 0, 0), 0);
    EXPECT_EQ(nbd_shutdown(handle.get(), 0), 0);
  });
}

TEST_F(NbdRealClientsTest, ListsExportsAndContexts) {
  RunClient([&] {
    const Handle handle = Connect("disk", [](nbd_handle* nbd) { nbd_set_opt_mode(nbd, true); });
    std::vector<std::string> names;
    const auto on_context = [](void* output, const char* name) {
      static_cast<std::vector<std::string>*>(output)->emplace_back(name);
      return 0;
    };
    const auto on_export = [](void* output, const char* name, const char*) {
      static_cast<std::vector<std::string>*>(output)->emplace_back(name);
      return 0;
    };
    EXPECT_EQ(nbd_opt_list(handle.get(), {on_export, &names}), 2);
    nbd_clear_meta_contexts(handle.get());
    EXPECT_EQ(nbd_opt_list_meta_context(handle.get(), {on_context, &names}), 1);
    EXPECT_THAT(names, ElementsAre("disk", "other", "base:allocation"));
    EXPECT_EQ(nbd_opt_info(handle.get()), 0);
    EXPECT_EQ(nbd_get_size(handle.get()), kDiskSize);
    nbd_set_export_name(handle.get(), "missing");
    EXPECT_EQ(GetErrno(nbd_opt_go(handle.get())), ENOENT);
    EXPECT_EQ(nbd_opt_abort(handle.get()), 0);
  });
}

TEST_F(NbdRealClientsTest, TransfersUnalignedRangesInEveryReplyMode) {
  RestartServer({.allows_multi_conn = true});
  disk.completes_in_reverse_order = true;
  const std::string random_bytes = MakeRandomBytes(33 * kMiB, 1);
  RunClient([&] {
    const Handle structured = Connect("disk");
    // Without handshake flags, libnbd uses NBD_OPT_EXPORT_NAME and simple replies.
    const Handle simple = Connect("disk", [](nbd_handle* nbd) { nbd_set_handshake_flags(nbd, 0); });
    for (const size_t length : {size_t{1}, size_t{4097}, 2 * kMiB, 2 * kMiB + 1, 32 * kMiB}) {
      const std::string data = random_bytes.substr(length % 1000, length);
      const uint64_t offset = length / 7;
      ASSERT_EQ(nbd_pwrite(simple.get(), data.data(), length, offset, LIBNBD_CMD_FLAG_FUA), 0);
      for (const auto& [handle, flags] : {std::pair{simple.get(), 0},
                                          {structured.get(), 0},
                                          {structured.get(), LIBNBD_CMD_FLAG_DF}}) {
        std::string buffer(length, '\0');
        int chunk_count = 0;
        const auto on_chunk = [](void* count, const void*, size_t, uint64_t, unsigned, int*) {
          ++*static_cast<int*>(count);
          return 0;
        };
        ASSERT_EQ(nbd_pread_structured(handle, buffer.data(), length, offset,
                                       {on_chunk, &chunk_count}, flags),
                  0);
        EXPECT_TRUE(buffer == data) << length;
        EXPECT_TRUE(flags == 0 || chunk_count == 1);
      }
    }
  });
}

TEST_F(NbdRealClientsTest, ALongSimpleReplyIsNotInterleavedWithOthers) {
  disk.completes_in_reverse_order = true;
  disk.contents = MakeRandomBytes(kDiskSize, 2);
  RunClient([&] {
    const Handle handle =
        Connect("disk", [](nbd_handle* nbd) { nbd_set_request_structured_replies(nbd, false); });
    std::string buffer(kDiskSize, '\0');
    for (size_t offset = 0, index = 0; offset < kDiskSize; ++index) {
      const size_t length = std::min(index % 2 == 0 ? 1000 : 9 * kMiB, kDiskSize - offset);
      nbd_aio_pread(handle.get(), &buffer[offset], length, offset, {}, 0);
      offset += length;
    }
    while (nbd_aio_in_flight(handle.get()) > 0) ASSERT_GE(nbd_poll(handle.get(), -1), 0);
    EXPECT_TRUE(buffer == disk.contents);
  });
}

TEST_F(NbdRealClientsTest, ReportsAllocationAfterTrimAndWriteZeroes) {
  RunClient([&] {
    const Handle owner = Connect("disk");
    nbd_handle* handle = owner.get();
    const std::string data(64 * kKiB, 'x');
    EXPECT_EQ(nbd_pwrite(handle, data.data(), data.size(), 0, 0), 0);
    EXPECT_EQ(nbd_trim(handle, 8192, 8192, 0), 0);
    EXPECT_EQ(nbd_zero(handle, 4096, 32768, LIBNBD_CMD_FLAG_FAST_ZERO), 0);
    EXPECT_THAT(GetBlockStatus(handle, 1, 40000),
                ElementsAre(8191, 0, 8192, 3, 16384, 0, 4096, 3, 3137, 0));
    EXPECT_THAT(GetBlockStatus(handle, 0, kDiskSize, LIBNBD_CMD_FLAG_REQ_ONE),
                ElementsAre(8192, 0));

    constexpr uint32_t kNoHole = LIBNBD_CMD_FLAG_NO_HOLE;
    EXPECT_EQ(GetErrno(nbd_zero(handle, 1, 0, kNoHole | LIBNBD_CMD_FLAG_FAST_ZERO)), ENOTSUP);
    EXPECT_EQ(nbd_zero(handle, 35 * kMiB - 1, 1, kNoHole), 0);
    EXPECT_THAT(GetBlockStatus(handle, 0, kDiskSize), ElementsAre(35 * kMiB, 0, 5 * kMiB, 3));
  });
  EXPECT_EQ(disk.contents.find_last_not_of('\0'), 0);
}

TEST_F(NbdRealClientsTest, ReportsDiskErrorsAndContinues) {
  disk.failing_offset = 3 * kMiB;
  other_disk.failing_offset = 0;
  other_disk.failure = absl::ResourceExhaustedError("full");
  disks.AddDisk(*loop, "disk@snapshot", kMiB).is_read_only = true;
  RunClient([&] {
    std::string buffer(33 * kMiB, '\0');
    const Handle damaged = Connect("disk");
    for (const uint32_t flags : {0U, uint32_t{LIBNBD_CMD_FLAG_DF}}) {
      EXPECT_EQ(GetErrno(nbd_pread(damaged.get(), buffer.data(), 1, 3 * kMiB, flags)), EIO);
      EXPECT_EQ(GetErrno(nbd_pread(damaged.get(), buffer.data(), 12 * kMiB, 0, flags)), EIO);
      EXPECT_EQ(GetErrno(nbd_pread(damaged.get(), buffer.data(), 33 * kMiB, 0, flags)), EOVERFLOW);
      EXPECT_EQ(nbd_pread(damaged.get(), buffer.data(), 3 * kMiB, 0, flags), 0);
    }
    EXPECT_EQ(GetErrno(nbd_pwrite(Connect("other").get(), "x", 1, 0, 0)), ENOSPC);

    const Handle snapshot = Connect("disk@snapshot");
    EXPECT_EQ(nbd_is_read_only(snapshot.get()), 1);
    EXPECT_EQ(GetErrno(nbd_pwrite(snapshot.get(), "x", 1, 0, 0)), EPERM);
    EXPECT_EQ(GetErrno(nbd_trim(snapshot.get(), 1, 0, 0)), EPERM);
    EXPECT_EQ(GetErrno(nbd_zero(snapshot.get(), 1, 0, 0)), EPERM);
    EXPECT_EQ(nbd_pread(snapshot.get(), buffer.data(), kMiB, 0, 0), 0);
  });
}

TEST_F(NbdRealClientsTest, QemuCopiesASparseImageAndWritesPatterns) {
  std::string image(kDiskSize, '\0');
  image.replace(kMiB + 1, 5 * kMiB, MakeRandomBytes(5 * kMiB, 3));
  const std::string path = directory.GetPath("image");
  std::ofstream(path) << image;
  disk.contents.assign(kDiskSize, 'x');
  const std::string uri = "'" + GetUri("disk") + "'";
  ASSERT_EQ(RunCommand("qemu-img convert -n -f raw -O raw " + path + " " + uri), 0);
  EXPECT_TRUE(disk.contents == image);
  EXPECT_EQ(RunCommand("qemu-img compare -q -f raw -F raw " + path + " " + uri), 0);
  EXPECT_EQ(RunCommand("qemu-io -f raw -c 'write -q -P 7 513 33M' -c 'write -q -z 0 1000' -c flush "
                       "-c 'read -q -P 7 1000 32M' -c 'read -q -P 0 0 1000' " +
                       uri),
            0);
  EXPECT_NE(RunCommand("qemu-img compare -q -f raw -F raw " + path + " " + uri), 0);
}

}  // namespace
}  // namespace petal
