/* The properties. Spin prints the name of the variable in a failed assertion. */

hidden byte holds_acknowledged_writes, completes_in_active_history, read_is_fresh, read_is_stable;
hidden byte merge_has_fallback, reader;

/* P3. A write that completes late, under a superseded write set, must have been applied before the
 * seal: it is then part of the history that the active config continues. */
inline check_completion(version) {
  completes_in_active_history = GENERATION(version) == ACTIVE.generation || version <= ACTIVE.base;
  assert(completes_in_active_history)
}

#define IS_ROLLED_BACK(s) (s == 0 && image_state == IMAGE_RESTORED && HAS_RESTARTED(s))

#define HAS_MEMBER_LEASE(s) (!IN_WRITE_SET(OWNER(1).view, s) || HAS_BIT(valid_leases, s))
#define HAS_LEASE \
  ((!OWNER(1).is_sealed || WITHOUT_lease_ends_at_owner_seal) && \
   HAS_MEMBER_LEASE(0) && HAS_MEMBER_LEASE(1) && HAS_MEMBER_LEASE(2))

#define CAN_READ(g, s, b) \
  ((LEASES && g == 1 -> HAS_LEASE : g == ACTIVE.generation) && !IS_IN_FLIGHT(g, b) && \
   IS_CURRENT(OWNER(g).view, s) && ADMITS(s, OWNER(g).view, WATERMARK(g)) && \
   (!HAS_BIT(replicas[s].missing_blocks, b) || WITHOUT_read_only_merged))

/* A merging replica holds each acknowledged write together with either of the other two stores. */
#define HOLDS(s, b) (devices[s].data[b] >= acknowledged_value[b])
#define IS_GAP_COVERED(s, b) \
  (IS_MERGING(epoch, s) && PROGRESS(s).has_gap && HOLDS(SPARE_STORE, b) && \
   (HOLDS(1 - s, b) || has_merged_into_fallback))
/* The bypassed replica can close the gap. */
#define HAS_FALLBACK(s) \
  (!IS_MERGING(epoch, s) || !PROGRESS(s).has_gap || \
   (!PROGRESS(1 - s).has_gap && PROGRESS(1 - s).last >= PROGRESS(s).run_start))

/* The versions that determine the content for owner `g`: the base of its generation, which is fixed
 * at the takeover, and its own acknowledged writes. */
#define HISTORY(g) (UP_TO(configs[OWNER(g).view].base) | BETWEEN(VERSION(g, 0), WATERMARK(g)))

/* Runs in every state, and checks every read that is possible in it. */
inline check_properties() {
  /* The bypassed replica stops being a fallback once it starts a merge of its own. */
  merge_has_fallback = has_merged_into_fallback || (HAS_FALLBACK(0) && HAS_FALLBACK(1));
  assert(merge_has_fallback);
  FOR_STORES(store) {
    FOR_BLOCKS(block) {
      /* P1 and P6. */
      holds_acknowledged_writes = !IS_CURRENT(epoch, store) || IS_ROLLED_BACK(store) ||
                                  HOLDS(store, block) || IS_GAP_COVERED(store, block);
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
