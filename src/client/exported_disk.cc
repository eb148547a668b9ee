#include "client/exported_disk.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

namespace petal {
namespace {

// Describes the bytes [offset, end), given the allocated blocks in any order.
std::vector<DiskExtent> BuildExtents(uint64_t offset, uint64_t end,
                                     std::vector<BlockRange>& allocated) {
  std::sort(allocated.begin(), allocated.end());
  std::vector<DiskExtent> extents;
  const auto extend_to = [&](uint64_t position, bool is_allocated) {
    position = std::min(position, end);
    if (position <= offset) return;
    if (extents.empty() || extents.back().is_allocated != is_allocated) {
      extents.push_back({0, is_allocated});
    }
    extents.back().length += position - offset;
    offset = position;
  };
  for (const BlockRange blocks : allocated) {
    extend_to(blocks.begin * kBlockSize, false);
    extend_to(blocks.end * kBlockSize, true);
  }
  extend_to(end, false);
  return extents;
}

// Describes the bytes [offset, end). The blocks that start at or after `base_size` have changed.
std::vector<DiskExtent> BuildChanges(uint64_t offset, uint64_t end, uint64_t base_size,
                                     ChangeQuery& query) {
  std::vector<BlockRange> changed = std::move(query.zeroed);
  changed.insert(changed.end(), query.written.begin(), query.written.end());
  const std::vector<DiskExtent> changes = BuildExtents(offset, end, changed);
  std::vector<DiskExtent> allocations = BuildExtents(offset, end, query.written);
  std::vector<DiskExtent> extents;
  auto allocation = allocations.begin();
  for (const DiskExtent& change : changes) {
    for (uint64_t remaining = change.length; remaining != 0;) {
      const bool is_added = offset >= base_size;
      const uint64_t length =
          std::min({remaining, allocation->length, (is_added ? end : base_size) - offset});
      extents.push_back(
          {length, allocation->is_allocated, /*is_changed=*/change.is_allocated || is_added});
      offset += length;
      remaining -= length;
      allocation->length -= length;
      if (allocation->length == 0) ++allocation;
    }
  }
  return extents;
}

// Returns the callback of a kExtents request, and sets `allocated` to the list that it owns.
StatusCallback BindExtents(uint64_t offset, uint64_t length, Disk::ExtentsCallback on_done,
                           std::vector<BlockRange>*& allocated) {
  auto blocks = std::make_unique<std::vector<BlockRange>>();
  allocated = blocks.get();
  return [offset, length, blocks = std::move(blocks),
          on_done = std::move(on_done)](const Status& status) mutable {
    if (!status.ok()) return on_done(status);
    on_done(BuildExtents(offset, offset + length, *blocks));
  };
}

}  // namespace

ExportedDisk::ExportedDisk(ClientContext& context, DiskSession& session, DiskId id,
                           const pb::DiskView::Export& description)
    : context_(context),
      session_(&session),
      id_(id),
      name_(description.name()),
      snapshot_layer_(description.snapshot_layer()),
      attachment_(description.attachment()),
      size_(description.size_bytes()) {}

bool ExportedDisk::Update(DiskId id, const pb::DiskView::Export& description) {
  if (id != id_ || description.snapshot_layer() != snapshot_layer_ ||
      description.attachment().id() != attachment_.id()) {
    return false;
  }
  size_ = description.size_bytes();
  attachment_ = description.attachment();
  return true;
}

Status ExportedDisk::Validate(Request::Kind kind, uint64_t offset, uint64_t length) const {
  if (session_ == nullptr) return absl::AbortedError("the disk was detached from this gateway");
  const bool is_transfer = kind == Request::Kind::kRead || kind == Request::Kind::kWrite;
  if (length == 0 || offset > size_ || length > size_ - offset ||
      (is_transfer && length > kMaxTransferBytes)) {
    return absl::OutOfRangeError(fmt::format(
        "offset {} and length {} are invalid for a disk of {} bytes", offset, length, size_));
  }
  if (IsReadOnly() && (kind == Request::Kind::kWrite || kind == Request::Kind::kZero)) {
    return absl::PermissionDeniedError("a snapshot is read-only");
  }
  return absl::OkStatus();
}

Request* ExportedDisk::CreateRequest(Request::Kind kind, uint64_t offset, uint64_t length,
                                     StatusCallback on_done) {
  const Status status = Validate(kind, offset, length);
  if (!status.ok()) {
    context_.Post([on_done = std::move(on_done), status]() mutable { on_done(status); });
    return nullptr;
  }
  Request& request = session_->CreateRequest();
  last_request_id_ = request.id;
  request.kind = kind;
  request.offset = offset;
  request.length = length;
  request.layer = IsReadOnly() ? snapshot_layer_ : kTopLayer;
  request.on_done = std::move(on_done);
  return &request;
}

void ExportedDisk::Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) {
  Request* request = CreateRequest(Request::Kind::kRead, offset, buffer.size(), std::move(on_done));
  if (request == nullptr) return;
  request->read_buffer = buffer;
  session_->Submit(*request);
}

void ExportedDisk::Write(uint64_t offset, ByteSpan data, StatusCallback on_done,
                         Requester* requester) {
  Request* request = CreateRequest(Request::Kind::kWrite, offset, data.size(), std::move(on_done));
  if (request == nullptr) return;
  request->write_data = data;
  request->requester = requester;
  session_->Submit(*request);
}

void ExportedDisk::WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                               Requester* requester) {
  Request* request = CreateRequest(Request::Kind::kZero, offset, length, std::move(on_done));
  if (request == nullptr) return;
  request->requester = requester;
  session_->Submit(*request);
}

void ExportedDisk::WriteAllocatedZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                                        Requester* requester) {
  // Its size is the most that one request has in flight.
  static const std::vector<uint8_t> kZeros(4 * kMiB);
  // It is validated as kZero, which has no maximum length.
  Request* request = CreateRequest(Request::Kind::kZero, offset, length, std::move(on_done));
  if (request == nullptr) return;
  request->kind = Request::Kind::kWrite;
  request->write_data = ByteSpan(kZeros).first(std::min<uint64_t>(length, kZeros.size()));
  request->requester = requester;
  session_->Submit(*request);
}

void ExportedDisk::QueryExtents(uint64_t offset, uint64_t length, bool queries_parent,
                                ExtentsCallback on_done) {
  const uint64_t segment_count = session_ == nullptr ? 1 : session_->GetSegmentCount();
  // An unaligned range touches one more block than its length holds.
  const uint64_t prefix_length =
      std::min(length, (kMaxExtentQueryBlocks * segment_count - 1) * kBlockSize);
  std::vector<BlockRange>* blocks = nullptr;
  StatusCallback on_listed = BindExtents(offset, prefix_length, std::move(on_done), blocks);
  Request* request = CreateRequest(Request::Kind::kExtents, offset, length, std::move(on_listed));
  if (request == nullptr) return;
  request->length = prefix_length;
  request->allocated = blocks;
  request->queries_parent = queries_parent;
  session_->Submit(*request);
}

Disk::SnapshotLayers ExportedDisk::ListEarlierSnapshots() const {
  SnapshotLayers layers;
  if (session_ == nullptr) return layers;
  for (const pb::DiskView::Snapshot& snapshot : session_->GetView().earlier_snapshots()) {
    if (!IsReadOnly() || snapshot.layer() < snapshot_layer_)
      layers[snapshot.name()] = snapshot.layer();
  }
  return layers;
}

void ExportedDisk::GetChanges(Layer base_layer, uint64_t offset, uint64_t length,
                              ExtentsCallback on_done) {
  std::optional<uint64_t> base_size;
  if (session_ != nullptr) {
    for (const pb::DiskView::Snapshot& snapshot : session_->GetView().earlier_snapshots()) {
      if (snapshot.layer() == base_layer) base_size = snapshot.size_bytes();
    }
  }
  const uint64_t end = offset + length;
  const auto query =
      std::make_shared<ChangeQuery>(ChangeQuery{base_layer, DivideRoundingUp(end, kBlockSize)});
  auto on_listed = [=, on_done = std::move(on_done)](const Status& status) mutable {
    if (!status.ok()) return on_done(status);
    if (!base_size) return on_done(absl::NotFoundError("the older snapshot was deleted"));
    on_done(BuildChanges(offset, std::min(end, query->end_block * kBlockSize), *base_size, *query));
  };
  Request* request = CreateRequest(Request::Kind::kExtents, offset, length, std::move(on_listed));
  if (request == nullptr) return;
  request->change_query = query.get();
  session_->Submit(*request);
}

void ExportedDisk::AdoptExtentsRequest(DiskRequestId id, ExtentsCallback on_done) {
  Request& request = session_->GetRestoredRequest(id);
  request.on_done =
      BindExtents(request.offset, request.length, std::move(on_done), request.allocated);
}

}  // namespace petal
