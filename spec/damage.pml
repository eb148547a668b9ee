/* Damaged blocks: src/storage/scrub/block_repairer.cc and src/metadata/leader/reconfiguration/damage_reports.cc. */

#define HAS_INTACT_RECORD(other, s, b) \
  (other != s && devices[other].data[b] == devices[s].data[b] && !IS_DAMAGED(other, b))
#define IS_SECOND_COPY(other, s, b) (IN_WRITE_SET(epoch, other) && HAS_INTACT_RECORD(other, s, b))

inline damage_block(s, b) {
  d_step {
    DAMAGE && !has_damaged_block && devices[s].data[b] != 0 &&
    devices[s].data[b] == acknowledged_value[b] &&
    (IS_SECOND_COPY(0, s, b) || IS_SECOND_COPY(1, s, b) || IS_SECOND_COPY(2, s, b)) ->
    printf("store %d damages block %d\n", s, b);
    has_damaged_block = true;
    devices[s].damaged_blocks = BIT(b)
  }
}

inline heal_block(s, b) {
  d_step {
    IS_DAMAGED(s, b) &&
    (HAS_INTACT_RECORD(0, s, b) || HAS_INTACT_RECORD(1, s, b) || HAS_INTACT_RECORD(2, s, b)) ->
    printf("store %d restores block %d\n", s, b);
    devices[s].damaged_blocks = devices[s].damaged_blocks & ~BIT(b)
  }
}

/* A heartbeat. Damage that no copy has found may never be reported. */
inline report_damage(s) {
  d_step {
    replicas[s].has_unreported_damage ||
    HAS_BIT(damage_reports, s) != (devices[s].damaged_blocks != 0) ->
    printf("store %d reports the damaged blocks %d\n", s, devices[s].damaged_blocks);
    damage_reports = damage_reports & ~BIT(s) | (devices[s].damaged_blocks != 0 -> BIT(s) : 0);
    replicas[s].has_unreported_damage = false;
    if
    :: replicas[s].sync_phase == SYNC_FULL -> advance_sync(s)
    :: else
    fi
  }
}
