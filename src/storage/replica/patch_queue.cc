#include "storage/replica/patch_queue.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// A drive may retry a bad sector for seconds, while another replica can read the block at once.
constexpr Duration kBaseReadTimeout = 50ms;
// Entries that arrive within this time, as the parts of a misaligned write do, share one commit.
constexpr Duration kGroupingInterval = 100us;

bool NeedsBaseRead(const IoRequest& write, ByteSpan data) {
  return write.tag.operation == IoOperation::kPatch && !data.empty() && data.size() < kBlockSize;
}

}  // namespace

PatchQueue::PatchQueue(LocalStore& store, SegmentId segment)
    : store_(store), segment_(segment), timer_(store.GetContext().node.loop) {
  for (const pb::RefusedPatch& saved : store.GetProperties().GetRefusedPatches()) {
    if (Decode(saved.segment()) == segment) refusal_ = {Decode(saved.last()), saved.block()};
  }
}

bool PatchQueue::MustQueue(const IoRequest& write, ByteSpan data, bool is_current) const {
  const bool needs_read = NeedsBaseRead(write, data);
  if ((!needs_read && entries_.empty()) || GetRefusedBlock()) return false;
  const ReplicaProgress& progress = GetProgress();
  if (!needs_read) return write.tag.sequence > progress.last.sequence + 1;
  return write.tag.sequence > progress.last.sequence && is_current && progress.IsComplete();
}

bool PatchQueue::AdmitPatch(const IoRequest& patch, ByteSpan data) {
  if (GetRefusedBlock()) return false;
  if (data.size() == kBlockSize) return true;
  refusal_ = {GetProgress().last, patch.blocks.begin};
  if (data.empty()) SaveRefusal(*refusal_);
  return false;
}

std::optional<uint64_t> PatchQueue::GetRefusedBlock() const {
  if (!refusal_ || refusal_->last != GetProgress().last) return std::nullopt;
  return refusal_->block;
}

void PatchQueue::SaveRefusal(const Refusal& refusal) {
  auto& patches = store_.GetProperties().GetRefusedPatches();
  const auto is_outdated = [&](const pb::RefusedPatch& saved) {
    return store_.GetBlocks().GetProgress(Decode(saved.segment())).last != Decode(saved.last());
  };
  patches.erase(std::remove_if(patches.begin(), patches.end(), is_outdated), patches.end());
  pb::RefusedPatch& saved = *patches.Add();
  EncodeInto(segment_, *saved.mutable_segment());
  EncodeInto(refusal.last, *saved.mutable_last());
  saved.set_block(refusal.block);
  store_.GetProperties().Save();
}

void PatchQueue::Enqueue(const IoRequest& write, ByteSpan data, Continuation on_ready) {
  const FairScheduler::Ticket ticket =
      store_.GetScheduler().BeginRequest({.disk = write.tag.segment.disk, .is_read = true});
  const bool needs_read = NeedsBaseRead(write, data);
  entries_.push_back(std::make_shared<Entry>(
      Entry{write, {data.begin(), data.end()}, std::move(on_ready), ticket, needs_read}));
  timer_.StartIfIdle(kBaseReadTimeout, [this] { AbandonReads(); });
  if (!needs_read) return;
  // No write in flight overlaps another, so the earlier entries do not change this block.
  store_.GetBlocks().Read(
      write.tag.segment, kTopLayer, write.blocks,
      [this, weak_entry = std::weak_ptr(entries_.back())](const Status& status, ByteSpan base) {
        const std::shared_ptr<Entry> entry = weak_entry.lock();
        if (entry == nullptr) return;
        entry->is_reading = false;
        if (status.ok()) {
          MarkCovered("storage.apply_patch");
          const auto patch = std::exchange(entry->data, {base.begin(), base.end()});
          std::ranges::copy(patch, entry->data.begin() + entry->request.GetPatchOffset());
        }
        ReleaseReadyEntries();
      });
}

void PatchQueue::ReleaseReadyEntries() {
  const auto first_reading = std::ranges::find_if(entries_, &Entry::is_reading);
  auto end = first_reading;
  while (end != entries_.end() && end != entries_.begin() &&
         (*std::prev(end))->ticket.start_time + kGroupingInterval >
             (*first_reading)->ticket.start_time) {
    --end;
  }
  if (end == entries_.begin()) return;
  const std::vector<std::shared_ptr<Entry>> ready_entries(entries_.begin(), end);
  entries_.erase(entries_.begin(), end);
  timer_.Cancel();
  if (!entries_.empty()) timer_.Start(kBaseReadTimeout, [this] { AbandonReads(); });
  for (const std::shared_ptr<Entry>& entry : ready_entries) {
    store_.GetScheduler().EndRequest(entry->ticket);
    if (NeedsBaseRead(entry->request, entry->data)) entry->data.clear();
    entry->on_ready(entry->request, entry->data);
  }
}

void PatchQueue::AbandonReads() {
  MarkCovered("storage.base_read_timeout");
  for (const std::shared_ptr<Entry>& entry : entries_) entry->is_reading = false;
  ReleaseReadyEntries();
}

}  // namespace petal
