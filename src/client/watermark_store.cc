#include "client/watermark_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/leader_link.h"

namespace petal {
namespace {

constexpr size_t kMaxCallCount = 32;

}  // namespace

void WatermarkStore::RetireArray(uint64_t instance, DiskId disk, uint64_t installation_id) {
  const std::lock_guard lock(retention_mutex_);
  const std::vector<Version> versions = RemoveArray(instance, disk);
  if (installation_id == 0 || versions.empty() || std::ranges::max(versions) == Version()) return;
  const ArrayInfo added{installation_id, disk | kRetainedFlag,
                        static_cast<uint32_t>(versions.size())};
  EvictRetainedArrays(added);
  const StatusOr<WatermarkArray> array =
      CreateArray(added.instance, added.disk, added.segment_count);
  if (!array.ok()) {
    return spdlog::error("the watermarks of disk {} are not retained: {}", disk,
                         GetMessage(array.status()));
  }
  const std::span retained(array->get(), versions.size());
  for (size_t index = 0; index < versions.size(); ++index)
    retained[index].Store(std::max(retained[index].Load(), versions[index]));
}

void WatermarkStore::EvictRetainedArrays(const ArrayInfo& added) {
  size_t segment_count = added.segment_count;
  const std::vector<ArrayInfo> arrays = ListArrays();
  for (auto array = arrays.rbegin(); array != arrays.rend(); ++array) {
    if (!IsRetained(array->disk)) continue;
    if (array->instance == added.instance) {
      if (array->disk == added.disk) continue;
      segment_count += array->segment_count;
      if (segment_count <= kMaxRetainedSegmentCount) continue;
    }
    RemoveArray(array->instance, array->disk);
  }
}

void WatermarkStore::AddRetainedWatermarks(uint32_t shard_index, uint32_t shard_count,
                                           pb::Response& response) {
  const std::lock_guard lock(retention_mutex_);
  for (const ArrayInfo& info : ListArrays()) {
    const DiskId disk = info.disk & ~kRetainedFlag;
    if (!IsRetained(info.disk) || disk % shard_count != shard_index) continue;
    const StatusOr<WatermarkArray> array =
        CreateArray(info.instance, info.disk, info.segment_count);
    if (!array.ok()) continue;
    pb::EarlierWatermarks& report = *response.add_retained_watermarks();
    report.set_instance(info.instance);
    EncodeWatermarks(disk, {array->get(), info.segment_count}, /*is_final=*/false,
                     *report.mutable_watermarks());
  }
}

std::vector<Version> ListDurableVersions(std::span<const StoredWatermark> stored) {
  std::vector<Version> versions;
  for (const StoredWatermark& entry : stored)
    versions.push_back(entry.Load().sequence != 0 ? entry.Load() : entry.LoadBase());
  return versions;
}

void EncodeWatermarks(DiskId disk, std::span<const StoredWatermark> stored, bool is_final,
                      google::protobuf::RepeatedPtrField<pb::SegmentWatermark>& messages) {
  for (uint32_t index = 0; index < stored.size(); ++index) {
    const Version version = stored[index].Load();
    if (version.generation == 0) continue;
    pb::SegmentWatermark& message = *messages.Add();
    EncodeInto(SegmentId{disk, index}, *message.mutable_segment());
    EncodeInto(version, *message.mutable_version());
    if (const Version base = stored[index].LoadBase(); base != Version())
      EncodeInto(base, *message.mutable_base());
    message.set_is_final(is_final);
  }
}

Task<Status> ReportEarlierWatermarks(Channel& leader,
                                     const std::vector<pb::EarlierWatermarks>& reports) {
  // `metadata recover` reads each report and refuses it, so a refusal does not end the loop.
  Status status;
  for (size_t end_index = reports.size(); end_index != 0;) {
    std::vector<Future<CallResult>> calls;
    while (calls.size() < std::min(end_index, kMaxCallCount)) {
      pb::Request request;
      *request.mutable_earlier_watermarks() = reports[end_index - calls.size() - 1];
      calls.push_back(leader.Call(request, LeaderLink::kRegistrationTimeout));
    }
    for (Future<CallResult>& call : calls) {
      const CallResult result = co_await call;
      --end_index;
      status.Update(result.status());
      if (!result.ok() && (!leader.IsOpen() || absl::IsDeadlineExceeded(result.status())))
        co_return status;
    }
  }
  co_return status;
}

}  // namespace petal
