/* The properties. Spin prints the name of the variable in a failed assertion. */

hidden byte holds_acknowledged_writes, completes_in_active_history, read_is_fresh, read_is_stable;
hidden byte merge_has_fallback, snapshot_read_is_fresh, has_intact_copy, has_enough_copies, reader;

/* P3. A write that completes late, under a superseded write set, must have been applied before the
 * seal: it is then part of the history that the active config continues. */
inline check_completion(version) {
  completes_in_active_history = GENERATION(version) == ACTIVE.generation || version <= ACTIVE.base;
  assert(completes_in_active_history)
}

#define IS_ROLLED_BACK(s) (s == 0 && image_state == IMAGE_RESTORED && HAS_RESTARTED(s))

#define SERVES_READ(s, b, view, watermark) \
  (IS_CURRENT(view, s) && ADMITS(s, view, watermark) && \
   (!HAS_BIT(replicas[s].missing_blocks, b) || WITHOUT_read_only_merged) && \
   (!PROGRESS(s).has_gap || !IS_ABANDONED(s, b) || WITHOUT_abandoned_block_waits))
#define CAN_READ(g, s, b) \
  ((LEASES && g == 1 -> HAS_LEASE(valid_leases) : g == ACTIVE.generation) && \
   !IS_IN_FLIGHT(g, b) && !IS_OMITTED(g, s) && SERVES_READ(s, b, OWNER(g).view, WATERMARK(g)))

/* A snapshot read carries no watermark, and its view is at least as new as the snapshot. */
#define NEWEST_SNAPSHOT_VALUE(view) \
  (view == epoch || WITHOUT_snapshot_view_check -> acknowledged_value[0] \
                                                 : configs[view].snapshot_value)

/* A merging replica holds each acknowledged write together with either of the other two stores. */
#define HOLDS(s, b) (devices[s].data[b] >= acknowledged_value[b])
#define IS_GAP_COVERED(s, b) \
  (IS_MERGING(epoch, s) && PROGRESS(s).has_gap && HOLDS(SPARE_STORE, b) && HOLDS(1 - s, b))
/* A source that has missed the view of the takeover enters the generation when it is sealed. */
#define CAN_SYNC_AFTER_VIEW(source, s) \
  (PROGRESS(source).last == MAX(ACTIVE.base, VERSION(1, 0)) && !PROGRESS(source).has_gap && \
   PROGRESS(s).run_start <= START_VERSION(epoch))
/* The bypassed replica can close the gap, and has none itself unless it has begun a merge. */
#define HAS_FALLBACK(s) \
  (!IS_MERGING(epoch, s) || !PROGRESS(s).has_gap || \
   ((CAN_SYNC_FROM(PROGRESS(1 - s), PROGRESS(s)) || CAN_SYNC_AFTER_VIEW(1 - s, s)) && \
    (!PROGRESS(1 - s).has_gap || has_merged_into_fallback)))
/* A shortcut fails only once a later config relies on the store that it omitted. */
#define IS_KNOWN_STALE(s) (IS_OMITTED(ACTIVE.generation, s) && omitted_state == CURRENT)

/* The versions that determine the content for owner `g`: the base of its generation, which is fixed
 * at the takeover, and its own acknowledged writes. */
#define HISTORY(g) \
  (UP_TO(configs[OWNER(g).view].base) | (g == 2 -> adopted_writes : 0) | \
   BETWEEN(VERSION(g, 0), WATERMARK(g)))

#define HOLDS_INTACT(s) (HOLDS(s, 0) && !IS_DAMAGED(s, 0))

/* Runs in every state, and checks every read that is possible in it. */
inline check_properties() {
  merge_has_fallback = HAS_FALLBACK(0) && HAS_FALLBACK(1);
  assert(merge_has_fallback);
  has_intact_copy = !DAMAGE || HOLDS_INTACT(0) || HOLDS_INTACT(1) || HOLDS_INTACT(2);
  assert(has_intact_copy);
  has_enough_copies = HOLDS(0, 0) + HOLDS(1, 0) + HOLDS(2, 0) + HOLDS(3, 0) >= HOLDER_COUNT;
  assert(has_enough_copies);
  FOR_STORES(store) {
    /* P5. */
    snapshot_read_is_fresh = !SNAPSHOTS || !SERVES_READ(store, 0, replicas[store].view, 0) ||
                             devices[store].data[0] >= NEWEST_SNAPSHOT_VALUE(replicas[store].view);
    assert(snapshot_read_is_fresh);
    FOR_BLOCKS(block) {
      /* P1 and P6. */
      holds_acknowledged_writes = !IS_CURRENT(epoch, store) || IS_ROLLED_BACK(store) ||
                                  HOLDS(store, block) || IS_GAP_COVERED(store, block) ||
                                  IS_KNOWN_STALE(store);
      assert(holds_acknowledged_writes);
      /* P2. */
      for (reader : 1 .. 2) {
        if
        :: CAN_READ(reader, store, block) ->
          read_is_fresh = devices[store].data[block] >= acknowledged_value[block];
          assert(read_is_fresh);
          read_is_stable =
              ((writes_of_block[block] & HISTORY(reader) | 1) >> devices[store].data[block]) == 1;
          assert(read_is_stable)
        :: else
        fi
      }
    }
  };
  skip
}
