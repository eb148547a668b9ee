/* The bounds of a configuration, and the switches that remove a rule. The verifier reads each from
 * the environment variable of that name, with a default of 0, so it is compiled only once. */

#define MAX_BLOCKS 2
#define MAX_CHANGES 5
#define DETECTED 1
#define UNDETECTED 2
#define BY_JOINING 1
#define BY_LISTING 2

#define FOR_PARAMETERS(apply) \
  apply(BLOCKS)          /* 1 or 2. */ \
  apply(WRITES_1)        /* Writes of the first owner; at most 3. */ \
  apply(WRITES_2)        /* Writes of the second owner; at most 3. */ \
  apply(CHANGES)         /* Activated configs after the initial one; at most MAX_CHANGES. */ \
  apply(TAKEOVER_FROM)   /* The first change that may be the takeover; 0 for no takeover. */ \
  apply(RESTARTS)        /* Restarts of stores with intact data; at most 2. */ \
  apply(ROLLBACK)        /* One rollback of store 0, DETECTED or UNDETECTED at registration. */ \
  apply(FAILURES)        /* Abandoned proposals, interrupted catch-ups and discarded reports. */ \
  apply(FAILING_CHANGE)  /* The only change in which they happen; 0 for any. */ \
  apply(TRIMS)           /* Advances of a horizon. */ \
  apply(LEASES)          /* With 0, the first owner stops reading at the takeover. */ \
  apply(DEFERRED_MERGES) /* With 1, a segment may serve while it merges. */ \
  apply(MERGE_CHAINS)    /* With 1, the source of a merge may lack the last writes. */ \
  apply(LOG_MERGES)      /* With 1, the source of a merge may have older records too. */ \
  apply(PLANNED_BYPASS)  /* With 1, a bypass may also be a planned change. */ \
  apply(READMISSIONS)    /* With 1, restarted replicas may report one at a time, in a batch. */ \
  apply(FINAL_WATERMARK) /* With 1, the first owner may stop and leave its watermark. */ \
  apply(SEALED_VERSIONS) /* With 1, a sealed change records its version for new members. */ \
  apply(TAIL_COPIES)     /* A takeover first copies a sole tail, BY_JOINING or BY_LISTING. */ \
  apply(SNAPSHOTS)       /* With 1, any gateway may read a snapshot through any view. */ \
  apply(MIGRATION)       /* With 1, the segment's homes are stores 0 and 2 instead of 0 and 1. */ \
  apply(THREE_COPIES)    /* With 1, the segment starts with three copies. */ \
  apply(CONVERSION_FROM) /* From this change on it has the other copy count; 0 for never. */ \
  apply(HOLDER_COUNT)    /* This many stores must hold each acknowledged write. */ \
  apply(DAMAGE)          /* With 1, one copy of a block is damaged while another is intact. */ \
  apply(SECOND_SPARE_FROM) /* The leader reaches store 3 from this change on; 0 for never. */ \
  apply(REACHABLE)       /* Digit k from the left, from 0, is the mask of the stores that the */ \
                         /* leader reaches after k changes and failures in all; after the */ \
                         /* last digit it is any mask. */ \
  apply(WITHOUT_seal) \
  apply(WITHOUT_owner_seal) \
  apply(WITHOUT_exact_final_watermark) \
  apply(WITHOUT_consecutive_sequences) \
  apply(WITHOUT_incarnation_check) \
  apply(WITHOUT_rollback_witness) \
  apply(WITHOUT_second_witness) \
  apply(WITHOUT_higher_bound) \
  apply(WITHOUT_attach_before_counting) \
  apply(WITHOUT_exact_agreement) \
  apply(WITHOUT_base_check) \
  apply(WITHOUT_revert_own_changes) \
  apply(WITHOUT_wait_for_source_position) \
  apply(WITHOUT_keep_newer_writes) \
  apply(WITHOUT_horizon_check) \
  apply(WITHOUT_batch_history_check) \
  apply(WITHOUT_merge_cover_check) \
  apply(WITHOUT_linear_history_check) \
  apply(WITHOUT_merge_copy) \
  apply(WITHOUT_merge_run_check) \
  apply(WITHOUT_chain_run_check) \
  apply(WITHOUT_adjacent_runs_check) \
  apply(WITHOUT_earlier_source) \
  apply(WITHOUT_only_logged_blocks) \
  apply(WITHOUT_read_only_merged) \
  apply(WITHOUT_abandoned_block_waits) \
  apply(WITHOUT_replace_abandoned_blocks) \
  apply(WITHOUT_run_from_watermark) \
  apply(WITHOUT_fixed_replicas_during_merge) \
  apply(WITHOUT_reset_before_rewind) \
  apply(WITHOUT_promote_only_complete) \
  apply(WITHOUT_promote_only_attached) \
  apply(WITHOUT_keep_last_intact_copy) \
  apply(WITHOUT_keep_intact_block) \
  apply(WITHOUT_report_damage_first) \
  apply(WITHOUT_lease_wait) \
  apply(WITHOUT_third_acknowledgement) \
  apply(WITHOUT_complete_source) \
  apply(WITHOUT_any_witness) \
  apply(WITHOUT_tail_replay) \
  apply(WITHOUT_tail_copy) \
  apply(WITHOUT_complete_before_drop) \
  apply(WITHOUT_substitute) \
  apply(WITHOUT_sync_from_gap_base) \
  apply(WITHOUT_seal_of_replacement) \
  apply(WITHOUT_sealed_version) \
  apply(WITHOUT_seal_of_uncontacted_member) \
  apply(WITHOUT_commit_before_bypass) \
  apply(WITHOUT_compare_and_swap) \
  apply(WITHOUT_bypass_before_promotion) \
  apply(WITHOUT_report_after_restart) \
  apply(WITHOUT_reports_after_cold_start) \
  apply(WITHOUT_every_batch_report) \
  apply(WITHOUT_commit_before_spare) \
  apply(WITHOUT_snapshot_view_check) \
  apply(WITHOUT_carry_only_old_lease) \
  apply(WITHOUT_lease_ends_at_owner_seal)

#include "environment.pml"

#define MAX_DIGITS 9
hidden byte reachable_digits[MAX_DIGITS];

inline read_parameters() {
  read_environment();
  c_code {
    for (int i = 0; REACHABLE && i < MAX_DIGITS && getenv("REACHABLE")[i]; ++i) {
      reachable_digits[i] = getenv("REACHABLE")[i] - '0';
    }
  }
}
