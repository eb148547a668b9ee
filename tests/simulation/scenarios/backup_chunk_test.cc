// A device without space for a backup of the global state keeps its earlier one.

#include "simulation/scenarios/scenario.h"
#include "storage/recovery_records.h"

namespace petal {
namespace {

class BackupChunkTest : public Scenario {
 protected:
  BackupChunkTest() : Scenario({.drive_size = 16 * kMiB}, /*slot_count=*/2) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    // The leader would write its own backups.
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
    simulation_.RunFor(1s);
    store_ = const_cast<BlockStore*>(cluster_.GetStorageNodes().front().GetStores().front());
  }

  void FillDevice(uint64_t free_block_count) {
    const std::vector<uint8_t> data(kBlockSize, 1);
    for (uint64_t block = 1; store_->GetUsage().used_bytes + free_block_count * kBlockSize <
                             store_->GetUsage().capacity_bytes;
         ++block) {
      ASSERT_OK(store_->Write({.disk = 1000}, {.version = {1, block}}, block, data));
      simulation_.RunFor(10us);
    }
  }

  Status PutBackup(Epoch epoch, uint32_t chunk_count, bool is_full) {
    BlobTable table(cluster_.GetAdminProcess(), *store_, BlobTable::kBackup);
    pb::BackupChunk chunk;
    chunk.set_epoch(epoch);
    chunk.set_chunk_count(chunk_count);
    chunk.set_data(std::string(1000, 'a'));
    for (uint32_t index = 0; index < chunk_count; ++index) {
      chunk.set_index(index);
      PETAL_RETURN_IF_ERROR(PutBackupChunk(store_->GetUsage(), is_full, table, chunk));
      simulation_.RunFor(10ms);
    }
    return absl::OkStatus();
  }

  // The records contain the checksums of the chunks.
  std::vector<BlockRecord> ListBackupRecords() {
    return store_->ListRecords({kReservedDiskId, BlobTable::kBackup}, {0, kSegmentBlockLimit});
  }

  BlockStore* store_ = nullptr;
};

TEST_F(BackupChunkTest, RefusedBackupKeepsAnEarlierOneOfOneChunk) {
  ASSERT_OK(PutBackup(1, /*chunk_count=*/1, /*is_full=*/false));
  ASSERT_NO_FATAL_FAILURE(FillDevice(/*free_block_count=*/0));
  const std::vector<BlockRecord> earlier_records = ListBackupRecords();
  ASSERT_EQ(PutBackup(2, /*chunk_count=*/4, /*is_full=*/true).code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(ListBackupRecords(), earlier_records);
}

TEST_F(BackupChunkTest, RefusedBackupKeepsAnEarlierOneOfTwoChunks) {
  ASSERT_OK(PutBackup(1, /*chunk_count=*/2, /*is_full=*/false));
  ASSERT_NO_FATAL_FAILURE(FillDevice(/*free_block_count=*/0));
  const std::vector<BlockRecord> earlier_records = ListBackupRecords();
  ASSERT_EQ(PutBackup(2, /*chunk_count=*/4, /*is_full=*/true).code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(ListBackupRecords(), earlier_records);
}

TEST_F(BackupChunkTest, OneChunkReplacesTheFirstOfTwoWithoutFreeSpace) {
  ASSERT_OK(PutBackup(1, /*chunk_count=*/2, /*is_full=*/false));
  ASSERT_NO_FATAL_FAILURE(FillDevice(/*free_block_count=*/0));
  const BlockRecord earlier_record = ListBackupRecords().front();
  ASSERT_OK(PutBackup(2, /*chunk_count=*/1, /*is_full=*/true));
  EXPECT_NE(ListBackupRecords().front(), earlier_record);
}

TEST_F(BackupChunkTest, FullDeviceTakesSeveralChunksThatFit) {
  ASSERT_OK(PutBackup(1, /*chunk_count=*/1, /*is_full=*/false));
  ASSERT_NO_FATAL_FAILURE(FillDevice(/*free_block_count=*/16));
  ASSERT_OK(PutBackup(2, /*chunk_count=*/4, /*is_full=*/true));
  EXPECT_EQ(ListBackupRecords().size(), 4);
}

}  // namespace
}  // namespace petal
