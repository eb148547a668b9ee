#include "storage/record_transfer.h"

#include <algorithm>
#include <tuple>

namespace petal {
namespace {

constexpr int kFieldsPerRecord = 4;

}  // namespace

void EncodeRecords(RecordSet records, pb::Records& message) {
  for (const BlockRecord& record : records.records) {
    message.add_fields(static_cast<uint32_t>(record.block));
    message.add_fields(record.layer);
    message.add_fields(static_cast<uint32_t>(record.kind));
    message.add_fields(record.checksum);
  }
  message.set_data(std::move(records.data));
}

StatusOr<std::vector<BlockRecord>> DecodeRecordFields(const pb::Records& message) {
  const Status malformed = absl::InvalidArgumentError("malformed records");
  if (message.fields_size() % kFieldsPerRecord != 0) return malformed;
  std::vector<BlockRecord> records;
  for (int i = 0; i < message.fields_size(); i += kFieldsPerRecord) {
    if (message.fields(i + 2) > static_cast<uint32_t>(RecordKind::kDamaged)) return malformed;
    const BlockRecord record{message.fields(i), message.fields(i + 1),
                             static_cast<RecordKind>(message.fields(i + 2)), message.fields(i + 3)};
    if (!records.empty()) {
      const BlockRecord& previous = records.back();
      if (std::tie(previous.block, previous.layer) >= std::tie(record.block, record.layer)) {
        return malformed;
      }
    }
    records.push_back(record);
  }
  return records;
}

StatusOr<RecordSet> DecodeRecords(pb::Records& message) {
  RecordSet result;
  PETAL_ASSIGN_OR_RETURN(result.records, DecodeRecordFields(message));
  const auto data_count = std::ranges::count(result.records, RecordKind::kData, &BlockRecord::kind);
  if (data_count * kBlockSize != message.data().size()) {
    return absl::InvalidArgumentError("the size of the data does not match the records");
  }
  result.data = std::move(*message.mutable_data());
  return result;
}

}  // namespace petal
