#include "metadata/leader/sessions/work_queue.h"

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr size_t kBytesPerIteration = 2 * kMiB;
constexpr size_t kOverheadBytesPerJob = 8 * kKiB;
constexpr size_t kMaxJobGroupSize = 64;

}  // namespace

void WorkQueue::SetDelay(Duration delay) {
  if (delay < std::exchange(delay_, delay) && !IsEmpty())
    timer_.Start(delay, [this] { RunJobs(); });
}

void WorkQueue::SubmitJob(Job job) {
  jobs_.push_back(std::move(job));
  timer_.StartIfIdle(delay_, [this] { RunJobs(); });
}

void WorkQueue::RunJobs() {
  // Unlike a zero delay, this lets the loop poll in between.
  timer_.Start(1ms, [this] { RunJobs(); });
  for (size_t bytes = 0; !jobs_.empty() && bytes < kBytesPerIteration;) bytes += RunJobGroup();
  if (jobs_.empty()) timer_.Cancel();
}

size_t WorkQueue::RunJobGroup() {
  absl::flat_hash_set<const Channel*> channels;
  size_t count = 0;
  while (count < std::min(jobs_.size(), kMaxJobGroupSize) &&
         channels.insert(jobs_[count].channel.get()).second) {
    ++count;
  }
  workers_.ForEachIndex(count, kNodesPerChunk, [this](size_t index) {
    if (jobs_[index].channel->IsOpen()) jobs_[index].encode();
  });
  size_t bytes = 0;
  for (; count > 0; --count, jobs_.pop_front()) {
    Job& job = jobs_.front();
    updated_channels_.erase(job.channel.get());
    if (job.channel->IsOpen()) job.send();
    bytes += kOverheadBytesPerJob + job.channel->GetQueuedBytes();
  }
  return bytes;
}

}  // namespace petal
