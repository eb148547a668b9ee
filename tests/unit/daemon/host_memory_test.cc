#include "daemon/host_memory.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <iostream>
#include <utility>

#include "base/units.h"
#include "runtime/files.h"
#include "support/temporary_directory.h"

namespace petal {
namespace {

class HostMemoryTest : public TemporaryDirectoryTest {
 protected:
  HostMemory OpenMemory(const std::string& config_name, std::string_view layout = "test 1",
                        size_t size = kMiB) {
    EXPECT_EQ(WriteFile(GetDirectory() / config_name, ""), absl::OkStatus());
    return HostMemory::Open("cluster", GetDirectory() / config_name, layout, size).value();
  }

  HostMemory OpenClusterMemory(const std::string& cluster_id) {
    return HostMemory::Open(cluster_id, GetDirectory() / "node.toml", "test 1", kMiB).value();
  }

  StatusOr<HostMemory> OpenLargeMemory() {
    return HostMemory::Open("cluster", GetDirectory() / "large.toml", "test 1", 64 * kMiB);
  }

  // Returns the result of OpenLargeMemory with only 32 MiB of free address space.
  Status OpenBeyondAddressLimit() {
    rlimit limit{};
    EXPECT_EQ(getrlimit(RLIMIT_AS, &limit), 0);
    const uint64_t page_count = std::stoull(ReadFile("/proc/self/statm").value());
    const rlimit reduced_limit{page_count * getpagesize() + 32 * kMiB, limit.rlim_max};
    EXPECT_EQ(setrlimit(RLIMIT_AS, &reduced_limit), 0);
    Status status = OpenLargeMemory().status();
    EXPECT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
    return status;
  }

  static uint8_t& GetLastByte(const HostMemory& memory) { return memory.GetBytes()[kMiB - 1]; }

  // Runs `test` in a child process whose only segment is that of "node.toml". The kernel removes
  // the segments of its IPC namespace when it exits.
  void RunInIpcNamespace(const std::function<void()>& test) {
    const auto run_child = [&] {
      if (unshare(CLONE_NEWUSER | CLONE_NEWIPC) != 0) {
        std::perror("unshare");
        _exit(EXIT_FAILURE);
      }
      GetLastByte(OpenMemory("node.toml")) = 7;
      test();
      // GoogleTest prints no failure in a child.
      const auto& result = *testing::UnitTest::GetInstance()->current_test_info()->result();
      for (int index = 0; index < result.total_part_count(); ++index)
        std::cerr << result.GetTestPartResult(index);
      _exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
    };
    EXPECT_EXIT(run_child(), testing::ExitedWithCode(EXIT_SUCCESS), "");
  }
};

TEST_F(HostMemoryTest, ContentOutlivesItsUser) {
  RunInIpcNamespace([this] {
    EXPECT_EQ(GetLastByte(OpenMemory("copy.toml")), 0);
    EXPECT_EQ(GetLastByte(OpenMemory("./node.toml")), 7);
  });
}

TEST_F(HostMemoryTest, ContentOfAnotherLayoutOrSizeIsNotUsed) {
  RunInIpcNamespace([this] {
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 2")), 0);
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)), 0);
  });
}

TEST_F(HostMemoryTest, EachClusterAtOnePathKeepsItsOwnContent) {
  RunInIpcNamespace([this] {
    constexpr uint8_t kClusterCount = 20;
    for (uint8_t index = 1; index <= kClusterCount; ++index)
      EXPECT_EQ(std::exchange(GetLastByte(OpenClusterMemory(std::to_string(index))), index), 0);
    for (uint8_t index = 1; index <= kClusterCount; ++index)
      EXPECT_EQ(GetLastByte(OpenClusterMemory(std::to_string(index))), index);
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  });
}

TEST_F(HostMemoryTest, SegmentWithoutAClusterHashBelongsToItsNextUser) {
  RunInIpcNamespace([this] {
    // Release 0.6.0 leaves the bytes before the content zero.
    std::fill_n(OpenMemory("node.toml").GetBytes().data() - sizeof(uint64_t), sizeof(uint64_t), 0);
    EXPECT_EQ(GetLastByte(OpenClusterMemory("upgraded")), 7);
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 0);
  });
}

TEST_F(HostMemoryTest, SegmentOfAHandoverBelongsToTheClusterOfTheSuccessor) {
  RunInIpcNamespace([this] {
    EXPECT_TRUE(HostMemory::Attach("upgraded", OpenMemory("node.toml").GetId(), kMiB).ok());
    EXPECT_EQ(GetLastByte(OpenClusterMemory("upgraded")), 7);
  });
}

TEST_F(HostMemoryTest, ContentSurvivesAProcessThatCannotExit) {
  RunInIpcNamespace([this] {
    const HostMemory hung = OpenMemory("node.toml");
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  });
}

TEST_F(HostMemoryTest, SegmentWithTheSameKeyIsKept) {
  RunInIpcNamespace([this] {
    GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)) = 8;
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml", "test 1", 2 * kMiB)), 8);
  });
}

TEST_F(HostMemoryTest, ContentSurvivesTheRestoreOfItsConfiguration) {
  RunInIpcNamespace([this] {
    std::filesystem::remove(GetDirectory() / "node.toml");
    OpenMemory("other.toml");
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  });
}

TEST_F(HostMemoryTest, ContentSurvivesBesideManyStoppedDaemons) {
  RunInIpcNamespace([this] {
    for (int index = 0; index < 520; ++index) OpenMemory(std::to_string(index), "test 1", 1);
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  });
}

TEST_F(HostMemoryTest, FailedAttachmentsUseUpNoKey) {
  RunInIpcNamespace([this] {
    for (int count = 0; count < 10; ++count)
      EXPECT_THAT(GetMessage(OpenBeyondAddressLimit()), testing::HasSubstr("cannot attach"));
    EXPECT_EQ(OpenLargeMemory().status(), absl::OkStatus());
  });
}

// A transient failure must not start the daemon on a new, empty segment.
TEST_F(HostMemoryTest, SegmentThatCannotBeAttachedIsNotReplaced) {
  RunInIpcNamespace([this] {
    shmid_ds attributes{};
    ASSERT_EQ(shmctl(OpenLargeMemory().value().GetId(), IPC_STAT, &attributes), 0);
    EXPECT_THAT(GetMessage(OpenBeyondAddressLimit()),
                testing::HasSubstr(fmt::format("{:#x}", attributes.shm_perm.__key)));
  });
}

TEST_F(HostMemoryTest, NewSegmentIsRefusedAtTheKernelLimitAndNoneIsRemoved) {
  RunInIpcNamespace([this] {
    std::filesystem::remove(GetDirectory() / "node.toml");
    shminfo limits{};
    ASSERT_GE(shmctl(0, IPC_INFO, reinterpret_cast<shmid_ds*>(&limits)), 0);
    const auto open_memory = [this](uint64_t index) {
      return HostMemory::Open("cluster", GetDirectory() / std::to_string(index), "test 1", 1)
          .status();
    };
    for (uint64_t index = 1; index < limits.shmmni; ++index)
      ASSERT_EQ(open_memory(index), absl::OkStatus());
    EXPECT_THAT(GetMessage(open_memory(0)), testing::HasSubstr("kernel.shmmni"));
    EXPECT_EQ(GetLastByte(OpenMemory("node.toml")), 7);
  });
}

}  // namespace
}  // namespace petal
