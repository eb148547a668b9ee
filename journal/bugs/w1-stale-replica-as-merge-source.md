# W1: a stale replica was merged as if it were a spare

Found by an independent test of snapshots. Versions 0.3.0 and 0.4.0 have it.

## How it showed

A disk has a snapshot. A returned server that has not yet copied anything, or a reused spare, is the only other replica when
the survivor fails. The absent server returns and merges from it. Both copies end with old data, health is `ok`, and the scrub is clean.

## Cause

`Replica::SkipTo` set `holds_only_run` if `FindRangeEnd(..., 1)` counted no record. That function returns the longest prefix
with at most one record, which is empty when block 0 is a hole and the first written block has two. A merge replaces each block
from the source's lowest record up, so the stale records replaced newer layers.

Two suspected variants are real, and have tests:

- A `merging` replica had the flag until its first batch, so `PlanMerges` offered it as a source to the returned survivor.
- `ForgetHistory` deleted a flagged replica whole, and with it a block's last intact copy.

`Repairer::Install` misread the same count, and could refuse a copy that needed no new space on a full device.

## Fix

`HasRecords` answers the question exactly, for both callers.

A flag of an earlier release is not trusted. Version 0.5.0 stores a second bit beside it, and sends another field. An upgraded
store turns an old flag into a trusted one only if its change log is untrimmed and lists nothing but the run.
Dropping every old flag was simpler, but would end the cover of each spare that is upgraded during an outage.

## Cost

- Format: one bit in the flags of a gap, which both releases tolerate.
- Availability: an upgraded server merges from no spare that still runs an earlier release, nor from one that overflowed its
  change log under such a release, [unless it has always had one layer](upgrade-ends-cover-of-spare.md). If the survivor fails in that outage, the segment waits for it, or for the spare's upgrade.

Data that a merge has already replaced cannot be found afterwards, because both copies agree.

## Tests

`tests/simulation/scenarios/merge_source_test.cc`.
