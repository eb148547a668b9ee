#include "simulation/checker/history.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/coverage.h"
#include "protocol/new_snapshots.h"

namespace petal {
namespace {

// Returns the export whose attachments `request` changes; empty if none.
const std::string& GetChangedExport(const pb::AdminRequest& request) {
  return request.has_attach_disk() ? request.attach_disk().name() : request.detach_disk().name();
}

std::string GetSnapshotName(const pb::AdminRequest::CreateSnapshot& request) {
  return request.disk() + "@" + request.snapshot();
}

}  // namespace

History::Timestamp History::TakeTimestamp() {
  // A metadata recovery leaves writes unresolved too, because it may have hidden a snapshot.
  return {++tick_,
          simulation_.GetElapsedTime(),
          GetCoverageCounts()["client.overtake"],
          GetCoverageCounts()["client.unresolved_write"] +
              GetCoverageCounts()["simulator.metadata_recovery"],
          GetCoverageCounts()["client.read_refused"],
          GetCoverageCounts()["client.read_during_unlink"],
          measure_headroom_ ? measure_headroom_() : 0};
}

std::string History::GetOriginalName(const std::string& export_name) const {
  const std::string disk = export_name.substr(0, export_name.find('@'));
  const auto original = original_names_.find(disk);
  if (original == original_names_.end()) return export_name;
  const std::string suffix = export_name.substr(disk.size());
  for (std::string name = original->second; names_before_restore_.contains(name);) {
    name = names_before_restore_.at(name);
    if (snapshots_.contains(name + suffix)) return name + suffix;
  }
  return original->second + suffix;
}

void History::RecordRestore(const std::string& disk, const std::string& snapshot) {
  const std::string name = fmt::format("{}/{}", disk, clones_.size());
  clones_.emplace_back(name, GetOriginalName(snapshot));
  names_before_restore_[name] = GetOriginalName(disk);
  original_names_[disk] = name;
}

History::SessionId History::OpenSession(const std::string& gateway,
                                        const std::string& export_name) {
  const AttachmentModel& model = attachments_[GetOriginalName(export_name)];
  sessions_.push_back({gateway, GetOriginalName(export_name), model.MayBeRevoked(gateway)});
  return sessions_.size() - 1;
}

RequestId History::BeginRequest(SessionId session_id, const DiskRequest& request) {
  const Session& session = sessions_[session_id];
  const AttachmentModel& model = attachments_[session.export_name];
  requests_.push_back({.session_id = session_id,
                       .parameters = request,
                       .begin = TakeTimestamp(),
                       .is_fenced = model.IsFenced(session.gateway),
                       .is_exclusive = model.IsExclusive(session.gateway)});
  return requests_.size() - 1;
}

void History::EndRequest(RequestId id, const Status& status, ByteSpan read_data) {
  Request& request = requests_[id];
  PETAL_CHECK(!request.result.has_value());
  request.end = TakeTimestamp();
  request.result = status.code();
  if (spdlog::should_log(spdlog::level::trace)) spdlog::trace(DescribeRequest(id));
  if (!status.ok()) {
    if (!IsErrorAllowed(request, status.code())) {
      ReportViolation("unexpected error " + status.ToString(), id);
    }
  } else if (!request.parameters.IsMutation()) {
    Observe(id, request.parameters.offset, read_data);
  } else if (request.is_fenced) {
    ReportViolation("P3: a fenced gateway completed a write", id);
  } else if (snapshots_.contains(sessions_[request.session_id].export_name)) {
    ReportViolation("P5: a snapshot accepted a write", id);
  }
}

void History::EndExtentsRequest(RequestId id, const StatusOr<std::vector<DiskExtent>>& extents) {
  EndRequest(id, extents.status());
  if (!extents.ok()) return;
  const DiskRequest& parameters = requests_[id].parameters;
  uint64_t length = 0;
  for (const DiskExtent& extent : *extents) {
    if (extent.length == 0 || extent.length > parameters.length - length) {
      return ReportViolation("an extent is empty or exceeds the range", id);
    }
    if (!extent.is_allocated) {
      Observe(id, parameters.offset + length, std::vector<uint8_t>(extent.length));
    }
    length += extent.length;
  }
  if (length == 0) ReportViolation("no extent was returned", id);
}

void History::BeginAdminRequest(const pb::AdminRequest& request) {
  const Timestamp now = TakeTimestamp();
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request)) {
    snapshots_.try_emplace(GetOriginalName(GetSnapshotName(create)),
                           Snapshot{GetOriginalName(create.disk()), now});
  }
  if (!request.create_disk().parent().empty()) {
    clones_.emplace_back(request.create_disk().name(),
                         GetOriginalName(request.create_disk().parent()));
  }
  if (request.has_flatten_disk()) {
    flatten_ticks_.emplace(GetOriginalName(request.flatten_disk().name()), now.tick);
  }
  if (request.has_rename_disk()) {
    original_names_[request.rename_disk().new_name()] =
        GetOriginalName(request.rename_disk().name());
  }
  const std::string export_name = GetOriginalName(GetChangedExport(request));
  if (export_name.empty()) return;
  AttachmentModel& model = attachments_[export_name];
  model.BeginChange(request);
  for (Session& session : sessions_) {
    if (session.export_name == export_name)
      session.may_be_revoked |= model.MayBeRevoked(session.gateway);
  }
  for (Request& pending : std::span(requests_).subspan(1)) {
    const Session& session = sessions_[pending.session_id];
    if (pending.result || session.export_name != export_name) continue;
    pending.is_fenced &= model.IsFenced(session.gateway);
    pending.is_exclusive &= model.IsExclusive(session.gateway);
  }
}

void History::EndAdminRequest(const pb::AdminRequest& request, const Status& status) {
  const Timestamp now = TakeTimestamp();
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request)) {
    if (status.ok()) snapshots_[GetOriginalName(GetSnapshotName(create))].end = now;
  }
  if (request.has_rename_disk() && !status.ok())
    original_names_.erase(request.rename_disk().new_name());
  const std::string export_name = GetOriginalName(GetChangedExport(request));
  if (!export_name.empty()) attachments_[export_name].EndChange(request, status.ok());
}

std::string History::DescribeRequest(RequestId id) const {
  constexpr std::array kKindNames = {"read", "write", "write_zeroes", "get_extents",
                                     "write allocated zeroes"};
  const Request& request = requests_[id];
  const Session& session = sessions_[request.session_id];
  std::string outcome = "pending";
  if (request.end.tick <= tick_) {
    outcome = fmt::format("{} at {:.6f} s",
                          request.result ? absl::StatusCodeToString(*request.result) : "abandoned",
                          ToSeconds(request.end.time));
  }
  return fmt::format("#{} {} {} {} offset={} length={} sent at {:.6f} s, {}", id, session.gateway,
                     kKindNames[static_cast<size_t>(request.parameters.kind)], session.export_name,
                     request.parameters.offset, request.parameters.length,
                     ToSeconds(request.begin.time), outcome);
}

void History::Observe(RequestId id, uint64_t offset, ByteSpan data) {
  while (!data.empty()) {
    const size_t size = std::min(data.size(), kBlockSize - offset % kBlockSize);
    requests_[id].observations.emplace_back(offset / kBlockSize,
                                            Observation::Make(offset, data.first(size)));
    offset += size;
    data = data.subspan(size);
  }
}

bool History::FollowsAbortedWrite(const Request& read) const {
  const auto starts_after = [](const DiskRequest& left, const DiskRequest& right) {
    return left.offset / kBlockSize >= DivideRoundingUp(right.offset + right.length, kBlockSize);
  };
  return std::ranges::any_of(requests_, [&](const Request& write) {
    return write.session_id == read.session_id && write.parameters.IsMutation() &&
           write.result == StatusCode::kAborted && write.begin.tick < read.begin.tick &&
           read.begin.tick < write.end.tick && !starts_after(write.parameters, read.parameters) &&
           !starts_after(read.parameters, write.parameters);
  });
}

bool History::MayLackSpace(const Request& write) const {
  if (allowed_errors_.contains(StatusCode::kResourceExhausted)) return true;
  if (!measure_headroom_) return false;
  const uint64_t headroom = std::min(write.begin.headroom_bytes, write.end.headroom_bytes);
  uint64_t written_bytes = 0;
  for (const Request& other : std::span(requests_).subspan(1)) {
    if (written_bytes >= headroom) break;
    if (other.parameters.IsMutation() && other.parameters.kind != RequestKind::kWriteZeroes &&
        other.end.tick > write.begin.tick) {
      written_bytes += other.parameters.length;
    }
  }
  return written_bytes >= headroom;
}

bool History::HasAbortCause(const Request& write) const {
  const bool overlaps_snapshot = std::ranges::any_of(snapshots_, [&](const auto& entry) {
    return entry.second.disk == sessions_[write.session_id].export_name &&
           entry.second.end.tick > write.begin.tick;
  });
  const bool is_long_zeroing = write.parameters.kind == RequestKind::kWriteAllocatedZeroes &&
                               write.parameters.length > 4 * kMiB;
  return overlaps_snapshot || is_long_zeroing || MayLackSpace(write) ||
         write.begin.unresolved_write_count != write.end.unresolved_write_count;
}

bool History::IsErrorAllowed(const Request& request, StatusCode code) {
  const Session& session = sessions_[request.session_id];
  const bool is_mutation = request.parameters.IsMutation();
  switch (code) {
    case StatusCode::kAborted:
      return session.may_be_revoked ||
             (!request.is_exclusive &&
              (is_mutation ? HasAbortCause(request) : FollowsAbortedWrite(request)));
    case StatusCode::kPermissionDenied:
      return is_mutation && snapshots_.contains(session.export_name);
    case StatusCode::kFailedPrecondition:
      if (request.parameters.offset % kBlockSize + request.parameters.length <= kBlockSize)
        return false;
      return is_mutation && allowed_errors_.contains(code);
    case StatusCode::kResourceExhausted:
      return is_mutation && MayLackSpace(request);
    default:
      return allowed_errors_.contains(code);
  }
}

void History::ReportViolation(const std::string& problem, RequestId id) {
  first_violation_.Update(absl::InternalError(problem + ": " + DescribeRequest(id)));
}

}  // namespace petal
