# A write that a new owner keeps can have one copy

This is the analysis from before [the fix](w61-adopted-write-has-one-copy.md), which differs from the design below.

**Found by** an independent test, in 1 of about 2,000 random schedules with slow links between the servers, abandoned requests and damage of one server.

**Symptom.** A server of a two-copy segment and the gateway fail together, while a write has reached only the survivor. Later, that block is
damaged on the survivor. It reads `EIO` for good, although the first server returns with the acknowledged version. No read is wrong.

**Cause.** The new owner continues from the survivor's state, with the unacknowledged write. The spare joins after that write, so it gets it only by
its [full copy](../../docs/spares.md), and the disk serves meanwhile. A client may have read the new content, so the returning server's sync must replace the old one.

**A wrong guess.** The first explanation was that such a write never reaches the spare. In eight reduced scenarios, the spare had it after 5 s. The loss needs damage before that copy.

**Verdict.** It takes an absent server and damage, which two copies [do not promise](../../docs/promises.md#what-the-copies-survive) to survive. But it is no limit of the fault model, because waiting
would close it: the spare could copy the survivor's writes above the watermark before the segment serves. That was not tried. It would lengthen the stall of such a failover. [The design](#design-of-a-fix-not-implemented) lists the options.

**Test.** `AdoptedWriteTest.KnownBugDamageBeforeTheSecondCopyLosesTheBlock`.

## Design of a fix (not implemented)

This design comes from reading the code: none of the options below was built or measured.

The *tail* is the survivor's writes above the highest known watermark. A new owner *adopts* it: `BuildSealedConfig` makes the survivor's last version the `base` of the next generation.

### Why the existing tail replay does not apply

- `PlanReplays` considers only sealed replicas. The spare is chosen later, by `AdjustReplicas`, for the config that also changes the generation.
  `Replica::StartCatchUp` ignores a request to a store that is not a sealed member.
- A replay needs a target whose last version is in the old generation, at the source's watermark or above. A new spare has no position until
  `Replica::Attach`, which then skips to `base`, past the tail.
- After the commit, the start of the tail is no longer at hand. The config has no field for it, and `Replica::EnterGeneration` raises the survivor's stored watermark to the start of the new generation.

### Options

| option | verdict |
|---|---|
| Abandon the tail. | Loses acknowledged writes. The watermark lags, so only the absent replica shows whether it had them too. |
| Keep the returning replica's older block if the survivor's is damaged. | A wrong answer if a client has read the adopted write. |
| Postpone the takeover until the absent replica returns. | A few lines, but the failure of one machine with a gateway and a server would then stop its busy disks indefinitely. |
| Serve only after the spare's full copy. | The stall grows with the segment's data, and the next row's window remains. |
| The spare copies the tail first, and grants no lease until then. | Only shortens the window. The commit has already adopted the tail, so damage before that copy still loses the block. |
| **Add the spare in the old generation, and replay the tail to it before the generation changes.** | Proposed. Until the commit, the new owner has served nothing, so the rules for [damaged tails](../damaged-tails.md) still apply. |

### Proposed rule

A sealed change of generation adopts a tail only when two servers hold it, unless no second server can take it.

1. After `ReplayAndMerge`, the leader checks whether the source's last version is above the highest watermark, and on one server only. If not, nothing changes,
   so a failover that keeps its owner, and a takeover with two replicas, take no longer.
2. Otherwise it commits a config of the old generation that bypasses the absent replica and adds a spare. It seals again, now with the spare.
3. A catch-up attaches the spare at the watermark, and runs `ReplayTail`. Its run then holds only ordinary writes, so the stored format stays.
4. If the source's copy is damaged, the segment waits for the absent replica. If the spare fails, the leader chooses another.
5. The leader commits the new generation.

### What makes it more than a small change

- Step 3 needs a new field in `pb::CatchUp`, and so feature level 3. During an upgrade the defect would remain.
- The config of step 2 ends the seal, and an old owner that still runs can use it. The wait for its read lease must start from the second seal, and a busy owner must not make the leader repeat step 2.
- A spare that a catch-up has attached must not count as a witness below its `sealed_version`, or as the cover of a replica whose abandoned writes it cannot identify.
- A generation without an owner has no spare, but adopts the tail too. It needs a spare for this purpose, or must pass the watermark on.
- The watermark lags behind the last write, so most takeovers of a busy disk beside a failed server would take the extra commit and seal. The failover bounds, the model in `spec/` and the batched failover need a check.
- A three-copy segment with one survivor appears to need the same rule for its substitute. No test shows that yet.

**Tests to add.** Beside `AdoptedWriteTest.KnownBugDamageBeforeTheSecondCopyLosesTheBlock`: damage between the seal and the replay; a failure of the spare or the leader between steps 2 and 5; an old owner that still writes; a generation without an owner.
