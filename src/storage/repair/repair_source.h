#pragma once

#include "protocol/channel.h"
#include "storage/replica/replica.h"

namespace petal {

// The source's side of repair. It needs no epoch: the puller decides by versions alone whether it
// can use an answer.

CallResult ListMissedBlocks(const Replica& replica, const pb::ListMissed& request);
CallResult ListTailWrites(const Replica& replica, const pb::ListTail& request);
Task<> SendRecords(LocalStore& store, pb::FetchRecords request, Responder responder);

}  // namespace petal
