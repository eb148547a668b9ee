#pragma once

#include "paxos/context.h"

// Each member records how far the storage of every other voter has advanced, and repeats these
// records in every message. A member that is told more than it remembers runs from an old image.
namespace petal::paxos {

// Whether storage at `history` holds every vote that `earlier` counts.
bool IncludesHistory(const VoteHistory& history, const VoteHistory& earlier);

// Returns null if no boot of `member_id` is recorded.
const VoteHistory* FindRecordedHistory(const Context& context, uint64_t member_id);

// Advances the records to those in `header`. A record that conflicts with one of them is kept, as
// evidence for its subject.
void RecordHistories(Context& context, const Header& header);

// Whether the sender is a listed voter, and wrote `header` in its latest recorded boot. Only then
// do its votes count.
bool IsFromCurrentBoot(const Context& context, const Header& header);

// Whether `header` proves that this member has lost a vote or a boot.
bool ProvesOldImage(const Context& context, const Header& header);

}  // namespace petal::paxos
