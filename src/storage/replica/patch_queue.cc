#include "storage/replica/patch_queue.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal {
namespace {

// A drive may retry a bad sector for seconds, while another replica can read the block at once.
constexpr Duration kBaseReadTimeout = 50ms;
// Entries that arrive within this time, as the parts of a misaligned write do, share one commit.
constexpr Duration kGroupingInterval = 100us;

}  // namespace

bool PatchQueue::MustQueue(const IoRequest& write, uint64_t last_sequence) const {
  if (write.tag.operation == IoOperation::kPatch) return write.tag.sequence > last_sequence;
  return !entries_.empty() && write.tag.sequence > last_sequence + 1;
}

void PatchQueue::Enqueue(const IoRequest& write, ByteSpan data, Continuation on_ready) {
  const FairScheduler::Ticket ticket =
      store_.GetScheduler().BeginRequest({.disk = write.tag.segment.disk, .is_read = true});
  const bool is_patch = write.tag.operation == IoOperation::kPatch;
  entries_.push_back(std::make_shared<Entry>(
      Entry{write, {data.begin(), data.end()}, std::move(on_ready), ticket, is_patch}));
  timer_.StartIfIdle(kBaseReadTimeout, [this] { AbandonReads(); });
  if (!is_patch) return;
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
          entry->request.tag.operation = IoOperation::kWrite;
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
    entry->on_ready(entry->request, entry->data);
  }
}

void PatchQueue::AbandonReads() {
  MarkCovered("storage.base_read_timeout");
  for (const std::shared_ptr<Entry>& entry : entries_) entry->is_reading = false;
  ReleaseReadyEntries();
}

}  // namespace petal
