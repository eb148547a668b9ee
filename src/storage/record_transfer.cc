#include "storage/record_transfer.h"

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

StatusOr<RecordSet> DecodeRecords(pb::Records& message) {
  const Status malformed = absl::InvalidArgumentError("malformed records");
  if (message.fields_size() % kFieldsPerRecord != 0) return malformed;
  RecordSet result;
  size_t data_size = 0;
  for (int i = 0; i < message.fields_size(); i += kFieldsPerRecord) {
    if (message.fields(i + 2) > static_cast<uint32_t>(RecordKind::kDamaged)) return malformed;
    const BlockRecord record{message.fields(i), message.fields(i + 1),
                             static_cast<RecordKind>(message.fields(i + 2)), message.fields(i + 3)};
    if (!result.records.empty()) {
      const BlockRecord& previous = result.records.back();
      if (std::tie(previous.block, previous.layer) >= std::tie(record.block, record.layer)) {
        return malformed;
      }
    }
    if (record.kind == RecordKind::kData) data_size += kBlockSize;
    result.records.push_back(record);
  }
  if (data_size != message.data().size()) return malformed;
  result.data = std::move(*message.mutable_data());
  return result;
}

}  // namespace petal
