#pragma once

#include <functional>

#include "blockstore/byte_codec.h"
#include "blockstore/device_format.h"
#include "blockstore/device_io.h"
#include "blockstore/log/log_layout.h"
#include "blockstore/log/log_parity.h"

namespace petal::blockstore {

// A commit, and the bytes at the end of the log that its block holds.
struct CommitBlock {
  Commit commit;
  ByteVector log_tail;
  // Those of the last overflow block. They may be unused.
  OverflowLinks overflow_links = {};
};

// Receives a whole record and its log position. Returns false if the record is malformed.
using RecordVisitor = std::function<bool(uint64_t position, ByteSpan record)>;

// Passes the records from `begin` to the end of `last` to `visitor`, in order. Fails with DataLoss
// if they are damaged, and with Unavailable if the device cannot read them. Unless
// `repairs` is null, it first tries to reconstruct such a log block, and adds it there.
Task<Status> ReadLog(DeviceIo io, const LogLayout& layout, LogCursor begin, const CommitBlock& last,
                     const RecordVisitor& visitor, BlockRepairs* repairs = nullptr);

}  // namespace petal::blockstore
