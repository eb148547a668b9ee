/* Cheaper bypasses that the product does not use. A switch enables each, and Spin must then find a
 * violation. */

#define MAY_OMIT(expected) (omitted_state == ABSENT && ENTRY(OWNER(1).view, 1).state == expected)

inline omit_store() {
  printf("owner 1 stops using store 1\n");
  omitted_state = ENTRY(OWNER(1).view, 1).state
}

inline take_shortcut() {
  if
  /* The owner bypasses a replica without a commit. */
  :: d_step { WITHOUT_commit_before_bypass && MAY_OMIT(CURRENT) && !has_proposal -> omit_store() }
  /* Nodes derive a config from "store 1 is out", while a takeover has sealed only that store. */
  :: d_step {
      WITHOUT_compare_and_swap && MAY_OMIT(CURRENT) && CHANGES_GENERATION &&
      reachable_stores == BIT(1) -> omit_store()
    }
  /* A bypass takes effect before its commit, and a promotion commits in between. */
  :: d_step { WITHOUT_bypass_before_promotion && MAY_OMIT(SYNCING) && IS_SYNCED(1) -> omit_store() }
  /* A store whose registration shows no rollback stays current without a report. */
  :: d_step {
      WITHOUT_report_after_restart && MAY_CHANGE(3) && !has_proposal && HAS_RESTARTED(0) &&
      ENTRY(epoch, 0).incarnation >= trusted_since[0] ->
      copy_config(NEXT, epoch);
      NEXT_ENTRY(0).incarnation = replicas[0].incarnation;
      activate_config()
    }
  /* The spare starts its run for a bypass that has not committed. */
  :: d_step {
      WITHOUT_commit_before_spare && ENTRY(epoch, SPARE_STORE).state == ABSENT &&
      PROGRESS(SPARE_STORE).join_epoch == 0 && OWNER(1).watermark == 0 ->
      printf("store %d attaches before the commit\n", SPARE_STORE);
      PROGRESS(SPARE_STORE).last = WATERMARK(1);
      PROGRESS(SPARE_STORE).join_epoch = epoch + 1
    }
  fi
}
