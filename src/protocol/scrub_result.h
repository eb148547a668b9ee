#pragma once

#include "protocol/admin.pb.h"

namespace petal {

// Adds the counts of `part` to `total`, and appends its cursors.
inline void AddScrubResult(const pb::ScrubResult& part, pb::ScrubResult& total) {
  total.mutable_cursors()->MergeFrom(part.cursors());
  total.set_verified_bytes(total.verified_bytes() + part.verified_bytes());
  total.set_damaged_block_count(total.damaged_block_count() + part.damaged_block_count());
  total.set_unrestored_block_count(total.unrestored_block_count() + part.unrestored_block_count());
  total.set_mismatched_replica_count(total.mismatched_replica_count() +
                                     part.mismatched_replica_count());
  total.set_partly_compared_replica_count(total.partly_compared_replica_count() +
                                          part.partly_compared_replica_count());
  total.set_skipped_replica_count(total.skipped_replica_count() + part.skipped_replica_count());
}

}  // namespace petal
