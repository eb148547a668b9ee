#include "gateway/vhost_user/guest_marks.h"

#include <sys/stat.h>

#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"

namespace petal::vhost_user {
namespace {

std::mutex state_mutex;

}  // namespace

struct GuestMarks::State {
  bool has_stop_mark = false;
  bool has_idle_mark = false;
};

GuestMarks::GuestMarks(const FileDescriptor& memory_file) {
  static std::map<std::pair<dev_t, ino_t>, std::weak_ptr<State>> states;
  struct stat attributes {};
  PETAL_CHECK(fstat(memory_file.Get(), &attributes) == 0);
  const std::lock_guard lock(state_mutex);
  std::erase_if(states, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<State>& shared_state = states[{attributes.st_dev, attributes.st_ino}];
  state_ = shared_state.lock();
  if (state_ == nullptr) shared_state = state_ = std::make_shared<State>();
}

bool GuestMarks::AddMarks(bool has_stop_mark, bool has_idle_mark) {
  const std::lock_guard lock(state_mutex);
  state_->has_stop_mark |= has_stop_mark;
  state_->has_idle_mark |= has_idle_mark;
  return !(state_->has_stop_mark && state_->has_idle_mark);
}

}  // namespace petal::vhost_user
