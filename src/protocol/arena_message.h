#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <cstddef>

#include "base/units.h"

namespace petal {

// A protobuf message whose parts share a few blocks of memory, the first of them inline. A segment
// view alone has ten parts. Moving a part into or out of it makes a copy, so build it in place.
template <typename Message>
class ArenaMessage {
 public:
  Message& operator*() { return *message_; }
  Message* operator->() { return message_; }

 private:
  google::protobuf::ArenaOptions GetOptions() {
    google::protobuf::ArenaOptions options;
    options.initial_block = first_block_.data();
    options.initial_block_size = first_block_.size();
    options.start_block_size = options.max_block_size = 32 * kKiB;
    return options;
  }

  alignas(std::max_align_t) std::array<char, 4 * kKiB> first_block_;
  google::protobuf::Arena arena_{GetOptions()};
  Message* message_ = google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

}  // namespace petal
