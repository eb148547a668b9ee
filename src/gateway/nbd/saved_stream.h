#pragma once

#include "gateway/saved_files.h"
#include "gateway/saved_gateway.pb.h"
#include "runtime/stream_state.h"

namespace petal {

// Both move the buffered data. The decoded state has no socket.
void EncodeStreamState(StreamState state, SavedFiles& files, pb::SavedStream& saved);
StreamState DecodeStreamState(pb::SavedStream& saved);

}  // namespace petal
