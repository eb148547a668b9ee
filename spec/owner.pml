/* The owner of generation `g`: src/client/write_set.cc and segment_writer.cc. A deposed owner
 * never learns of its successor. */

#define WATERMARK(g) VERSION(g, OWNER(g).watermark)
#define IS_WRITING(g) (OWNER(g).view != 0 && !OWNER(g).is_sealed)
#define IS_IN_FLIGHT(g, b) \
  ((writes_of_block[b] & BETWEEN(WATERMARK(g), VERSION(g, OWNER(g).issued))) != 0)

hidden byte member, lease_index, sequence_index, received_view, adds_member;

/* Time is the order of events: this lease is newer than every lease_time_ so far. */
inline begin_lease(s) {
  valid_leases = valid_leases | BIT(s);
  FOR_STORES(lease_index) {
    replicas[lease_index].older_leases = replicas[lease_index].older_leases & ~BIT(s);
    reports[lease_index].older_leases = reports[lease_index].older_leases & ~BIT(s)
  };
  skip
}

#define HAS_MEMBER_LEASE(leases, s) (!IN_WRITE_SET(OWNER(1).view, s) || HAS_BIT(leases, s))
#define HAS_LEASE(leases) \
  ((!OWNER(1).is_sealed || WITHOUT_lease_ends_at_owner_seal) && \
   (HAS_BIT(leases, CARRIED_LEASE) || \
    (HAS_MEMBER_LEASE(leases, 0) && HAS_MEMBER_LEASE(leases, 1) && HAS_MEMBER_LEASE(leases, 2))))
/* The carried lease is older than a point in time if the lease that it continues was. */
#define CARRY_OLDER_LEASES(older) \
  older = (HAS_LEASE(valid_leases) && !HAS_LEASE(valid_leases & ~older) -> BIT(CARRIED_LEASE) : 0)

/* WriteSet::SetView. The lease of the previous view lasts under the new one. */
inline update_leases(new_view) {
  FOR_STORES(member) {
    CARRY_OLDER_LEASES(replicas[member].older_leases);
    CARRY_OLDER_LEASES(reports[member].older_leases)
  };
  valid_leases = (HAS_LEASE(valid_leases) -> BIT(CARRIED_LEASE) : 0);
  FOR_STORES(member) {
    if
    :: WITHOUT_carry_only_old_lease && ENTRY(new_view, member).join_epoch > OWNER(1).view ->
      begin_lease(member)
    :: else
    fi
  };
  skip
}

#define IS_NEW_VIEW(g, new_view) \
  (new_view > OWNER(g).view && configs[new_view].generation == g && \
   (g == 2 || ownerless_epoch == 0 || new_view < ownerless_epoch))

inline set_view(g, new_view) {
  printf("owner %d applies view %d\n", g, new_view);
  received_view = new_view;
  if
  :: LEASES && g == 1 -> update_leases(received_view)
  :: else
  fi;
  adds_member = false;
  FOR_STORES(member) {
    adds_member = adds_member || (IN_WRITE_SET(received_view, member) &&
                                  ENTRY(OWNER(g).view, member).state == ABSENT)
  };
  FOR_STORES(member) {
    if
    :: adds_member && IS_CURRENT(received_view, member) &&
       IS_SAME_ENTRY(received_view, OWNER(g).view, member)
    :: else -> OWNER(g).durable[member] = OWNER(g).watermark
    fi
  };
  OWNER(g).view = received_view;
  OWNER(g).is_sealed = false;
  for (sequence_index : OWNER(g).watermark + 1 .. OWNER(g).issued) {
    OWNER(g).sent_watermark[sequence_index] = OWNER(g).watermark
  };
  free_configs()
}

#define CAN_ISSUE(g, b) \
  (IS_WRITING(g) && OWNER(g).issued < (g == 1 -> WRITES_1 : WRITES_2) && !IS_IN_FLIGHT(g, b))

inline issue_write(g, b) {
  printf("owner %d writes block %d\n", g, b);
  OWNER(g).issued++;
  OWNER(g).sent_watermark[OWNER(g).issued] = OWNER(g).watermark;
  writes_of_block[b] = writes_of_block[b] | BIT(VERSION(g, OWNER(g).issued))
}

#define ACCEPTS(g, s, watermark) \
  (OWNER(g).view != 0 && ADMITS(s, OWNER(g).view, watermark) && \
   (!replicas[s].is_sealed || WITHOUT_seal))

inline accept_request(g, s, request_watermark) {
  printf("store %d admits a request of owner %d\n", s, g);
  admit_request(s, request_watermark);
  if
  :: LEASES && g == 1 ->
    begin_lease(s);
    replicas[s].older_leases = valid_leases
  :: else
  fi
}

#define SENT_WATERMARK(g, sequence) VERSION(g, OWNER(g).sent_watermark[sequence])

inline deliver_write(g, s, sequence) {
  d_step {
    sequence > OWNER(g).durable[s] && sequence <= OWNER(g).issued &&
    ACCEPTS(g, s, SENT_WATERMARK(g, sequence)) ->
    accept_request(g, s, SENT_WATERMARK(g, sequence));
    if
    :: sequence <= SEQUENCE(PROGRESS(s).last) -> OWNER(g).durable[s] = sequence
    :: sequence == SEQUENCE(PROGRESS(s).last) + 1 ||
       (sequence > SEQUENCE(PROGRESS(s).last) && WITHOUT_consecutive_sequences) ->
      store_write(s, VERSION(g, sequence), VERSION(g, sequence), SENT_WATERMARK(g, sequence));
      OWNER(g).durable[s] = sequence
    :: else
    fi
  }
}

/* Any request of the owner's view arrives at any time: late, twice, out of order or never. */
inline deliver_requests(g, s) {
  if
  :: d_step { ACCEPTS(g, s, WATERMARK(g)) -> accept_request(g, s, WATERMARK(g)) } /* kRenewLease */
  :: deliver_write(g, s, 1)
  :: deliver_write(g, s, 2)
  :: deliver_write(g, s, 3)
  fi
}

#define HAS_REPLIED(g, s) \
  (!IN_WRITE_SET(OWNER(g).view, s) || IS_OMITTED(g, s) || OWNER(g).durable[s] > OWNER(g).watermark)
#define CAN_COMPLETE(g) \
  (IS_WRITING(g) && OWNER(g).watermark < OWNER(g).issued && \
   HAS_REPLIED(g, 0) && HAS_REPLIED(g, 1) && \
   (HAS_REPLIED(g, 2) || WITHOUT_third_acknowledgement) && HAS_REPLIED(g, 3))

inline complete_write(g) {
  printf("owner %d acknowledges version %d\n", g, WATERMARK(g) + 1);
  OWNER(g).watermark++;
  OWNER(g).sent_watermark[OWNER(g).watermark] = 0;
  FOR_STORES(member) {
    OWNER(g).durable[member] = MAX(OWNER(g).durable[member], OWNER(g).watermark)
  };
  block = BLOCK_OF(WATERMARK(g));
  acknowledged_value[block] = MAX(acknowledged_value[block], WATERMARK(g));
  check_completion(WATERMARK(g))
}
