/* Sync, tail replay and merge: src/storage/repair/ and replica/change_log.cc. */

#define ALL_BLOCKS (BIT(BLOCKS) - 1)
#define FIRST_BLOCK(mask) (HAS_BIT(mask, 0) -> 0 : BLOCKS - 1)
#define GAP_BASE(progress) (progress.has_gap -> progress.gap_base : progress.last)
/* ReplicaProgress::CanSync. */
#define CAN_SYNC_FROM(source, target) \
  (source.uncopied_blocks == 0 && GAP_BASE(source) >= target.run_start && \
   GENERATION(GAP_BASE(source)) == GENERATION(target.last) && \
   GENERATION(source.last) == GENERATION(target.last))

#define IS_AT_OR_AFTER(known, version) \
  (known >= version && (SEQUENCE(version) == 0 || GENERATION(known) == GENERATION(version)))
#define IS_ON_HISTORY(s, version) \
  (version <= PROGRESS(s).run_start -> version == PROGRESS(s).run_start : \
   (IS_AT_OR_AFTER(PROGRESS(s).last, version) || IS_AT_OR_AFTER(PROGRESS(s).horizon, version) || \
    (devices[s].logged_writes & BETWEEN(version - 1, VERSION(GENERATION(version), 3))) != 0))

#define HAS_WRITE(s, b, versions) \
  ((devices[s].logged_writes & writes_of_block[b] & (versions)) != 0)
#define HAS_CHANGE(s, b, from, until) \
  (HAS_WRITE(s, b, BETWEEN(from, until)) || devices[s].repair_version[b] > from)

/* BlockStore::Install. A damaged record does not replace an intact one with its checksum. */
inline install_record(s, b, value, is_damaged) {
  if
  :: !is_damaged -> devices[s].damaged_blocks = devices[s].damaged_blocks & ~BIT(b)
  :: is_damaged && devices[s].data[b] == value && !WITHOUT_keep_intact_block
  :: else ->
    devices[s].damaged_blocks = devices[s].damaged_blocks | BIT(b);
    replicas[s].has_unreported_damage = !WITHOUT_report_damage_first
  fi;
  devices[s].data[b] = value
}

inline close_gap(s) {
  PROGRESS(s).has_gap = false;
  PROGRESS(s).holds_only_run = false;
  PROGRESS(s).has_linear_history = false;
  PROGRESS(s).gap_base = 0;
  PROGRESS(s).gap_watermark = 0;
  replicas[s].delta_cursor = 0
}

/* Moves to the next phase of DeltaCopier::CloseGap once the present one has no block left. */
inline advance_sync(s) {
  if
  :: replicas[s].sync_blocks == 0 ->
    PROGRESS(s).gap_base = PROGRESS(s).run_start;
    PROGRESS(s).gap_watermark = PROGRESS(s).run_start;
    replicas[s].sync_phase = SYNC_FULL;
    replicas[s].sync_blocks = PROGRESS(s).uncopied_blocks;
    if
    :: replicas[s].sync_blocks == 0 && !replicas[s].has_unreported_damage ->
      close_gap(s);
      cancel_sync(s)
    :: else
    fi
  :: else
  fi
}

hidden byte delta_start;

inline list_missed_blocks(s, source) {
  printf("store %d syncs from store %d\n", s, source);
  replicas[s].sync_phase = SYNC_DELTA;
  delta_start = (IS_ON_HISTORY(source, PROGRESS(s).gap_base) &&
                 PROGRESS(s).gap_base >= PROGRESS(source).horizon
                 -> PROGRESS(s).gap_base : PROGRESS(s).gap_watermark);
  if
  :: PROGRESS(s).gap_watermark == PROGRESS(s).run_start
  :: PROGRESS(s).gap_watermark != PROGRESS(s).run_start && !WITHOUT_horizon_check &&
     delta_start < MAX(PROGRESS(source).horizon, PROGRESS(s).horizon) ->
    PROGRESS(s).uncopied_blocks = ALL_BLOCKS
  /* Beside a spare, a delta of every block keeps the gap that a merge needs. */
  :: PROGRESS(s).gap_watermark != PROGRESS(s).run_start && !WITHOUT_horizon_check &&
     delta_start < MAX(PROGRESS(source).horizon, PROGRESS(s).horizon) &&
     PROGRESS(s).uncopied_blocks == 0 ->
    replicas[s].sync_blocks = ALL_BLOCKS & ~(BIT(replicas[s].delta_cursor) - 1)
  :: else ->
    FOR_BLOCKS(block) {
      if
      :: block >= replicas[s].delta_cursor &&
         ((HAS_CHANGE(s, block, delta_start, PROGRESS(s).run_start) &&
           !WITHOUT_revert_own_changes) ||
          HAS_CHANGE(source, block, delta_start, PROGRESS(s).run_start)) ->
        replicas[s].sync_blocks = replicas[s].sync_blocks | BIT(block)
      :: else
      fi
    }
  fi;
  advance_sync(s)
}

#define IS_USABLE_SOURCE(s, source) \
  (IS_CURRENT(replicas[s].view, source) && !PROGRESS(source).has_gap && \
   PROGRESS(source).last >= PROGRESS(s).run_start && \
   (replicas[s].sync_phase != SYNC_IDLE || \
    GENERATION(PROGRESS(source).last) >= GENERATION(PROGRESS(s).last)))

inline sync_from(s, source) {
  d_step {
    IS_ATTACHED(s) && OWN_ENTRY(s).state == SYNCING && PROGRESS(s).has_gap &&
    replicas[s].batch_position == 0 && IS_USABLE_SOURCE(s, source) &&
    (replicas[s].sync_phase == SYNC_IDLE || replicas[s].sync_blocks != 0) ->
    if
    :: replicas[s].sync_phase == SYNC_IDLE -> list_missed_blocks(s, source)
    :: else ->
      replicas[s].batch_position = PROGRESS(source).last;
      replicas[s].is_batch_damaged = IS_DAMAGED(source, FIRST_BLOCK(replicas[s].sync_blocks));
      replicas[s].batch_value = devices[source].data[FIRST_BLOCK(replicas[s].sync_blocks)]
    fi
  }
}

#define CAN_INSTALL(s) \
  (replicas[s].batch_position != 0 && \
   (PROGRESS(s).last >= replicas[s].batch_position || WITHOUT_wait_for_source_position))

inline log_repair(s, b) {
  devices[s].repair_version[b] = MAX(devices[s].repair_version[b], PROGRESS(s).last)
}

inline install_block(s) {
  printf("store %d installs value %d\n", s, replicas[s].batch_value);
  block = FIRST_BLOCK(replicas[s].sync_blocks);
  if
  :: replicas[s].batch_position < PROGRESS(s).horizon -> cancel_sync(s)
  :: GENERATION(replicas[s].batch_position) != GENERATION(PROGRESS(s).last) &&
     !IS_ON_HISTORY(s, replicas[s].batch_position) && !WITHOUT_batch_history_check -> cancel_sync(s)
  :: else ->
    /* The flag stands for ReplicaProgress::IsMergeSource. */
    if
    :: PROGRESS(s).holds_only_run && devices[s].data[block] != 0 && !WITHOUT_keep_newer_writes
    :: HAS_WRITE(s, block, ~UP_TO(replicas[s].batch_position)) && !WITHOUT_keep_newer_writes
    :: else -> install_record(s, block, replicas[s].batch_value, replicas[s].is_batch_damaged)
    fi;
    replicas[s].sync_blocks = replicas[s].sync_blocks & ~BIT(block);
    if
    :: replicas[s].sync_phase == SYNC_DELTA -> log_repair(s, block); replicas[s].delta_cursor = 1
    :: else ->
      PROGRESS(s).uncopied_blocks = replicas[s].sync_blocks;
      if
      :: PROGRESS(s).uncopied_blocks == 0 -> raise_horizon(s, PROGRESS(s).run_start)
      :: else
      fi
    fi;
    replicas[s].batch_position = 0;
    replicas[s].batch_value = 0;
    replicas[s].is_batch_damaged = false;
    advance_sync(s)
  fi
}

/* Merger::FindAbandonedBlocks. Only writes of generation 1 can be abandoned. */
#define IS_LINEAR(s) (PROGRESS(s).has_linear_history && IS_KEPT(OWN_CONFIG(s), PROGRESS(s).last))
#define IS_ABANDONED(s, b) \
  (OWN_CONFIG(s).generation == 2 && !IS_LINEAR(s) && \
   (HAS_CHANGE(s, b, OWN_CONFIG(s).base, VERSION(1, 3)) || \
    devices[s].repair_version[b] > GAP_BASE(PROGRESS(s))) && \
   !HAS_CHANGE(s, b, VERSION(1, 3), VERSION(2, 3)))

/* DeferredMerge. It fetches any missing block, as a read may ask for any. */
#define IS_MERGING_IN_BACKGROUND(s) \
  (replicas[s].has_deferred_merge && IS_ACTIVE(s) && IS_MERGING(replicas[s].view, s) && \
   PROGRESS(s).has_gap)
#define CAN_FETCH_MISSING(s, b) \
  (IS_MERGING_IN_BACKGROUND(s) && HAS_BIT(replicas[s].missing_blocks, b) && \
   replicas[s].batch_position == 0 && PROGRESS(SPARE_STORE).holds_only_run && \
   PROGRESS(SPARE_STORE).run_start <= PROGRESS(s).gap_base && \
   PROGRESS(SPARE_STORE).last >= PROGRESS(s).run_start && \
   GENERATION(PROGRESS(SPARE_STORE).last) == GENERATION(PROGRESS(s).last))

inline fetch_missing_block(s, b) {
  replicas[s].batch_position = PROGRESS(SPARE_STORE).last;
  replicas[s].batch_value = devices[SPARE_STORE].data[b];
  replicas[s].is_batch_damaged = IS_DAMAGED(SPARE_STORE, b);
  replicas[s].batch_block = b
}

inline install_missing_block(s) {
  printf("store %d merges value %d\n", s, replicas[s].batch_value);
  block = replicas[s].batch_block;
  PROGRESS(s).holds_only_run = false;
  if
  :: replicas[s].batch_value == 0 ||
     (HAS_WRITE(s, block, ~UP_TO(replicas[s].batch_position)) && !WITHOUT_keep_newer_writes)
  :: else ->
    install_record(s, block, replicas[s].batch_value, replicas[s].is_batch_damaged);
    log_repair(s, block)
  fi;
  replicas[s].missing_blocks = replicas[s].missing_blocks & ~BIT(block);
  cancel_sync(s)
}

/* RevertBlocks, as one event. */
#define CAN_REVERT(s, b) \
  (IS_MERGING_IN_BACKGROUND(s) && IS_ABANDONED(s, b) && \
   CAN_SYNC_FROM(PROGRESS(1 - s), PROGRESS(s)) && PROGRESS(1 - s).last <= PROGRESS(s).last)

inline revert_block(s, b) {
  install_record(s, b, devices[1 - s].data[b], IS_DAMAGED(1 - s, b));
  log_repair(s, b)
}

inline continue_deferred_merge(s) {
  if
  :: d_step { CAN_FETCH_MISSING(s, 0) -> fetch_missing_block(s, 0) }
  :: d_step { CAN_FETCH_MISSING(s, 1) -> fetch_missing_block(s, 1) }
  :: d_step { IS_MERGING_IN_BACKGROUND(s) && CAN_INSTALL(s) -> install_missing_block(s) }
  :: d_step { CAN_REVERT(s, 0) -> revert_block(s, 0) }
  :: d_step { CAN_REVERT(s, 1) -> revert_block(s, 1) }
  :: d_step {
      IS_MERGING_IN_BACKGROUND(s) && replicas[s].missing_blocks == 0 &&
      !IS_ABANDONED(s, 0) && !IS_ABANDONED(s, 1) -> close_gap(s)
    }
  fi
}

/* ListTailWrites, and one iteration of ReplayTail. */
#define HAS_TAIL(source, after, target) \
  (PROGRESS(source).last == target && !IS_DAMAGED(source, BLOCK_OF(after + 1)) && \
   after >= MAX(PROGRESS(source).acknowledged, PROGRESS(source).run_start))

hidden byte replayed_version, replayed_value;

inline replay_write(s, source) {
  cancel_sync(s);
  drop_deferred_merge(s);
  replayed_version = PROGRESS(s).last + 1;
  replayed_value = devices[source].data[BLOCK_OF(replayed_version)];
  store_write(s, replayed_version, replayed_value, PROGRESS(source).acknowledged)
}

/* The checks of Merger::Merge. */
#define COVERS_GAP(source, from) \
  (IS_ON_HISTORY(source, from) || WITHOUT_merge_cover_check || \
   (from > PROGRESS(source).run_start && from <= PROGRESS(source).last && \
    IS_KEPT(OWN_CONFIG(source), from) && IS_KEPT(OWN_CONFIG(source), PROGRESS(source).last)))

#define IS_MERGE_SOURCE(source, target) \
  (PROGRESS(source).last == target && PROGRESS(source).holds_only_run)

#define ACCEPTS_MERGE(s, source, target) \
  (IS_MERGE_SOURCE(source, target) && PROGRESS(s).uncopied_blocks == 0 && \
   IS_KEPT(OWN_CONFIG(s), PROGRESS(s).gap_watermark) && \
   IS_KEPT(OWN_CONFIG(s), PROGRESS(s).acknowledged) && \
   (IS_KEPT(OWN_CONFIG(s), GAP_BASE(PROGRESS(s))) \
    -> CAN_MERGE_FROM(s, source, GAP_BASE(PROGRESS(s)), target) \
    : CAN_MERGE_FROM(s, source, MAX(OWN_CONFIG(s).base, VERSION(1, 0)), target)))
#define CAN_MERGE_FROM(s, source, from, target) \
  (COVERS_GAP(source, from) && \
   (IS_LINEAR(s) || PROGRESS(s).horizon <= from || GENERATION(from) == GENERATION(target)))

/* Merger::CheckReplacement. */
#define REPLACES(s, source, b) \
  (!IS_ABANDONED(s, b) || devices[source].data[b] != 0 || WITHOUT_replace_abandoned_blocks)
