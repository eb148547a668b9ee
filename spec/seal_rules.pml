/* The leader's pure rules: src/metadata/rules/witness_rules.cc, seal_rules.cc and segment_rules.cc. */

#define REPORTED(s) reports[s].progress
#define CHANGES_GENERATION (disk_generation != ACTIVE.generation)

#define IS_IN_EVERY_WRITE_SET(s) \
  (IS_CURRENT(epoch, s) || \
   (IN_WRITE_SET(epoch, s) && \
    (REPORTED(s).join_epoch == ENTRY(epoch, s).join_epoch || WITHOUT_attach_before_counting)))

#define MEETS(s, version) \
  (reports[s].is_present && (!REPORTED(s).has_gap || WITHOUT_complete_source) && \
   REPORTED(s).last >= version)
#define HAS_AUTHORITY \
  (required_version != 0 && \
   (MEETS(0, required_version) || MEETS(1, required_version) || MEETS(2, required_version) || \
    MEETS(3, required_version)))
#define HAS_DEFERRED_MERGE (reports[0].has_deferred_merge || reports[1].has_deferred_merge)
#define CAN_ACTIVATE_CONFIG (HAS_AUTHORITY || HAS_DEFERRED_MERGE)
#define CAN_CONTINUE (!CHANGES_GENERATION && is_continuous && CAN_ACTIVATE_CONFIG)

hidden byte highest_reported, is_bound_continuous, agreed_version, moving_stores, witness_round;

#define IS_MEMBER_WITNESS(s) (IS_IN_EVERY_WRITE_SET(s) || WITHOUT_any_witness)
#define IS_TRUSTED(s) (reports[s].is_present && ENTRY(epoch, s).incarnation >= trusted_since[s])
#define WAS_REPLACED_BY(s, spare) \
  (ENTRY(epoch, s).state == OFFLINE && ENTRY(epoch, s).join_epoch != 0 && \
   IN_WRITE_SET(epoch, spare) && ENTRY(epoch, spare).join_epoch == ENTRY(epoch, s).join_epoch)

/* With a detected rollback or none, each restart is proven intact, or trusted by an operator. */
#define IS_CONTINUOUS(s) (reports[s].incarnation == ENTRY(epoch, s).incarnation)
#define UNPROVEN_BIT(s) \
  ((ROLLBACK == UNDETECTED && !IS_CONTINUOUS(s) && !WITHOUT_second_witness) << s)

/* The witness that a store forms, alone or with the member that replaced it. */
typedef Witness { byte version; byte unproven_stores; byte is_faulty };
hidden Witness witnesses[STORE_COUNT + 1];

#define set_witness(s, bound, is_intact) \
  witnesses[s].version = MAX(bound, START_VERSION(epoch)); \
  witnesses[s].is_faulty = !(is_intact) || bound < highest_reported; \
  witnesses[s].unproven_stores = UNPROVEN_BIT(s) | witnesses[s].is_faulty << s

#define ARE_TRUSTED(s, spare) (IS_TRUSTED(s) && (IS_TRUSTED(spare) || WITHOUT_seal_of_replacement))

/* AddJointWitnesses. Every write set has held the bypassed replica or its replacement. */
inline add_joint_witnesses() {
  FOR_STORES(store) {
    FOR_STORES(peer) {
      if
      :: witnesses[store].version == 0 && WAS_REPLACED_BY(store, peer) &&
         reports[store].is_present && (reports[peer].is_present || WITHOUT_seal_of_replacement) &&
         REPORTED(store).last >= highest_reported ->
        set_witness(store, MAX(REPORTED(store).last, REPORTED(peer).last), ARE_TRUSTED(store, peer));
        witnesses[store].unproven_stores = witnesses[store].unproven_stores | UNPROVEN_BIT(peer) |
                                           witnesses[store].is_faulty << peer;
        reports[store].older_leases = reports[store].older_leases | reports[peer].older_leases
      :: else
      fi
    }
  };
  skip
}

#define SEALED_BOUND(s) MAX(ENTRY(epoch, s).sealed_version, REPORTED(s).last)

inline add_sealed_witnesses() {
  FOR_STORES(store) {
    if
    :: ENTRY(epoch, store).sealed_version != 0 &&
       (reports[store].is_present || WITHOUT_seal_of_uncontacted_member) ->
      set_witness(store, SEALED_BOUND(store), IS_TRUSTED(store) || WITHOUT_seal_of_uncontacted_member)
    :: else
    fi
  };
  skip
}

hidden byte offered_bound;

inline offer_bound() {
  reports[store].is_witness = true;
  if
  :: required_version == 0 || is_bound_continuous > is_continuous ||
     (is_bound_continuous == is_continuous && offered_bound < required_version) ->
    required_version = offered_bound;
    is_continuous = is_bound_continuous
  :: else
  fi
}

#define ARE_INDEPENDENT(left, right) \
  (left != right && witnesses[left].version != 0 && witnesses[right].version != 0 && \
   !(witnesses[left].is_faulty && witnesses[right].is_faulty) && \
   (witnesses[left].unproven_stores & witnesses[right].unproven_stores) == 0)
#define HIGHER_BOUND(left, right) \
  MAX(witnesses[left].version, (WITHOUT_higher_bound -> 0 : witnesses[right].version))

inline combine_witnesses() {
  FOR_STORES(store) {
    if
    :: witnesses[store].version != 0 && witnesses[store].unproven_stores == 0 ->
      offered_bound = witnesses[store].version;
      is_bound_continuous = IS_CONTINUOUS(store) && IS_MEMBER_WITNESS(store);
      offer_bound()
    :: else ->
      FOR_STORES(peer) {
        if
        :: ARE_INDEPENDENT(store, peer) ->
          offered_bound = HIGHER_BOUND(store, peer);
          is_bound_continuous = false;
          offer_bound();
          reports[store].older_leases = reports[store].older_leases | reports[peer].older_leases
        :: else
        fi
      }
    fi
  };
  skip
}

/* It runs in the event that seals the replicas, so `highest_watermark` is the reported one. */
inline find_requirement() {
  highest_reported = START_VERSION(epoch);
  FOR_STORES(store) {
    if
    :: reports[store].is_present ->
      highest_reported = MAX(highest_reported, replicas[store].highest_watermark);
      highest_reported = MAX(highest_reported, REPORTED(store).acknowledged)
    :: else
    fi
  };
  required_version = 0;
  is_continuous = false;
  FOR_STORES(store) {
    reports[store].is_witness = false;
    witnesses[store].version = 0;
    if
    :: reports[store].is_present && IS_MEMBER_WITNESS(store) ->
      set_witness(store, REPORTED(store).last, IS_TRUSTED(store))
    :: else
    fi
  };
  for (witness_round : 0 .. 2) {
    if
    :: required_version != 0 -> break
    :: witness_round == 1 -> add_joint_witnesses()
    :: witness_round == 2 -> add_sealed_witnesses()
    :: else
    fi;
    combine_witnesses()
  };
  skip
}

inline cancel_replay(s) {
  reports[s].replay_source = 0;
  reports[s].replay_target = 0
}

inline plan_replays() {
  moving_stores = 0;
  FOR_STORES(store) {
    FOR_STORES(peer) {
      if
      :: reports[store].is_present && reports[peer].is_present &&
         GENERATION(REPORTED(store).last) == ACTIVE.generation &&
         REPORTED(peer).last > MAX(REPORTED(store).last, reports[store].replay_target) &&
         REPORTED(store).last >= MAX(REPORTED(peer).acknowledged, REPORTED(peer).run_start) ->
        reports[store].replay_source = peer;
        reports[store].replay_target = REPORTED(peer).last;
        moving_stores = moving_stores | BIT(store)
      :: else
      fi
    }
  };
  FOR_STORES(store) {
    if
    :: HAS_BIT(moving_stores, reports[store].replay_source) -> cancel_replay(store)
    :: else
    fi
  };
  skip
}

/* PlanMerges. Its test of run_start is implied by COVERS_GAP in ACCEPTS_MERGE. The first merge of
 * a chain is planned whether or not another source continues it. */
#define STARTS_CHAIN(s, source) \
  (MERGE_CHAINS && !IS_MERGING(epoch, s) && \
   IS_KEPT(ACTIVE, REPORTED(source).last) && \
   (REPORTED(s).last <= REPORTED(source).last || IS_KEPT(ACTIVE, REPORTED(s).last)) && \
   (REPORTED(s).has_gap \
    -> REPORTED(source).last >= REPORTED(s).run_start || WITHOUT_chain_run_check \
    : REPORTED(source).last > REPORTED(s).last))
#define IS_MERGE_PLANNED(s, source) \
  (required_version != 0 && !HAS_AUTHORITY && reports[s].is_present && \
   REPORTED(source).holds_only_run && REPORTED(s).uncopied_blocks == 0 && \
   (REPORTED(source).last >= MAX(required_version, REPORTED(s).last) || \
    STARTS_CHAIN(s, source)) && \
   !(IS_MERGING(epoch, s) && REPORTED(s).last >= REPORTED(source).acknowledged && \
     REPORTED(s).last < REPORTED(source).last))

#define IS_SYNC_PLANNED(s, source) \
  (required_version != 0 && !HAS_AUTHORITY && IS_MERGING(epoch, s) && reports[s].is_present && \
   REPORTED(s).last >= required_version && reports[source].is_present && \
   CAN_SYNC_FROM(REPORTED(source), REPORTED(s)))

#define IS_DEFERRED_MERGE_PLANNED(s) \
  (DEFERRED_MERGES && s != SPARE_STORE && is_owner_sealed && !CAN_ACTIVATE_CONFIG && \
   !CHANGES_GENERATION && reports[s].is_present && \
   (IS_MERGING(epoch, s) || \
    (IS_CURRENT(epoch, 1 - s) && !IS_MERGING(epoch, 1 - s) && !reports[1 - s].is_present)) && \
   IN_WRITE_SET(epoch, SPARE_STORE) && !IS_CURRENT(epoch, SPARE_STORE) && \
   REPORTED(SPARE_STORE).holds_only_run && REPORTED(SPARE_STORE).last >= required_version)

/* The store that is neither a home nor the second spare. */
#define OTHER_STORE (MIGRATION -> 1 : 2)

/* DamageReports::MayHoldLastCopy, once both homes are current. */
#define MAY_HOLD_LAST_COPY \
  ((damage_reports & ~BIT(OTHER_STORE)) != 0 && !WITHOUT_keep_last_intact_copy)

inline add_and_drop_replicas(joinable_stores) {
  FOR_STORES(store) {
    if
    :: store != OTHER_STORE && store != SECOND_SPARE && !IN_WRITE_SET(NEXT, store) &&
       HAS_BIT(joinable_stores, store) ->
      set_entry(NEXT_ENTRY(store), SYNCING, replicas[store].incarnation, epoch + 1)
    :: else
    fi
  };
  if
  :: COUNT_NEXT(CURRENT) - IS_CURRENT(NEXT, OTHER_STORE) - IS_CURRENT(NEXT, SECOND_SPARE) == 2 &&
     !MAY_HOLD_LAST_COPY ->
    set_entry(NEXT_ENTRY(SECOND_SPARE), ABSENT, 0, 0);
    set_entry(NEXT_ENTRY(OTHER_STORE), ABSENT, 0, 0)
  :: COUNT_NEXT(SPARE) < 2 && !IN_WRITE_SET(NEXT, OTHER_STORE) &&
     HAS_BIT(joinable_stores, OTHER_STORE) ->
    set_entry(NEXT_ENTRY(OTHER_STORE), SPARE, replicas[OTHER_STORE].incarnation, epoch + 1)
  :: COUNT_NEXT(SPARE) < 2 && !IN_WRITE_SET(NEXT, SECOND_SPARE) &&
     HAS_BIT(joinable_stores, SECOND_SPARE) ->
    set_entry(NEXT_ENTRY(SECOND_SPARE), SPARE, replicas[SECOND_SPARE].incarnation, epoch + 1)
  :: else
  fi
}

inline adjust_replicas(joinable_stores) {
  if
  :: !HAS_MERGING_REPLICA(NEXT) && HAS_THREE_COPIES -> adjust_three_copies(joinable_stores)
  :: !HAS_MERGING_REPLICA(NEXT) || WITHOUT_fixed_replicas_during_merge ->
    add_and_drop_replicas(joinable_stores)
  :: else
  fi
}

#define KEEPS_RUN(s) \
  (!IS_CURRENT(epoch, s) && IS_IN_EVERY_WRITE_SET(s) && \
   (CHANGES_GENERATION -> REPORTED(s).last == agreed_version : REPORTED(s).last >= agreed_version))

inline build_sealed_config() {
  agreed_version = required_version;
  FOR_STORES(store) {
    if
    :: !CAN_CONTINUE && MEETS(store, agreed_version) -> agreed_version = REPORTED(store).last
    :: else
    fi
  };
  copy_config(NEXT, epoch);
  FOR_STORES(store) {
    /* Within a d_step, the first executable option is taken. */
    if
    :: reports[store].has_deferred_merge ->
      set_entry(NEXT_ENTRY(store), CURRENT, reports[store].incarnation, epoch)
    :: MEETS(store, (SKIPS_AGREEMENT -> required_version : agreed_version)) ->
      set_entry(NEXT_ENTRY(store), CURRENT, reports[store].incarnation, 0)
    :: reports[store].is_present && IN_WRITE_SET(epoch, store) ->
      set_entry(NEXT_ENTRY(store),
                (IS_CURRENT(epoch, store) -> SYNCING :
                 (HAS_DEFERRED_MERGE && store == SPARE_STORE -> SPARE : ENTRY(epoch, store).state)),
                reports[store].incarnation,
                (KEEPS_RUN(store) -> ENTRY(epoch, store).join_epoch : epoch + 1))
    :: ENTRY(epoch, store).state != ABSENT ->
      set_entry(NEXT_ENTRY(store), OFFLINE, ENTRY(epoch, store).incarnation, 0)
    :: else
    fi
  };
  if
  :: CHANGES_GENERATION && SEQUENCE(agreed_version) != 0 -> configs[NEXT].base = agreed_version
  :: else
  fi;
  configs[NEXT].generation = disk_generation;
  adjust_replicas(reachable_stores);
  FOR_STORES(store) {
    if
    :: SEALED_VERSIONS && NEXT_ENTRY(store).join_epoch == epoch + 1 ->
      NEXT_ENTRY(store).sealed_version =
          MAX((WITHOUT_sealed_version -> 0 : agreed_version), START_VERSION(NEXT))
    :: NEXT_ENTRY(store).join_epoch == ENTRY(epoch, store).join_epoch && !IS_CURRENT(NEXT, store) ->
      NEXT_ENTRY(store).sealed_version = ENTRY(epoch, store).sealed_version
    :: else
    fi
  };
  skip
}

/* The store has reported that it is synced, under the membership of the active config. */
#define IS_SAME_MEMBERSHIP(s) \
  ((IS_ATTACHED(s) || (IS_ACTIVE(s) && IS_MERGING(replicas[s].view, s))) && \
   OWN_ENTRY(s).join_epoch == ENTRY(epoch, s).join_epoch && \
   OWN_CONFIG(s).generation == ACTIVE.generation)
#define IS_SYNCED(s) \
  (IN_WRITE_SET(epoch, s) && ENTRY(epoch, s).join_epoch != 0 && \
   (IS_SAME_MEMBERSHIP(s) || WITHOUT_promote_only_attached) && \
   (!PROGRESS(s).has_gap || WITHOUT_promote_only_complete))

#define IS_NEW_MEMBER(s) (IN_WRITE_SET(NEXT, s) && !IN_WRITE_SET(epoch, s))

/* The members outside `joinable_stores` are bypassed. */
inline plan_change(joinable_stores) {
  copy_config(NEXT, epoch);
  FOR_STORES(store) {
    if
    :: IN_WRITE_SET(epoch, store) && !HAS_BIT(joinable_stores, store) ->
      set_entry(NEXT_ENTRY(store), OFFLINE, ENTRY(epoch, store).incarnation, 0)
    :: IS_SYNCED(store) -> set_entry(NEXT_ENTRY(store), CURRENT, ENTRY(epoch, store).incarnation, 0)
    :: else
    fi
  };
  adjust_replicas(joinable_stores);
  FOR_STORES(store) {
    if
    :: IS_CURRENT(epoch, store) && NEXT_ENTRY(store).state == OFFLINE &&
       (IS_NEW_MEMBER(0) || IS_NEW_MEMBER(1) || IS_NEW_MEMBER(2) || IS_NEW_MEMBER(3)) ->
      NEXT_ENTRY(store).join_epoch = epoch + 1
    :: else
    fi
  };
  skip
}
