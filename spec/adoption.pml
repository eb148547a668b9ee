/* A takeover first gives the source's unacknowledged writes a second store:
 * src/metadata/rules/adoption_rules.cc. */

#define TAIL_START(s) MAX(REPORTED(s).acknowledged, REPORTED(s).run_start)
#define HAS_SECOND_COPY(other, s) \
  (other != s && reports[other].is_present && REPORTED(other).last >= REPORTED(s).last && \
   (!REPORTED(other).has_gap || REPORTED(other).run_start <= TAIL_START(s)))
/* FindSoleTail. */
#define HAS_SOLE_TAIL(s) \
  (TAIL_COPIES && !WITHOUT_tail_copy && CHANGES_GENERATION && required_version != 0 && \
   MEETS(s, required_version) && REPORTED(s).last > TAIL_START(s) && \
   !HAS_SECOND_COPY(0, s) && !HAS_SECOND_COPY(1, s) && !HAS_SECOND_COPY(2, s) && \
   !HAS_SECOND_COPY(3, s))

#define REACHED_STORES (reachable_stores & (BIT(MAX_STORES) - 1))
#define REACHES_TWO_STORES ((REACHED_STORES & (REACHED_STORES - 1)) != 0)
#define MUST_COPY_TAIL \
  (REACHES_TWO_STORES && \
   (HAS_SOLE_TAIL(0) || HAS_SOLE_TAIL(1) || HAS_SOLE_TAIL(2) || HAS_SOLE_TAIL(3)))

/* PlanTailCopies and SkipAndReplayTail. The skip clears the replica's join_epoch. */
#define MAY_SKIP(s) \
  (IN_WRITE_SET(epoch, s) || (TAIL_COPIES == BY_LISTING && ENTRY(epoch, s).join_epoch == 0))
#define LACKS_TAIL_START(s, source) (reports[s].is_present && REPORTED(s).last < TAIL_START(source))
#define CAN_COPY_TAIL(s, source) \
  (HAS_SOLE_TAIL(source) && LACKS_TAIL_START(s, source) && replicas[s].is_sealed && MAY_SKIP(s))

/* PlanTailSync. */
#define IS_TAIL_SYNC_PLANNED(s, source) \
  (HAS_SOLE_TAIL(source) && reports[s].is_present && REPORTED(s).last == REPORTED(source).last)

inline start_tail_copy(s, source) {
  cancel_sync(s);
  skip_target = TAIL_START(source);
  skip_to(s, skip_target);
  copy_progress(REPORTED(s), PROGRESS(s));
  reports[s].replay_source = source;
  reports[s].replay_target = REPORTED(source).last
}

hidden byte tail_joinable_stores;

/* PlanTailListing. */
inline build_listing_config(s) {
  copy_config(NEXT, epoch);
  set_entry(NEXT_ENTRY(s), OFFLINE, 0, 0)
}

/* PlanTailMember. */
inline build_tail_config(source) {
  copy_config(NEXT, epoch);
  tail_joinable_stores = reachable_stores;
  FOR_STORES(store) {
    if
    :: store == source && IS_MERGING(epoch, store) ->
      set_entry(NEXT_ENTRY(store), CURRENT, reports[store].incarnation, 0)
    :: store != source && IN_WRITE_SET(epoch, store) ->
      set_entry(NEXT_ENTRY(store), OFFLINE, ENTRY(epoch, store).incarnation, 0);
      tail_joinable_stores = tail_joinable_stores & ~(IS_CURRENT(epoch, store) << store)
    :: else
    fi
  };
  adjust_replicas(tail_joinable_stores);
  FOR_STORES(store) {
    if
    :: IS_CURRENT(epoch, store) && !IS_MERGING(epoch, store) ->
      set_entry(NEXT_ENTRY(store), CURRENT, ENTRY(epoch, store).incarnation, 0)
    :: NEXT_ENTRY(store).join_epoch == epoch + 1 ->
      NEXT_ENTRY(store).sealed_version = (SEALED_VERSIONS -> required_version : 0)
    :: else
    fi
  };
  skip
}

#define HAS_NEW_MEMBER(s) (IN_WRITE_SET(NEXT, s) && NEXT_ENTRY(s).join_epoch == epoch + 1)
#define HOLDS_VALUE(s, b, value) (devices[s].data[b] == value)

hidden byte adopted_write_has_two_copies, adopted_value;

/* Runs when a takeover has built its config. A rollback after the seal may have destroyed a copy. */
inline check_adopted_writes() {
  FOR_STORES(store) {
    FOR_BLOCKS(block) {
      adopted_value = devices[store].data[block];
      adopted_write_has_two_copies =
          !TAIL_COPIES || !CHANGES_GENERATION || !REACHES_TWO_STORES || !IS_CURRENT(NEXT, store) ||
          adopted_value <= acknowledged_value[block] || image_state == IMAGE_RESTORED ||
          HOLDS_VALUE(0, block, adopted_value) + HOLDS_VALUE(1, block, adopted_value) +
          HOLDS_VALUE(2, block, adopted_value) + HOLDS_VALUE(3, block, adopted_value) >= 2;
      assert(adopted_write_has_two_copies)
    }
  };
  skip
}
