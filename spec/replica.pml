/* A store's replica: src/storage/replica/replica.cc. */

#define OWN_ENTRY(s) ENTRY(replicas[s].view, s)
#define OWN_CONFIG(s) configs[replicas[s].view]

#define IS_ACTIVE(s) \
  (IN_WRITE_SET(replicas[s].view, s) && \
   (OWN_ENTRY(s).incarnation == replicas[s].incarnation || WITHOUT_incarnation_check))

#define IS_ATTACHED(s) \
  (IS_ACTIVE(s) && OWN_ENTRY(s).state != CURRENT && \
   PROGRESS(s).join_epoch == OWN_ENTRY(s).join_epoch && \
   GENERATION(PROGRESS(s).last) == OWN_CONFIG(s).generation)

/* AdmitRequest, apart from the seal. */
#define ADMITS(s, request_view, watermark) \
  (replicas[s].view == request_view && IS_ACTIVE(s) && \
   (OWN_ENTRY(s).state != CURRENT || \
    ((!PROGRESS(s).has_gap || replicas[s].has_deferred_merge) && \
     PROGRESS(s).last >= MAX(replicas[s].highest_watermark, watermark))))

inline cancel_sync(s) {
  replicas[s].sync_phase = SYNC_IDLE;
  replicas[s].sync_blocks = 0;
  replicas[s].batch_position = 0;
  replicas[s].batch_value = 0;
  replicas[s].is_batch_damaged = false;
  replicas[s].batch_block = 0
}

inline drop_deferred_merge(s) {
  replicas[s].has_deferred_merge = false;
  replicas[s].missing_blocks = 0
}

inline enter_generation(s) {
  if
  :: GENERATION(PROGRESS(s).last) < OWN_CONFIG(s).generation &&
     (PROGRESS(s).last == OWN_CONFIG(s).base ||
      (OWN_ENTRY(s).state == CURRENT && SKIPS_AGREEMENT) ||
      (PROGRESS(s).last > OWN_CONFIG(s).base &&
       (SEQUENCE(PROGRESS(s).last) == 0 || WITHOUT_base_check))) ->
    PROGRESS(s).last = START_VERSION(replicas[s].view);
    PROGRESS(s).acknowledged = PROGRESS(s).last
  :: else
  fi
}

inline apply_view(s, new_view) {
  printf("store %d applies view %d\n", s, new_view);
  if
  :: ENTRY(new_view, s).state != OWN_ENTRY(s).state ||
     ENTRY(new_view, s).join_epoch != OWN_ENTRY(s).join_epoch ||
     (configs[new_view].generation != OWN_CONFIG(s).generation &&
      (OWN_ENTRY(s).state == CURRENT || PROGRESS(s).last != configs[new_view].base)) ->
    cancel_sync(s);
    replicas[s].delta_cursor = 0
  :: else
  fi;
  replicas[s].view = new_view;
  replicas[s].is_sealed = false;
  if
  :: !IS_MERGING(new_view, s) -> drop_deferred_merge(s)
  :: else
  fi;
  replicas[s].older_leases = valid_leases;
  if
  :: OWN_ENTRY(s).state == ABSENT -> copy_device(devices[s], empty_device)
  :: else -> enter_generation(s)
  fi
}

inline deliver_view(s, sent_view) {
  d_step { replicas[s].view < sent_view -> apply_view(s, sent_view); free_configs() }
}

/* SegmentConfig::IsOnHistory. With two generations, the base is the only generation end. */
#define IS_KEPT(config, version) \
  (GENERATION(version) == config.generation || SEQUENCE(version) == 0 || version <= config.base)

inline skip_to(s, version) {
  printf("store %d skips to version %d\n", s, version);
  PROGRESS(s).has_linear_history =
      (!PROGRESS(s).has_gap || PROGRESS(s).has_linear_history) &&
      (IS_KEPT(OWN_CONFIG(s), PROGRESS(s).last) || WITHOUT_linear_history_check);
  if
  :: !PROGRESS(s).has_gap ->
    PROGRESS(s).has_gap = true;
    PROGRESS(s).gap_base = PROGRESS(s).last;
    PROGRESS(s).gap_watermark = PROGRESS(s).acknowledged
  :: else
  fi;
  PROGRESS(s).holds_only_run = devices[s].data[0] == 0 && devices[s].data[1] == 0;
  PROGRESS(s).run_start = version;
  PROGRESS(s).last = PROGRESS(s).run_start;
  PROGRESS(s).join_epoch = 0;
  replicas[s].delta_cursor = 0
}

hidden byte is_unbroken, skip_target;

inline attach_replica(s, request_watermark) {
  is_unbroken = PROGRESS(s).last >= request_watermark &&
                (IS_ATTACHED(s) || !PROGRESS(s).has_gap ||
                 PROGRESS(s).run_start <= request_watermark);
  if
  :: !is_unbroken || !IS_ATTACHED(s) -> cancel_sync(s)
  :: else
  fi;
  if
  :: !is_unbroken ->
    if
    :: PROGRESS(s).last > request_watermark && !WITHOUT_reset_before_rewind ->
      copy_device(devices[s], empty_device)
    :: else
    fi;
    skip_target = (SEQUENCE(request_watermark) == 0 && PROGRESS(s).last <= OWN_CONFIG(s).base
                   -> OWN_CONFIG(s).base : request_watermark);
    skip_to(s, skip_target);
    enter_generation(s);
    PROGRESS(s).acknowledged = MAX(PROGRESS(s).acknowledged, request_watermark)
  :: else
  fi;
  PROGRESS(s).join_epoch = OWN_ENTRY(s).join_epoch
}

inline admit_request(s, request_watermark) {
  /* Without a rollback it never exceeds the last version of a witness, and only adds states. */
  replicas[s].highest_watermark =
      (ROLLBACK -> MAX(replicas[s].highest_watermark, request_watermark) : 0);
  if
  :: OWN_ENTRY(s).state != CURRENT -> attach_replica(s, request_watermark)
  :: else
  fi
}

#define BLOCK_OF(version) (HAS_BIT(writes_of_block[0], version) -> 0 : BLOCKS - 1)

inline store_write(s, version, value, request_watermark) {
  printf("store %d stores version %d\n", s, version);
  devices[s].data[BLOCK_OF(version)] = value;
  devices[s].damaged_blocks = devices[s].damaged_blocks & ~BIT(BLOCK_OF(version));
  devices[s].logged_writes = devices[s].logged_writes | BIT(version);
  PROGRESS(s).acknowledged = MAX(PROGRESS(s).acknowledged, request_watermark);
  PROGRESS(s).last = version
}

/* The overflow branch of TrimChanges, which trims furthest. */
#define CAN_TRIM(s) \
  (trim_count < TRIMS && !replicas[s].is_sealed && !IS_MERGING(replicas[s].view, s) && \
   PROGRESS(s).horizon < PROGRESS(s).acknowledged && \
   (devices[s].logged_writes & UP_TO(PROGRESS(s).acknowledged)) != 0)

inline raise_horizon(s, version) {
  PROGRESS(s).horizon = MAX(PROGRESS(s).horizon, version);
  devices[s].logged_writes = devices[s].logged_writes & ~UP_TO(PROGRESS(s).horizon);
  FOR_BLOCKS(block) {
    if
    :: devices[s].repair_version[block] <= PROGRESS(s).horizon ->
      devices[s].repair_version[block] = 0
    :: else
    fi
  };
  skip
}

inline trim_changes(s) {
  printf("store %d trims its change log\n", s);
  trim_count++;
  raise_horizon(s, PROGRESS(s).acknowledged)
}

/* The store registers a new incarnation and receives the active view. */
inline boot_store(s) {
  printf("store %d restarts\n", s);
  replicas[s].incarnation++;
  replicas[s].highest_watermark = 0;
  replicas[s].delta_cursor = 0;
  cancel_sync(s);
  drop_deferred_merge(s);
  apply_view(s, epoch);
  free_configs()
}

#define CAN_RESTART(s) (restart_count < RESTARTS && ENTRY(epoch, s).state != ABSENT)

inline restart_store(s) {
  restart_count++;
  boot_store(s)
}

#define CAN_SAVE_IMAGE(s) (ROLLBACK && s == 0 && image_state == NO_IMAGE)

inline save_image(s) {
  printf("store %d saves its image\n", s);
  image_state = IMAGE_SAVED;
  copy_device(image, devices[s])
}

#define CAN_ROLL_BACK(s) (s == 0 && image_state == IMAGE_SAVED)

inline roll_back_store(s) {
  printf("store %d returns to its image\n", s);
  image_state = IMAGE_RESTORED;
  copy_device(devices[s], image);
  copy_device(image, empty_device);
  boot_store(s);
  if
  :: ROLLBACK == DETECTED && !WITHOUT_rollback_witness -> trusted_since[s] = replicas[s].incarnation
  :: else
  fi
}
