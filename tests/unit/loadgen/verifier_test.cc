#include "loadgen/verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/units.h"
#include "loadgen/random.h"

namespace petal::bench {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kSize = 4 * kBlockSize;

class BenchVerifierTest : public ::testing::Test {
 protected:
  struct PendingWrite {
    uint64_t offset;
    std::vector<uint8_t> data;
    WriteVersion version = 0;
  };

  PendingWrite BeginWrite(uint64_t offset = 0, uint64_t length = kBlockSize) {
    PendingWrite write{offset, std::vector<uint8_t>(length)};
    write.version = verifier_.BeginWrite(offset, write.data);
    return write;
  }
  void Apply(const PendingWrite& write) { std::ranges::copy(write.data, &content_[write.offset]); }
  void Acknowledge(const PendingWrite& write) {
    verifier_.EndWrite(write.version, write.offset, write.data.size());
  }
  PendingWrite Write(uint64_t offset = 0, uint64_t length = kBlockSize) {
    PendingWrite write = BeginWrite(offset, length);
    Apply(write);
    Acknowledge(write);
    return write;
  }
  // Returns the error message, or "" if the content is accepted.
  std::string Read(uint64_t offset = 0, uint64_t length = kBlockSize) {
    const Tick start = verifier_.BeginRead(offset, length);
    return GetMessage(verifier_.EndRead(start, offset, {&content_[offset], length}));
  }

  Verifier verifier_{kSize, 1};
  std::vector<uint8_t> content_ = std::vector<uint8_t>(kSize);
};

TEST_F(BenchVerifierTest, RejectsStaleData) {
  const PendingWrite first = Write(kBlockSize);
  Write(kBlockSize);
  EXPECT_EQ(Read(0, kSize), "");
  Apply(first);
  EXPECT_EQ(Read(0, kSize), "wrong data at offset 4096: expected version 2; found version 1");
}

TEST_F(BenchVerifierTest, RejectsLostWrite) {
  Acknowledge(BeginWrite());
  EXPECT_EQ(Read(), "wrong data at offset 0: expected version 1; found zeros");
}

TEST_F(BenchVerifierTest, RejectsLostWriteOfAFewBytes) {
  Write();
  Acknowledge(BeginWrite(1001, 7));
  EXPECT_THAT(Read(), HasSubstr("version 2 in bytes 1001-1007; found version 1"));
}

TEST_F(BenchVerifierTest, RejectsBlockTornByConcurrentWrite) {
  Write();
  const PendingWrite write = BeginWrite();
  std::copy_n(write.data.begin(), 1024, content_.begin());
  EXPECT_THAT(Read(), HasSubstr("found version 2, then from byte 1024 version 1"));
}

TEST_F(BenchVerifierTest, AcceptsConcurrentWriteInOnlySomeBlocks) {
  const PendingWrite write = BeginWrite(0, 2 * kBlockSize);
  std::copy_n(write.data.begin(), kBlockSize, content_.begin());
  EXPECT_EQ(Read(0, kSize), "");
}

TEST_F(BenchVerifierTest, RejectsMisdirectedData) {
  Write(0, 2 * kBlockSize);
  std::copy_n(content_.begin(), kBlockSize, &content_[kBlockSize]);
  EXPECT_THAT(Read(kBlockSize), HasSubstr("found version 1 displaced by 4096 bytes"));
}

TEST_F(BenchVerifierTest, RejectsDataOfAnotherDisk) {
  Write();
  Verifier(kSize, 2).BeginWrite(0, content_);
  EXPECT_THAT(Read(), HasSubstr("found data of another disk or run"));
}

TEST_F(BenchVerifierTest, RejectsABitFlipInAnyByte) {
  Write();
  Write(100, 1000);
  for (size_t position = 0; position < kBlockSize; ++position) {
    content_[position] ^= 1;
    ASSERT_NE(Read(), "") << position;
    content_[position] ^= 1;
  }
  EXPECT_EQ(Read(), "");
}

TEST_F(BenchVerifierTest, ReadFixesTheOrderOfConcurrentWrites) {
  const PendingWrite first = BeginWrite();
  const PendingWrite second = BeginWrite();
  Acknowledge(first);
  Acknowledge(second);
  Apply(first);
  EXPECT_EQ(Read(), "");
  Apply(second);
  EXPECT_THAT(Read(), HasSubstr("expected version 1; found version 2"));
}

TEST_F(BenchVerifierTest, RejectsReadModifyWriteThatUndoesAConcurrentWrite) {
  const PendingWrite first = BeginWrite(0, 512);
  const PendingWrite second = BeginWrite(512, 512);
  Apply(second);
  Acknowledge(first);
  Acknowledge(second);
  EXPECT_NE(Read(), "");
}

TEST_F(BenchVerifierTest, OnlyAnEarlierReadMayReturnOverwrittenData) {
  const PendingWrite first = Write();
  const Tick start = verifier_.BeginRead(0, kBlockSize);
  Write();
  Apply(first);
  EXPECT_NE(Read(), "");
  EXPECT_TRUE(verifier_.EndRead(start, 0, first.data).ok());
}

TEST_F(BenchVerifierTest, AcceptsEveryLinearizableExecutionAndFreesItsHistory) {
  struct Request {
    PendingWrite range;
    Tick read_start = 0;
    bool is_applied = false;
  };
  Random random(7);
  std::vector<Request> requests;
  for (int step = 0; step < 60'000 || !requests.empty(); ++step) {
    if (step < 60'000 && requests.size() <= random.DrawBelow(12)) {
      const uint64_t unit = std::array<uint64_t, 3>{1, 512, kBlockSize}[random.DrawBelow(3)];
      const uint64_t offset = random.DrawBelow(kSize / unit) * unit;
      const uint64_t length = std::min(kSize - offset, (1 + random.DrawBelow(3)) * unit);
      if (random.DrawBelow(2) == 0) {
        requests.push_back({BeginWrite(offset, length)});
      } else {
        requests.push_back(
            {{offset, std::vector<uint8_t>(length)}, verifier_.BeginRead(offset, length)});
      }
      continue;
    }
    Request& request = requests[random.DrawBelow(requests.size())];
    PendingWrite& range = request.range;
    const bool is_read = request.read_start != 0;
    if (!std::exchange(request.is_applied, true)) {
      if (is_read) std::copy_n(&content_[range.offset], range.data.size(), range.data.begin());
      if (!is_read) Apply(range);
      continue;
    }
    if (is_read) {
      ASSERT_EQ(GetMessage(verifier_.EndRead(request.read_start, range.offset, range.data)), "");
    } else {
      Acknowledge(range);
    }
    std::swap(request, requests.back());
    requests.pop_back();
  }
  EXPECT_EQ(Read(0, kSize), "");
  Write(0, kSize);
  EXPECT_EQ(verifier_.GetHistoryCount(), 0U);
}

}  // namespace
}  // namespace petal::bench
