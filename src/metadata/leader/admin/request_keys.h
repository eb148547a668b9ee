#pragma once

#include "metadata/leader/command_log.h"

namespace petal {

// Returns whether the key of `request` is remembered even if it changes nothing.
bool IsRepeatable(const GlobalState& state, const pb::AdminRequest& request);

// A request that acts outside the global state first remembers this key, which shows its start.
inline uint64_t GetStartKey(const pb::AdminRequest& request) { return ~request.idempotency_key(); }

// Commits `key`, which belongs to `request`, unless the state has it. Needs feature level 3.
// `attachment_id` is that of the attachment which an attach_disk has found.
Task<Status> RememberKey(LeaderContext& context, uint64_t key, const pb::AdminRequest& request,
                         uint64_t attachment_id = 0);

// Fails if a metadata recovery has kept the key of `request`, but perhaps not its effect. A success
// could then be wrong, and another execution could destroy a newer object.
Status CheckNotUndone(const GlobalState& state, const pb::AdminRequest& request);

// Fails if `response` has another attachment than the first execution of `request` had.
Status CheckSameAttachment(const GlobalState& state, const pb::AdminRequest& request,
                           const pb::AdminResponse& response);

}  // namespace petal
