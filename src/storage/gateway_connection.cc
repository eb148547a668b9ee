#include "storage/gateway_connection.h"

#include <algorithm>
#include <bit>

#include "base/coverage.h"
#include "protocol/block_masks.h"
#include "protocol/conversions.h"
#include "protocol/geometry.h"
#include "storage/replica/clone_records.h"
#include "storage/replica/replica.h"
#include "storage/replica/snapshot_requests.h"

namespace petal {
namespace {

constexpr size_t kMaxConnectionBytes = 8 * kMiB;
constexpr Duration kMaxPollingTime = 600us;
// Charged for a request without data.
constexpr size_t kRequestOverheadBytes = 256;

bool ListsChanges(const IoRequest& request) {
  return request.tag.operation == IoOperation::kListExtents &&
         (request.flags & IoRequest::kChangesFlag) != 0;
}

bool IsDeviceRead(const IoTag& tag) {
  return IsReadOperation(tag.operation) && UsesDevice(tag.operation);
}

bool IsValid(const IoRequest& request, ByteSpan data) {
  const BlockRange blocks = request.blocks;
  if (blocks.begin > blocks.end || blocks.end > kSegmentBlockLimit) return false;
  const uint64_t count = blocks.GetCount();
  const bool is_transfer = count >= 1 && count <= kStripeBlocks;
  const bool has_version =
      request.watermark < request.tag.sequence && request.layer != 0 && request.layer < kTopLayer;
  // Only a snapshot read, which needs an attachment of its own, may select a layer.
  const bool has_read_layer =
      request.layer == kTopLayer || (request.flags & IoRequest::kSnapshotFlag) != 0;
  switch (request.tag.operation) {
    case IoOperation::kRead:
      return is_transfer && has_read_layer && data.empty();
    case IoOperation::kWrite:
      return is_transfer && has_version && data.size() == count * kBlockSize;
    case IoOperation::kPatch:
      return count == 1 && has_version && request.GetPatchOffset() + data.size() <= kBlockSize;
    case IoOperation::kZero:
      return has_version && data.empty();
    case IoOperation::kWhiteout:
      return count >= 1 && count <= kMaxWhiteoutBlocks && has_version && data.empty();
    case IoOperation::kPrepareFill:
      return is_transfer && (request.flags & IoRequest::kSnapshotFlag) == 0 && data.empty();
    case IoOperation::kFill:
      return is_transfer && request.watermark < request.tag.sequence && request.layer == kBaseLayer;
    case IoOperation::kListExtents:
      if (ListsChanges(request)) return has_read_layer && data.size() == sizeof(Layer);
      return count <= kMaxExtentQueryBlocks && has_read_layer &&
             (data.empty() || data.size() == sizeof(Layer));
    case IoOperation::kRenewLease:
      return data.empty() || data.size() == sizeof(SpaceReservation);
  }
  return false;
}

// The blocks that a request which uses the device transfers, or costs as much as.
uint32_t CountDataBlocks(const IoRequest& request) {
  if (request.tag.operation == IoOperation::kWhiteout) {
    return request.blocks.GetCount() * kStripeBlocks / kMaxWhiteoutBlocks;
  }
  return request.tag.operation == IoOperation::kZero ? 0 : request.blocks.GetCount();
}

uint32_t GetChargedBytes(const IoRequest& request) {
  return CountDataBlocks(request) * kBlockSize + kRequestOverheadBytes;
}

FairScheduler::Cost GetCost(const IoRequest& request) {
  const uint32_t unit_count =
      DivideRoundingUp(std::max(CountDataBlocks(request), 1U), FairScheduler::kUnitBlocks);
  return {request.tag.segment.disk, unit_count, request.tag.operation == IoOperation::kRead,
          (request.flags & IoRequest::kSnapshotFlag) != 0};
}

bool ShouldDecline(LocalStore& store, const IoRequest& request) {
  if (request.tag.operation != IoOperation::kRead ||
      (request.flags & IoRequest::kMayDeclineFlag) == 0)
    return false;
  const double peer_load =
      static_cast<double>(request.flags >> IoRequest::kPeerLoadShift) / IoReply::kLoadScale;
  return store.GetLoadMeter().IsBusierThanPeer(peer_load);
}

// An only copy stays readable after its device has stopped taking writes. Its unfinished writes are
// never acknowledged, as if their commit were still in progress.
bool IsDeviceUsable(const Replica& replica, IoOperation operation) {
  const LocalStore& store = replica.GetStore();
  if (store.GetHealth().ok()) return true;
  if (IsWriteOperation(operation)) return false;
  const BlockStore& blocks = store.GetBlocks();
  const bool has_write_error = !blocks.GetHealth().ok() || !blocks.GetRetriedError().ok();
  return has_write_error && replica.IsCurrent() && replica.GetProgress().IsComplete() &&
         !replica.GetView().config.HasOtherCurrentReplica(store.GetId());
}

// An overwrite needs no grant, but takes new space on a replica that lacks the older data.
bool TakesGrantedSpace(const Replica& replica, ByteSpan data) {
  LocalStore& store = replica.GetStore();
  return !data.empty() && !replica.GetProgress().IsComplete() &&
         store.GetQuota().IsSpaceGranted(data.size(), store.GetContext().node.loop.GetEventTime());
}

// See IoReply::kNeedsWatermarkFlag.
bool NeedsWatermark(const LocalStore& store, const IoTag& tag) {
  const bool has_trimmed_stripe = tag.operation == IoOperation::kZero &&
                                  store.GetBlocks().GetKeptBlockCount(tag.segment) >= kStripeBlocks;
  return has_trimmed_stripe ||
         (IsWriteOperation(tag.operation) && store.GetBlocks().NeedsKeptBlocks());
}

void SendReply(Channel& channel, LocalStore* store, IoReply reply, ByteSpan payload = {},
               std::optional<uint64_t> record_mask = std::nullopt) {
  if (store != nullptr) {
    const Time now = store->GetContext().node.loop.GetEventTime();
    const double load = store->GetLoadMeter().GetWeightedLoad(now);
    reply.load = static_cast<uint16_t>(load * IoReply::kLoadScale);
    const uint64_t writable_bytes = store->GetQuota().GetWritableBytes();
    if (writable_bytes == 0) reply.flags |= IoReply::kFullFlag;
    reply.flags |= std::bit_width(store->GetQuota().GetAllowance(writable_bytes, now))
                   << IoReply::kAllowanceShift;
    reply.free_space = static_cast<uint16_t>(
        std::min(writable_bytes / IoReply::kFreeSpaceUnit, IoReply::kMaxFreeSpace));
  }
  const struct {
    IoReply reply;
    uint64_t record_mask;
  } header{reply, record_mask.value_or(0)};
  channel.SendFrame(FrameType::kIoReply,
                    record_mask ? GetStructBytes(header) : GetStructBytes(reply), payload);
}

std::optional<std::string> ListExtents(const StoreSet& stores, Replica& replica,
                                       const IoRequest& request, ByteSpan data) {
  if (ListsChanges(request) && LoadStruct<Layer>(data) == kUnlinkQuery)
    return std::string(stores.HasAllFills(replica.GetView()) ? sizeof(IoExtent) : 0, '\0');
  if (ListsChanges(request)) return ListLayerChanges(replica, request, LoadStruct<Layer>(data));
  const Layer write_layer = data.empty() ? 0 : LoadStruct<Layer>(data);
  const bool is_clone_read = (request.flags & IoRequest::kCloneFlag) != 0;
  std::vector<AllocatedExtent> extents = replica.GetStore().GetBlocks().GetExtents(
      replica.GetId(), request.layer, request.blocks, write_layer);
  if (is_clone_read && stores.HasAllFills(replica.GetView()))
    extents = AddWhiteoutsForHoles(extents, request.blocks);
  std::string payload;
  for (const AllocatedExtent& extent : extents) {
    if (extent.is_whiteout && !is_clone_read) continue;
    payload += AsStringView(GetStructBytes(
        IoExtent{extent.blocks, extent.is_shared ? 1U : 0U, extent.is_whiteout ? 1U : 0U}));
  }
  return payload;
}

void StartPollingIfAsked(LocalStore& store, const IoRequest& request) {
  if ((request.flags & IoRequest::kPollingFlag) == 0) return;
  EventLoop& loop = store.GetContext().node.loop;
  loop.SetPollingDeadline(loop.GetEventTime() + kMaxPollingTime);
}

size_t GetDeferredBytes(const IoRequest& request, ByteSpan data) {
  return std::max<size_t>(GetChargedBytes(request), data.size());
}

// Returns the blocks whose index must be resident to execute `request`.
BlockRange GetQueriedBlocks(const BlockStore& blocks, const IoRequest& request) {
  const IoOperation operation = request.tag.operation;
  if (!IsReadOperation(operation) ||
      (operation == IoOperation::kRead && (request.flags & IoRequest::kCloneFlag) == 0)) {
    return {};
  }
  return ListsChanges(request) ? blocks.GetIndexPrefix(request.tag.segment, request.blocks)
                               : request.blocks;
}

}  // namespace

Channel::Handlers GatewayConnection::CreateHandlers(StoreSet& stores, Channel& channel) {
  auto connection = std::make_shared<GatewayConnection>(stores, channel);
  const auto on_frame = [connection](Channel& self, FrameType type, ByteSpan body) {
    const Status status = connection->HandleFrame(self, type, body);
    if (!status.ok()) self.Refuse(status);
  };
  return {.on_frame = on_frame,
          .on_drained = [connection](Channel& self) { connection->UpdateFlowControl(self); },
          .on_closed = [connection](Channel&, const Status&) { connection->HandleClose(); }};
}

void GatewayConnection::HandleClose() {
  for (const auto& store : stores_.GetStores()) {
    // Otherwise each new connection of a gateway would add its limit to the queue of a slow device.
    store->GetScheduler().CancelRequests(this);
    store->GetQuota().RemoveConnection(this);
  }
}

std::string GatewayConnection::ReserveSpace(LocalStore& store, ByteSpan data) const {
  if (data.empty()) return "";
  SpaceQuota& quota = store.GetQuota();
  const uint64_t byte_count = LoadStruct<SpaceReservation>(data).byte_count;
  const Time now = store.GetContext().node.loop.GetEventTime();
  const SpaceReport report{quota.GetWritableBytes(), byte_count,
                           quota.SetReservation(this, byte_count, now)};
  return std::string(AsStringView(GetStructBytes(report)));
}

Status GatewayConnection::HandleFrame(Channel& channel, FrameType type, ByteSpan body) {
  if (type == FrameType::kSegmentView) {
    pb::SegmentView view;
    if (!ParseMessage(body, view)) return absl::InvalidArgumentError("malformed segment view");
    stores_.ApplyGatewayView(view);
    return absl::OkStatus();
  }
  if (type != FrameType::kIoRequest || body.size() < sizeof(IoRequest)) {
    return absl::InvalidArgumentError("unexpected frame");
  }
  const auto request = LoadStruct<IoRequest>(body);
  const ByteSpan data = body.subspan(sizeof(request));
  if (!IsValid(request, data)) return absl::InvalidArgumentError("malformed I/O request");
  HandleRequest(channel, request, data);
  UpdateFlowControl(channel);
  return absl::OkStatus();
}

void GatewayConnection::HandleRequest(Channel& channel, const IoRequest& request, ByteSpan data) {
  const IoTag& tag = request.tag;
  LocalStore* store = stores_.FindStore(tag.store);
  if (store == nullptr) return SendReply(channel, store, {tag, IoResult::kRetry});
  if (IsDeviceRead(tag) && read_queue_.MustQueue(tag.store, channel.GetQueuedBytes())) {
    if (ShouldDecline(*store, request)) return SendReply(channel, store, {tag, IoResult::kBusy});
    MarkCovered("storage.queue_read");
    return read_queue_.Enqueue(request);
  }
  DispatchRequest(channel, store, request, data, store->GetContext().node.loop.GetTime(),
                  /*was_queued=*/false);
}

void GatewayConnection::DispatchQueuedReads(Channel& channel) {
  while (channel.IsOpen()) {
    const std::optional<IoRequest> read = read_queue_.TakeNextRead(channel.GetQueuedBytes());
    if (!read) break;
    if (LocalStore* store = stores_.FindStore(read->tag.store)) {
      DispatchRequest(channel, store, *read, {}, store->GetContext().node.loop.GetTime(),
                      /*was_queued=*/false);
    } else {
      SendReply(channel, nullptr, {read->tag, IoResult::kRetry});
    }
  }
  // The reads that they wait for may never end.
  for (const auto& store : stores_.GetStores()) {
    if (store->GetHealth().ok()) continue;
    for (const IoRequest& read : read_queue_.TakeAllReads(store->GetId()))
      SendReply(channel, &*store, {read.tag, IoResult::kRetry});
  }
}

Callback GatewayConnection::DeferRequest(LocalStore& store, const IoRequest& request, ByteSpan data,
                                         Time arrival_time) {
  AddPendingBytes(store, request.tag, GetDeferredBytes(request, data));
  return [self = shared_from_this(), &store, request,
          copy = std::vector<uint8_t>(data.begin(), data.end()),
          arrival_time] { self->ResumeRequest(store, request, copy, arrival_time, IoResult::kOk); };
}

bool GatewayConnection::DeferUntilIndexIsResident(LocalStore& store, const IoRequest& request,
                                                  ByteSpan data, Time arrival_time) {
  const BlockRange blocks = GetQueriedBlocks(store.GetBlocks(), request);
  if (blocks.GetCount() == 0 || store.GetBlocks().IsIndexResident(request.tag.segment, blocks))
    return false;
  store.GetBlocks().LoadIndex(request.tag.segment, blocks,
                              [self = shared_from_this(), &store, request,
                               copy = std::vector<uint8_t>(data.begin(), data.end()),
                               arrival_time](const StatusOr<IndexPin>& pin) {
                                self->ResumeRequest(store, request, copy, arrival_time,
                                                    pin.ok() ? IoResult::kOk : IoResult::kRetry);
                              });
  AddPendingBytes(store, request.tag, GetDeferredBytes(request, data));
  return true;
}

void GatewayConnection::WaitForBaseBlocks(Replica& replica, const IoRequest& request, ByteSpan data,
                                          Time arrival_time) {
  LocalStore& store = replica.GetStore();
  StartPollingIfAsked(store, request);
  AddPendingBytes(store, request.tag, GetDeferredBytes(request, data));
  replica.GetPatchQueue().Enqueue(
      request, data,
      [self = shared_from_this(), &store, arrival_time](const IoRequest& write, ByteSpan blocks) {
        self->ResumeRequest(store, write, blocks, arrival_time, IoResult::kOk);
      });
}

void GatewayConnection::ResumeRequest(LocalStore& store, const IoRequest& request, ByteSpan data,
                                      Time arrival_time, IoResult result) {
  RemovePendingBytes(store, request.tag, GetDeferredBytes(request, data));
  const auto channel = channel_.lock();
  if (channel == nullptr || !channel->IsOpen()) return;
  if (result == IoResult::kOk) {
    DispatchRequest(*channel, &store, request, data, arrival_time, /*was_queued=*/true);
  } else {
    SendReply(*channel, &store, {request.tag, result});
  }
  UpdateFlowControl(*channel);
}

// A request is admitted again after any queueing, because a seal or a new view may have arrived.
void GatewayConnection::DispatchRequest(Channel& channel, LocalStore* store,
                                        const IoRequest& request, ByteSpan data, Time arrival_time,
                                        bool was_queued) {
  const IoTag& tag = request.tag;
  const std::string& gateway = channel.GetPeer().name();
  Replica* replica = store->FindReplica(tag.segment);
  const bool is_snapshot_read = (request.flags & IoRequest::kSnapshotFlag) != 0;
  if (replica == nullptr ||
      (is_snapshot_read && !stores_.MayReadSnapshot(tag.segment.disk, request.layer, gateway))) {
    return SendReply(channel, store, {tag, IoResult::kRetry});
  }
  IoResult result = replica->AdmitRequest(request, gateway);
  if (result == IoResult::kOk && ListsChanges(request)) {
    // A merging replica may be outdated in only one of the two layers.
    IoRequest base_request = request;
    base_request.layer = LoadStruct<Layer>(data);
    // ListLayerChanges reports a deleted layer, which would never be admitted.
    if (store->GetBlocks().GetLayers(tag.segment).IsLive(base_request.layer)) {
      result = replica->AdmitRequest(base_request, gateway);
    }
  }
  if (result == IoResult::kStaleEpoch) {
    // Only a gateway that may use the segment learns its view.
    if (!is_snapshot_read && gateway != replica->GetView().owner)
      return SendReply(channel, store, {tag, result});
    return SendReply(channel, store, {tag, result},
                     AsBytes(stores_.SignView(replica->GetView()).SerializeAsString()));
  }
  if (result != IoResult::kOk || !IsDeviceUsable(*replica, tag.operation)) {
    return SendReply(channel, store, {tag, IoResult::kRetry});
  }

  if (!was_queued && ShouldDecline(*store, request)) {
    MarkCovered("storage.decline_read");
    return SendReply(channel, store, {tag, IoResult::kBusy});
  }
  FairScheduler& scheduler = store->GetScheduler();
  // On a device that is down, reads would queue behind writes that do not finish.
  if (!was_queued && UsesDevice(tag.operation) && store->GetHealth().ok() &&
      scheduler.MustQueue(GetCost(request))) {
    return scheduler.Enqueue(GetCost(request), this,
                             DeferRequest(*store, request, data, arrival_time));
  }
  if (DeferUntilIndexIsResident(*store, request, data, arrival_time)) return;

  const uint16_t flags = replica->IsSealed() || is_snapshot_read ? 0 : IoReply::kGrantsLeaseFlag;
  switch (tag.operation) {
    case IoOperation::kRead:
    case IoOperation::kPrepareFill:
      return Read(*replica, request, flags, arrival_time);
    case IoOperation::kListExtents: {
      const std::optional<std::string> extents = ListExtents(stores_, *replica, request, data);
      if (!extents) return SendReply(channel, store, {tag, IoResult::kRetry});
      return SendReply(channel, store, {tag, result, flags}, AsBytes(*extents));
    }
    case IoOperation::kRenewLease:
      return SendReply(channel, store, {tag, result, flags}, AsBytes(ReserveSpace(*store, data)));
    case IoOperation::kWrite:
    case IoOperation::kZero:
    case IoOperation::kWhiteout:
    case IoOperation::kFill:
    case IoOperation::kPatch:
      if (replica->GetPatchQueue().MustQueue(request, data, replica->IsCurrent()))
        return WaitForBaseBlocks(*replica, request, data, arrival_time);
      // A retry of a write that is already applied changes nothing.
      if (tag.operation != IoOperation::kFill &&
          stores_.IsLayerFrozen(tag.segment.disk, request.layer) &&
          tag.sequence > replica->GetProgress().last.sequence) {
        MarkCovered("storage.write_to_snapshot");
        return SendReply(channel, store, {tag, IoResult::kRetry});
      }
      if (!stores_.IsWithinBounds(request)) {
        return SendReply(channel, store, {tag, IoResult::kOutOfBounds, flags});
      }
      if (TakesGrantedSpace(*replica, data)) {
        MarkCovered("storage.write_waits_for_grants");
        return SendReply(channel, store, {tag, IoResult::kRetry});
      }
      result = replica->ApplyWrite(request, data);
      if (result != IoResult::kOk) return SendReply(channel, store, {tag, result, flags});
      return store->GetBlocks().WaitRecoverable(
          [operation = BeginOperation(*store, request, flags, arrival_time)](const Status& status) {
            operation.connection->FinishOperation(
                operation, status.ok() ? IoResult::kOk : IoResult::kRetry, {});
          });
  }
}

void GatewayConnection::Read(Replica& replica, const IoRequest& request, uint16_t flags,
                             Time arrival_time) {
  LocalStore& store = replica.GetStore();
  const BlockRange blocks = request.blocks;
  std::optional<uint64_t> record_mask;
  if ((request.flags & IoRequest::kCloneFlag) != 0) {
    record_mask = stores_.HasAllFills(replica.GetView())
                      ? MakeBlockMask(blocks, blocks.begin)
                      : GetRecordMask(store.GetBlocks(), replica.GetId(), request.layer, blocks);
  }
  if (record_mask == 0) {
    return SendReply(*channel_.lock(), &store, {request.tag, IoResult::kOk, flags}, {},
                     record_mask);
  }
  store.GetLoadMeter().RecordReadArrival(
      !replica.GetView().config.HasOtherCurrentReplica(store.GetId()));
  Operation operation = BeginOperation(store, request, flags, arrival_time);
  operation.record_mask = record_mask;
  auto on_done = [operation = std::move(operation), blocks](const Status& status, ByteSpan data) {
    IoResult result = status.ok() ? IoResult::kOk : IoResult::kRetry;
    if (absl::IsDataLoss(status)) {
      result = IoResult::kDataLoss;
      Replica* damaged = operation.store->FindReplica(operation.tag.segment);
      if (damaged != nullptr) damaged->StartBlockRepair(blocks);
    }
    operation.connection->FinishOperation(operation, result, status.ok() ? data : ByteSpan());
  };
  if (request.tag.operation == IoOperation::kPrepareFill) {
    return PrepareFill(replica, blocks, std::move(on_done));
  }
  store.GetBlocks().Read(replica.GetId(), request.layer, blocks, std::move(on_done));
}

GatewayConnection::Operation GatewayConnection::BeginOperation(LocalStore& store,
                                                               const IoRequest& request,
                                                               uint16_t flags, Time arrival_time) {
  const uint32_t byte_count = GetChargedBytes(request);
  AddPendingBytes(store, request.tag, byte_count);
  const Time now = store.GetContext().node.loop.GetEventTime();
  store.GetLoadMeter().BeginRequest(now, byte_count);
  store.GetActivity().RecordRequest(request.tag.segment);
  StartPollingIfAsked(store, request);
  return {shared_from_this(),
          &store,
          request.tag,
          flags,
          byte_count,
          arrival_time,
          store.GetScheduler().BeginRequest(GetCost(request))};
}

void GatewayConnection::FinishOperation(const Operation& operation, IoResult result,
                                        ByteSpan payload) {
  LocalStore& store = *operation.store;
  RemovePendingBytes(store, operation.tag, operation.byte_count);
  const Time now = store.GetContext().node.loop.GetTime();
  if (pending_bytes_ == 0) store.GetContext().node.loop.SetPollingDeadline(now);
  store.GetLoadMeter().EndRequest(now, operation.byte_count);
  StoreStatistics& statistics = store.GetStatistics();
  (operation.tag.operation == IoOperation::kRead ? statistics.reads : statistics.writes)
      .Record(now - operation.arrival_time, operation.byte_count - kRequestOverheadBytes);
  if (operation.tag.operation == IoOperation::kRead) {
    store.GetLoadMeter().RecordReadLatency(now - operation.ticket.start_time);
  }
  if (result == IoResult::kDataLoss) ++statistics.data_loss_count;
  const uint32_t block_limit =
      std::min(store.GetScheduler().EndRequest(operation.ticket) * FairScheduler::kUnitBlocks,
               IoReply::kHeavySegmentBlocks);
  auto flags = static_cast<uint16_t>(operation.flags | block_limit << IoReply::kBlockLimitShift);
  if (NeedsWatermark(store, operation.tag)) flags |= IoReply::kNeedsWatermarkFlag;
  store.GetRepairBudget().RecordForegroundLatency(now, now - operation.arrival_time);
  if (result == IoResult::kRetry) store.GetMonitor().CheckHealth();
  if (const auto channel = channel_.lock()) {
    SendReply(*channel, &store, {operation.tag, result, flags}, payload, operation.record_mask);
    UpdateFlowControl(*channel);
  }
}

void GatewayConnection::AddPendingBytes(const LocalStore& store, const IoTag& tag,
                                        size_t byte_count) {
  pending_bytes_ += byte_count;
  store_pending_bytes_[&store] += byte_count;
  if (IsDeviceRead(tag)) read_queue_.AddActiveBytes(tag.store, byte_count);
}

void GatewayConnection::RemovePendingBytes(const LocalStore& store, const IoTag& tag,
                                           size_t byte_count) {
  pending_bytes_ -= byte_count;
  store_pending_bytes_[&store] -= byte_count;
  if (IsDeviceRead(tag)) read_queue_.RemoveActiveBytes(tag.store, byte_count);
}

void GatewayConnection::UpdateFlowControl(Channel& channel) {
  UpdateReadingPause(channel);
  if (read_queue_.GetQueuedCount() == 0) return;
  // The caller may be a callback of the block store or of the scheduler.
  read_timer_.StartIfIdle(Duration::zero(), [this] {
    const auto self = shared_from_this();
    const auto open_channel = channel_.lock();
    if (open_channel == nullptr || !open_channel->IsOpen()) return;
    DispatchQueuedReads(*open_channel);
    UpdateReadingPause(*open_channel);
  });
}

void GatewayConnection::UpdateReadingPause(Channel& channel) {
  const size_t held_bytes = pending_bytes_ + read_queue_.GetQueuedCount() * kRequestOverheadBytes;
  channel.SetHandlerBytes(held_bytes);
  const bool is_paused =
      held_bytes - read_queue_.GetActiveBytes() + channel.GetQueuedBytes() > kMaxConnectionBytes;
  channel.SetReadingPaused(is_paused);
  if (!is_paused) return keepalive_timer_.Cancel();
  ScheduleKeepalive();
}

void GatewayConnection::ScheduleKeepalive() {
  keepalive_timer_.StartIfIdle(stores_.GetNode().GetTiming().suspicion_timeout / 2, [this] {
    const auto channel = channel_.lock();
    if (channel == nullptr || !channel->IsOpen()) return;
    // Such requests may never end. The silence makes the gateway open another connection.
    const bool waits_for_failed_device = std::ranges::any_of(
        store_pending_bytes_,
        [](const auto& entry) { return entry.second != 0 && !entry.first->GetHealth().ok(); });
    // Every release ignores a response that matches no call.
    if (!waits_for_failed_device && channel->GetQueuedBytes() == 0)
      channel->SendMessage(FrameType::kResponse, pb::Response());
    ScheduleKeepalive();
  });
}

}  // namespace petal
