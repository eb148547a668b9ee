/* A batch of segments whose replicas have all restarted: readmitter.cc. Each server reports for
 * the whole batch at its own time, and may restart again before the next one does. The rules of
 * leader.pml then choose the config. */

#define IS_READMISSIBLE(s) \
  (ENTRY(epoch, s).state == ABSENT || (IS_CURRENT(epoch, s) && HAS_RESTARTED(s)))
#define MAY_READMIT \
  (READMISSIONS && reachable_stores == 0 && epoch <= CHANGES && !CHANGES_GENERATION && \
   IS_READMISSIBLE(0) && IS_READMISSIBLE(1) && IS_READMISSIBLE(2))
/* The extra bit marks the attempt, also before its first report. */
#define IS_READMITTING (READMISSIONS && HAS_BIT(reachable_stores, MAX_STORES) && !is_continuous)
#define LACKS_REPORT(s) (IS_READMITTING && IS_CURRENT(epoch, s) && !reports[s].is_present)

hidden byte reported_stores;

inline receive_batch_report(s) {
  d_step {
    LACKS_REPORT(s) ->
    printf("store %d reports for the batch\n", s);
    reported_stores = reachable_stores;
    reachable_stores = BIT(s);
    seal_replicas(true);
    reachable_stores = reported_stores | BIT(s);
    free_configs()
  }
}

inline readmit_without_reports() {
  copy_config(NEXT, epoch);
  FOR_STORES(store) {
    NEXT_ENTRY(store).incarnation = (IS_CURRENT(epoch, store) -> replicas[store].incarnation : 0)
  };
  activate_config();
  end_attempt()
}

inline continue_readmission() {
  if
  :: d_step { MAY_READMIT -> has_proposal = true; reachable_stores = BIT(MAX_STORES) }
  :: receive_batch_report(0) :: receive_batch_report(1) :: receive_batch_report(2)
  :: d_step {
      IS_READMITTING && !LACKS_REPORT(0) && !LACKS_REPORT(1) && !LACKS_REPORT(2) ->
      seal_owner(disk_generation);
      free_configs()
    }
  /* Unsafe: the registration of each server readmits its replicas. */
  :: d_step { WITHOUT_reports_after_cold_start && MAY_READMIT -> readmit_without_reports() }
  /* Unsafe: a batch readmits a replica whose server has not answered in time. */
  :: d_step {
      WITHOUT_every_batch_report && LACKS_REPORT(0) && reports[1].is_present ->
      readmit_without_reports()
    }
  fi
}
