/* The leader: src/metadata/leader/reconfiguration/. Its failure detector is arbitrary:
 * each change starts from any set of reachable stores, and the others keep serving. */

#define HAS_RESTARTED(s) \
  (IN_WRITE_SET(epoch, s) && ENTRY(epoch, s).incarnation != replicas[s].incarnation)
#define NEEDS_SEAL_FOR(s, stores) \
  (HAS_RESTARTED(s) || (IN_WRITE_SET(epoch, s) && !HAS_BIT(stores, s)))
#define NEEDS_SEAL(stores) \
  (has_proposal || HAS_RESTARTED(SECOND_SPARE) || \
   NEEDS_SEAL_FOR(0, stores) || NEEDS_SEAL_FOR(1, stores) || NEEDS_SEAL_FOR(2, stores))

#define REQUIRED_MASK reachable_digits[epoch - 1 + failure_count]
#define MAY_CHANGE(stores) \
  (reachable_stores == 0 && epoch <= CHANGES && \
   (REQUIRED_MASK == 0 || REQUIRED_MASK == (stores & ~BIT(SECOND_SPARE))))
#define MAY_TAKE_OVER (disk_generation == 1 && TAKEOVER_FROM != 0 && epoch >= TAKEOVER_FROM)

/* The leader contacts no store, so the survivor may be dead. It may also have restarted or been
 * rolled back, because its registration can commit between the plan and the bypass. */
#define IS_SURVIVOR(s, stores) (IS_CURRENT(epoch, s) && HAS_BIT(stores, s))
#define IS_LEAVING(s, stores) (IN_WRITE_SET(epoch, s) && !HAS_BIT(stores, s))
#define MAY_BYPASS(stores) \
  (PLANNED_BYPASS && MAY_CHANGE(stores) && !has_proposal && !HAS_MERGING_REPLICA(epoch) && \
   (IS_SURVIVOR(0, stores) || IS_SURVIVOR(1, stores) || IS_SURVIVOR(2, stores)) && \
   (IS_LEAVING(0, stores) || IS_LEAVING(1, stores) || IS_LEAVING(2, stores)))

#define MAY_FAIL (failure_count < FAILURES && (FAILING_CHANGE == 0 || FAILING_CHANGE == epoch))

#define IS_REPLAYING \
  (reports[0].replay_target != 0 || reports[1].replay_target != 0 || \
   reports[2].replay_target != 0 || reports[3].replay_target != 0)
#define IS_CATCHING_UP (IS_REPLAYING || merge_target != 0)
#define CAN_MERGE(s, source) \
  (IS_MERGE_PLANNED(s, source) && replicas[s].is_sealed && \
   ACCEPTS_MERGE(s, source, REPORTED(source).last) && \
   REPLACES(s, source, 0) && REPLACES(s, source, 1))

inline end_merge() {
  merge_store = 0;
  merge_source = 0;
  merge_target = 0;
  is_merge_by_log = false;
  has_earlier_source = false;
  merge_blocks = 0
}

inline discard_report(s) {
  copy_progress(REPORTED(s), empty_device.progress);
  reports[s].is_present = false;
  reports[s].incarnation = 0;
  reports[s].has_deferred_merge = false;
  cancel_replay(s)
}

inline end_attempt() {
  FOR_STORES(store) {
    discard_report(store);
    reports[store].is_witness = false;
    reports[store].older_leases = 0
  };
  end_merge();
  reachable_stores = 0;
  required_version = 0;
  is_continuous = false;
  is_owner_sealed = false
}

/* If the bounds allow no way to end the attempt, the sealed replicas only refuse requests, so the
 * state has no behaviour that the state before the seal lacks. */
inline prune_if_stuck() {
  is_pruned = !LOG_MERGES && !MAY_FAIL && !CAN_ACTIVATE_CONFIG && !IS_CATCHING_UP;
  FOR_STORES(store) {
    is_pruned = is_pruned && !IS_DEFERRED_MERGE_PLANNED(store);
    FOR_STORES(peer) {
      is_pruned = is_pruned && (store == peer ||
                                !(IS_MERGE_PLANNED(store, peer) || IS_SYNC_PLANNED(store, peer)))
    }
  };
  skip
}

inline activate_config() {
  printf("leader activates view %d with states %d %d %d %d\n", epoch + 1,
         NEXT_ENTRY(0).state, NEXT_ENTRY(1).state, NEXT_ENTRY(2).state, NEXT_ENTRY(3).state);
  ACTIVE.snapshot_value = (SNAPSHOTS -> acknowledged_value[0] : 0);
  epoch++;
  copy_config(epoch, NEXT);
  has_proposal = false;
  free_configs()
}

inline seal_replicas(is_in_write_set) {
  FOR_STORES(store) {
    if
    :: HAS_BIT(reachable_stores, store) && ENTRY(epoch, store).state != ABSENT &&
       IN_WRITE_SET(epoch, store) == is_in_write_set ->
      if
      :: replicas[store].view < epoch -> apply_view(store, epoch)
      :: else
      fi;
      replicas[store].is_sealed = true;
      copy_progress(REPORTED(store), PROGRESS(store));
      reports[store].is_present = true;
      reports[store].incarnation = replicas[store].incarnation;
      reports[store].older_leases = replicas[store].older_leases
    :: else
    fi
  };
  find_requirement()
}

inline seal_owner(g) {
  printf("leader seals owner %d\n", g);
  if
  :: OWNER(g).view < epoch -> set_view(g, epoch)
  :: else
  fi;
  OWNER(g).is_sealed = !WITHOUT_owner_seal;
  required_version = WATERMARK(g);
  is_continuous = true;
  is_owner_sealed = DEFERRED_MERGES
}

/* The first owner has released the disk or exited. The product prefers any replica that is a witness
 * and has reached this watermark. */
inline use_final_watermark() {
  seal_owner(1);
  required_version = required_version - (WITHOUT_exact_final_watermark && OWNER(1).watermark != 0);
  is_continuous = false;
  is_owner_sealed = true
}

/* Sealer::ChooseConfig, up to the catch-up. */
inline propose_change(stores, is_owner_reachable) {
  printf("leader reaches mask %d for generation %d\n", stores, disk_generation);
  has_proposal = true;
  reachable_stores = stores;
  seal_replicas(true);
  if
  :: !CAN_CONTINUE -> seal_replicas(false)
  :: else
  fi;
  if
  :: is_owner_reachable && !CHANGES_GENERATION &&
     (!is_continuous || (DEFERRED_MERGES && !HAS_AUTHORITY)) -> seal_owner(disk_generation)
  :: is_owner_reachable && CHANGES_GENERATION -> use_final_watermark()
  :: else
  fi;
  if
  :: required_version != 0 && !CAN_CONTINUE && !WITHOUT_tail_replay -> plan_replays()
  :: else
  fi;
  free_configs();
  prune_if_stuck()
}

#define IS_ENTRY_UNCHANGED(s) IS_SAME_ENTRY(NEXT, epoch, s)

inline start_change(stores) {
  if
  :: d_step { MAY_CHANGE(stores) && NEEDS_SEAL(stores) -> propose_change(stores, false) }
  :: d_step {
      MAY_CHANGE(stores) && NEEDS_SEAL(stores) && (!CHANGES_GENERATION || FINAL_WATERMARK) ->
      propose_change(stores, true)
    }
  :: d_step {
      FINAL_WATERMARK && MAY_CHANGE(stores) && MAY_TAKE_OVER ->
      disk_generation = 2;
      propose_change(stores, true)
    }
  :: d_step {
      MAY_CHANGE(stores) && MAY_TAKE_OVER ->
      disk_generation = 2;
      propose_change(stores, false)
    }
  :: d_step {
      (MAY_CHANGE(stores) && !NEEDS_SEAL(stores)) || MAY_BYPASS(stores) ->
      plan_change(stores);
      if
      :: IS_ENTRY_UNCHANGED(0) && IS_ENTRY_UNCHANGED(1) && IS_ENTRY_UNCHANGED(2) &&
         IS_ENTRY_UNCHANGED(3) -> free_configs()
      :: else -> activate_config()
      fi
    }
  fi
}

inline replay_tail(s) {
  peer = reports[s].replay_source;
  if
  :: !replicas[s].is_sealed -> discard_report(s)
  :: replicas[s].is_sealed && HAS_TAIL(peer, PROGRESS(s).last, reports[s].replay_target) ->
    replay_write(s, peer);
    copy_progress(REPORTED(s), PROGRESS(s));
    if
    :: PROGRESS(s).last == reports[s].replay_target -> cancel_replay(s)
    :: else
    fi
  :: else -> cancel_replay(s)
  fi
}

inline list_merged_blocks(s, source, blocks) {
  FOR_BLOCKS(block) {
    if
    :: block >= replicas[s].delta_cursor && devices[source].data[block] != 0 &&
       (PROGRESS(source).horizon > PROGRESS(s).gap_base || IS_ABANDONED(s, block) ||
        HAS_CHANGE(source, block, PROGRESS(s).gap_base, PROGRESS(s).run_start)) ->
      blocks = blocks | BIT(block)
    :: else
    fi
  };
  skip
}

#define RUN_START (WITHOUT_run_from_watermark -> REPORTED(SPARE_STORE).last : required_version)
#define CAN_DEFER_MERGE(s) \
  (merge_target == 0 && IS_DEFERRED_MERGE_PLANNED(s) && replicas[s].is_sealed && \
   ACCEPTS_MERGE(s, SPARE_STORE, REPORTED(SPARE_STORE).last) && \
   (PROGRESS(s).last < RUN_START || (PROGRESS(s).has_gap && PROGRESS(s).run_start <= RUN_START)))

/* Replica::DeferMerge. It takes the place of the planned replays. */
inline defer_merge(s) {
  printf("store %d defers its merge\n", s);
  FOR_STORES(store) { cancel_replay(store) };
  cancel_sync(s);
  drop_deferred_merge(s);
  if
  :: PROGRESS(s).last < RUN_START -> skip_target = RUN_START; skip_to(s, skip_target)
  :: else
  fi;
  list_merged_blocks(s, SPARE_STORE, replicas[s].missing_blocks);
  replicas[s].has_deferred_merge = true;
  copy_progress(REPORTED(s), PROGRESS(s));
  reports[s].has_deferred_merge = true
}

#define CAN_SYNC(s, source) \
  (!IS_CATCHING_UP && !HAS_DEFERRED_MERGE && \
   (IS_SYNC_PLANNED(s, source) || IS_TAIL_SYNC_PLANNED(s, source)) && \
   replicas[s].is_sealed && PROGRESS(s).has_gap && CAN_SYNC_FROM(PROGRESS(source), PROGRESS(s)))
#define SYNC_POSITION(source) \
  (WITHOUT_sync_from_gap_base -> PROGRESS(source).last : GAP_BASE(PROGRESS(source)))

/* SyncUnderSeal, as one event. The source may have a gap from an interrupted merge. */
inline sync_under_seal(s, source) {
  printf("store %d syncs from sealed store %d\n", s, source);
  cancel_sync(s);
  drop_deferred_merge(s);
  FOR_BLOCKS(block) {
    if
    :: !HAS_WRITE(s, block, ~UP_TO(SYNC_POSITION(source))) ->
      install_record(s, block, devices[source].data[block], IS_DAMAGED(source, block));
      adopted_writes = adopted_writes | BIT(devices[s].data[block]) & ~UP_TO(PROGRESS(s).last);
      log_repair(s, block)
    :: else
    fi
  };
  close_gap(s);
  copy_progress(REPORTED(s), PROGRESS(s))
}

inline start_merge(s, source) {
  d_step {
    !IS_CATCHING_UP && !HAS_DEFERRED_MERGE && CAN_MERGE(s, source) ->
    printf("store %d merges from store %d\n", s, source);
    has_merged_into_fallback = has_merged_into_fallback ||
                               (HAS_MERGING_REPLICA(epoch) && !IS_MERGING(epoch, s));
    merge_store = s;
    merge_source = source;
    merge_target = REPORTED(source).last;
    cancel_sync(s);
    drop_deferred_merge(s);
    if
    :: PROGRESS(s).last >= merge_target
    :: PROGRESS(s).has_gap && PROGRESS(s).last < merge_target && WITHOUT_merge_run_check ->
      PROGRESS(s).last = merge_target
    :: else -> skip_to(s, merge_target)
    fi;
    list_merged_blocks(s, source, merge_blocks);
    copy_progress(REPORTED(s), PROGRESS(s))
  }
}

/* A merge from the runs of both spares at once, for a gap that neither covers. */
#define HAS_ADJACENT_RUNS \
  (PROGRESS(SPARE_STORE).holds_only_run && IS_KEPT(ACTIVE, PROGRESS(SPARE_STORE).last) && \
   IS_KEPT(ACTIVE, PROGRESS(SECOND_SPARE).last) && \
   PROGRESS(SPARE_STORE).last <= PROGRESS(SECOND_SPARE).last && \
   (PROGRESS(SPARE_STORE).last >= PROGRESS(SECOND_SPARE).run_start || WITHOUT_adjacent_runs_check))
#define ANY_SPARE_REPLACES(s, b) (REPLACES(s, SPARE_STORE, b) || devices[SECOND_SPARE].data[b] != 0)

inline start_merge_from_both_spares(s) {
  d_step {
    MERGE_CHAINS && !IS_CATCHING_UP && !HAS_DEFERRED_MERGE && IS_MERGE_PLANNED(s, SECOND_SPARE) &&
    replicas[s].is_sealed && reports[SPARE_STORE].is_present && PROGRESS(s).has_gap &&
    HAS_ADJACENT_RUNS && ACCEPTS_MERGE(s, SPARE_STORE, REPORTED(SPARE_STORE).last) &&
    ANY_SPARE_REPLACES(s, 0) && ANY_SPARE_REPLACES(s, 1) ->
    printf("store %d merges from both spares\n", s);
    merge_store = s;
    merge_source = SECOND_SPARE;
    merge_target = REPORTED(SECOND_SPARE).last;
    has_earlier_source = true;
    cancel_sync(s);
    if
    :: PROGRESS(s).last >= merge_target
    :: else -> skip_to(s, merge_target)
    fi;
    merge_blocks = ALL_BLOCKS & ~(BIT(replicas[s].delta_cursor) - 1);
    copy_progress(REPORTED(s), PROGRESS(s))
  }
}

/* A merge of the blocks that the change log of `source` lists for its present run. */
#define LOG_START(source) MAX(PROGRESS(source).run_start, PROGRESS(source).horizon)
#define IS_LOGGED(source, b) HAS_WRITE(source, b, ~UP_TO(LOG_START(source)))
#define MERGE_START(s) \
  (IS_KEPT(ACTIVE, GAP_BASE(PROGRESS(s))) -> GAP_BASE(PROGRESS(s)) : MAX(ACTIVE.base, VERSION(1, 0)))

hidden byte merge_start;

inline start_merge_by_log(s, source) {
  d_step {
    LOG_MERGES && required_version != 0 && !IS_CATCHING_UP && !CAN_ACTIVATE_CONFIG &&
    reports[s].is_present && replicas[s].is_sealed && reports[source].is_present &&
    !IS_CURRENT(epoch, source) && STARTS_CHAIN(s, source) ->
    merge_start = MERGE_START(s);
    if
    :: merge_start >= LOG_START(source) && CAN_MERGE_FROM(s, source, merge_start, REPORTED(source).last) &&
       (!IS_ABANDONED(s, 0) || IS_LOGGED(source, 0)) &&
       (!IS_ABANDONED(s, 1) || IS_LOGGED(source, 1)) ->
      printf("store %d merges the logged writes of store %d\n", s, source);
      merge_store = s;
      merge_source = source;
      merge_target = REPORTED(source).last;
      is_merge_by_log = true;
      cancel_sync(s);
      if
      :: PROGRESS(s).last >= merge_target
      :: else -> skip_to(s, merge_target)
      fi;
      FOR_BLOCKS(block) {
        if
        :: block >= replicas[s].delta_cursor &&
           (IS_LOGGED(source, block) ||
            (WITHOUT_only_logged_blocks && devices[source].data[block] != 0)) ->
          merge_blocks = merge_blocks | BIT(block)
        :: else
        fi
      };
      copy_progress(REPORTED(s), PROGRESS(s))
    :: else
    fi
  }
}

#define CAN_COPY_MERGED_BLOCK (merge_target != 0)

inline copy_merged_block() {
  if
  :: !replicas[merge_store].is_sealed -> discard_report(merge_store); end_merge()
  :: merge_blocks == 0 || WITHOUT_merge_copy ->
    close_gap(merge_store);
    copy_progress(REPORTED(merge_store), PROGRESS(merge_store));
    end_merge()
  :: !(is_merge_by_log || IS_MERGE_SOURCE(merge_source, merge_target)) ||
     (has_earlier_source && !HAS_ADJACENT_RUNS) ->
    end_merge()
  :: else ->
    block = FIRST_BLOCK(merge_blocks);
    peer = (has_earlier_source && devices[merge_source].data[block] == 0 && !WITHOUT_earlier_source
            -> SPARE_STORE : merge_source);
    if
    :: HAS_WRITE(merge_store, block, ~UP_TO(merge_target))
    :: has_earlier_source && devices[peer].data[block] == 0
    :: else -> install_record(merge_store, block, devices[peer].data[block], IS_DAMAGED(peer, block))
    fi;
    PROGRESS(merge_store).holds_only_run = false;
    log_repair(merge_store, block);
    merge_blocks = merge_blocks & ~BIT(block)
  fi
}

/* ApplySegmentChange refuses a new entry for an incarnation that has ended. */
#define IS_CLAIM_VALID(s) \
  (!IN_WRITE_SET(NEXT, s) || IS_ENTRY_UNCHANGED(s) || \
   NEXT_ENTRY(s).incarnation == replicas[s].incarnation)

/* A takeover waits for the lease of one witness, which may be any of them. */
#define WAITS_FOR_LEASE (LEASES && CHANGES_GENERATION && !is_owner_sealed)
#define CAN_ACTIVATE(s) \
  (!IS_CATCHING_UP && CAN_ACTIVATE_CONFIG && !MUST_COPY_TAIL && \
   (WAITS_FOR_LEASE -> reports[s].is_witness : s == 0))

inline finish_change(witness) {
  if
  :: WAITS_FOR_LEASE && !WITHOUT_lease_wait ->
    valid_leases = valid_leases & ~reports[witness].older_leases
  :: else
  fi;
  build_sealed_config();
  check_adopted_writes();
  if
  :: IS_CLAIM_VALID(0) && IS_CLAIM_VALID(1) && IS_CLAIM_VALID(2) -> activate_config()
  :: else -> free_configs()
  fi;
  end_attempt()
}

inline copy_tail(s, source) {
  d_step { !IS_CATCHING_UP && CAN_COPY_TAIL(s, source) -> start_tail_copy(s, source) }
}

/* The takeover then needs another seal. */
inline activate_tail_config() {
  activate_config();
  ownerless_epoch = (ownerless_epoch == 0 -> epoch : ownerless_epoch);
  has_proposal = true;
  end_attempt()
}

/* Sealer::AddTailMember, below feature level 4. */
inline list_tail_replica(s, source) {
  d_step {
    TAIL_COPIES == BY_LISTING && !IS_CATCHING_UP && HAS_SOLE_TAIL(source) && epoch < CHANGES &&
    ENTRY(epoch, s).state == ABSENT && HAS_BIT(reachable_stores, s) ->
    build_listing_config(s);
    activate_tail_config()
  }
}

/* Sealer::AddTailMember. */
inline add_tail_member(source) {
  d_step {
    TAIL_COPIES == BY_JOINING && !IS_CATCHING_UP && HAS_SOLE_TAIL(source) && epoch < CHANGES &&
    (!HAS_MERGING_REPLICA(epoch) || IS_MERGING(epoch, source)) ->
    build_tail_config(source);
    if
    :: HAS_NEW_MEMBER(0) || HAS_NEW_MEMBER(1) || HAS_NEW_MEMBER(2) || HAS_NEW_MEMBER(3) ->
      activate_tail_config()
    :: else -> free_configs()
    fi
  }
}

inline continue_change(s) {
  if
  :: d_step { reports[s].replay_target != 0 -> replay_tail(s); prune_if_stuck() }
  :: start_merge(s, (s + 1) % STORE_COUNT)
  :: start_merge(s, (s + 2) % STORE_COUNT)
  :: start_merge(s, SECOND_SPARE)
  :: d_step { CAN_DEFER_MERGE(s) -> defer_merge(s) }
  :: d_step { s != SPARE_STORE && CAN_SYNC(s, 1 - s) -> sync_under_seal(s, 1 - s) }
  :: d_step { CAN_ACTIVATE(s) -> finish_change(s) }
  :: d_step { MAY_FAIL && reports[s].replay_target != 0 -> failure_count++; cancel_replay(s) }
  /* The store is avoided, or does not answer a catch-up; it still counts as a witness. */
  :: d_step {
      MAY_FAIL && reports[s].is_present && merge_target == 0 && !HAS_DEFERRED_MERGE ->
      failure_count++;
      /* The extra bit keeps the mask from 0, which would end the attempt. */
      reachable_stores = reachable_stores & ~BIT(s) | BIT(MAX_STORES);
      discard_report(s);
      prune_if_stuck()
    }
  fi
}

/* The leader fails or gives up. The replicas stay sealed until the next activation. */
#define CAN_ABANDON (MAY_FAIL && reachable_stores != 0)

inline abandon_change() {
  printf("leader abandons its proposal\n");
  failure_count++;
  end_attempt()
}

#define CAN_SUPERSEDE (has_proposal && reachable_stores == 0 && !CHANGES_GENERATION)

inline supersede_proposal() {
  copy_config(NEXT, epoch);
  activate_config()
}
