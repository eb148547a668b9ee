/* One store's intent log and its recovery. A frame has two sectors, and each of the two rings holds
 * two frames. The commit slots are reduced to what they guarantee: recovery
 * finds the confirmed commit, or the one after it. */

#define FOR_PARAMETERS(apply) \
  apply(BATCHES)       /* The highest batch number. */ \
  apply(POWER_LOSSES) \
  apply(DAMAGED_RINGS) /* A power loss destroys any sectors of this many rings. */ \
  apply(LOST_WRITES)   /* Ring writes that report success and change nothing. */ \
  apply(WITHOUT_second_ring) \
  apply(WITHOUT_wait_for_both_rings) \
  apply(WITHOUT_old_sector_proof) \
  apply(WITHOUT_complete_frame_wins) \
  apply(WITHOUT_ring_initialization) \
  apply(WITHOUT_ring_position_in_commit) \
  apply(WITHOUT_confirmation_before_frame) \
  apply(WITHOUT_confirmation_before_reuse) \
  apply(WITHOUT_durable_loss_mark)

#include "environment.pml"

#define RING_FRAMES 2
#define SECTOR_COUNT (RING_FRAMES * 4)
/* Sectors 0 and 1 of a frame lie in the first ring, and 2 and 3 repeat them in the second. */
#define SECTOR(position, i) sectors[(position) % RING_FRAMES * 4 + (i)]
#define RING_OF(i) ((i) % 4 / 2)
/* A sector holds a batch number, and the run of the store that has written it. */
#define STAMP(number) (run_index * 16 + (number))
#define NUMBER(stamp) ((stamp) % 16)
#define DAMAGED 255
#define IS_NEW(stamp, number) ((stamp) != DAMAGED && NUMBER(stamp) == (number))
#define IS_OLD(stamp, number) ((stamp) != DAMAGED && NUMBER(stamp) < (number))

typedef Commit {
  byte number;
  bool has_position;
  byte position;
  bool has_loss_mark
};

byte sectors[SECTOR_COUNT];
Commit confirmed, newest;
bool has_unconfirmed_commit;

byte run_index, last_number, head, released, pending_sectors, lost_write_count;
bool is_ring_ready, is_frame_pending;
/* The highest acknowledged batch number. */
byte acknowledged;
/* An acknowledged batch is gone, and the leader has not been told yet. */
bool has_unreported_loss;

hidden byte keeps_or_reports_acknowledged_batches, needs_no_witness, replays_only_this_run;
hidden byte i, stamp, is_complete, has_old_sector, is_ambiguous;

inline copy_commit(target, source) {
  target.number = source.number;
  target.has_position = source.has_position;
  target.position = source.position;
  target.has_loss_mark = source.has_loss_mark
}

inline write_commit(names_position) {
  newest.number = last_number;
  newest.has_position = names_position;
  newest.position = head;
  has_unconfirmed_commit = true;
  printf("store writes the commit of batch %d, position named: %d\n", last_number, names_position)
}

/* Examines the frame that follows `confirmed`. */
inline classify_frame() {
  is_complete = true;
  has_old_sector = false;
  for (i : 0 .. 3) {
    has_old_sector = has_old_sector || IS_OLD(SECTOR(confirmed.position, i), confirmed.number + 1)
  }
  replays_only_this_run = true;
  for (i : 0 .. 1) {
    stamp = SECTOR(confirmed.position, i);
    stamp = (IS_NEW(stamp, confirmed.number + 1) -> stamp : SECTOR(confirmed.position, i + 2));
    is_complete = is_complete && IS_NEW(stamp, confirmed.number + 1);
    replays_only_this_run = replays_only_this_run && stamp == STAMP(confirmed.number + 1)
  }
  is_complete = is_complete && !(has_old_sector && WITHOUT_complete_frame_wins)
}

inline recover() {
  is_ambiguous = false;
  do
  :: confirmed.has_position ->
    classify_frame();
    if
    :: is_complete ->
      assert(replays_only_this_run);
      confirmed.number++;
      confirmed.position++
    :: else ->
      is_ambiguous = !has_old_sector && !WITHOUT_old_sector_proof;
      confirmed.has_position = false
    fi
  :: else -> break
  od;
  confirmed.has_loss_mark = is_ambiguous || (confirmed.has_loss_mark && !WITHOUT_durable_loss_mark);
  printf("store recovers batch %d, loss mark: %d\n", confirmed.number, confirmed.has_loss_mark);
  has_unreported_loss = has_unreported_loss || confirmed.number < acknowledged;
  keeps_or_reports_acknowledged_batches = !has_unreported_loss || confirmed.has_loss_mark;
  assert(keeps_or_reports_acknowledged_batches);
  needs_no_witness = !is_ambiguous || DAMAGED_RINGS == 2;
  assert(needs_no_witness);

  confirmed.position = 0;
  copy_commit(newest, confirmed);
  last_number = confirmed.number;
  acknowledged = confirmed.number;
  head = 0;
  released = 0;
  pending_sectors = 0;
  has_unconfirmed_commit = false;
  is_ring_ready = false;
  is_frame_pending = false;
  run_index++
}

#define PERSIST_SECTOR(i) \
  d_step { \
    pending_sectors & (1 << i) -> \
    pending_sectors = pending_sectors & ~(1 << i); \
    SECTOR(head - 1, i) = STAMP(frame_number); \
    printf("store persists sector %d\n", i) \
  }
#define LOSE_WRITE(mask) \
  d_step { \
    (pending_sectors & mask) == mask && lost_write_count < LOST_WRITES -> \
    pending_sectors = pending_sectors & ~mask; \
    lost_write_count++; \
    printf("store loses the sectors in mask %d\n", mask) \
  }

init {
  byte frame_number, sector_index, damaged_ring;
  d_step {
    read_environment();
    for (i : 0 .. SECTOR_COUNT - 1) { sectors[i] = DAMAGED }
    skip
  }
  do
  :: d_step {
      !is_ring_ready ->
      for (i : 0 .. SECTOR_COUNT - 1) {
        sectors[i] = (WITHOUT_ring_initialization && run_index > 0 -> sectors[i] : 0);
        sectors[i] = (WITHOUT_second_ring && RING_OF(i) == 1 -> DAMAGED : sectors[i])
      }
      is_ring_ready = true;
      printf("store initializes the rings\n")
    }
  /* An ordinary batch takes a number. One that only repeats frames does not. */
  :: atomic {
      !has_unconfirmed_commit ->
      if
      :: last_number < BATCHES -> last_number++
      :: newest.has_position
      fi;
      if
      :: is_ring_ready && !confirmed.has_loss_mark -> write_commit(true)
      :: write_commit(false)
      fi
    }
  :: d_step {
      has_unconfirmed_commit ->
      has_unconfirmed_commit = false;
      copy_commit(confirmed, newest);
      released = confirmed.position;
      acknowledged = (confirmed.number > acknowledged -> confirmed.number : acknowledged);
      printf("store confirms batch %d\n", confirmed.number)
    }
  :: d_step {
      !is_frame_pending && pending_sectors == 0 && last_number < BATCHES && is_ring_ready &&
      (newest.has_position || WITHOUT_ring_position_in_commit) &&
      (acknowledged == last_number || WITHOUT_confirmation_before_frame) &&
      head - (WITHOUT_confirmation_before_reuse -> newest.position : released) < RING_FRAMES ->
      last_number++;
      frame_number = last_number;
      head++;
      is_frame_pending = true;
      pending_sectors = (WITHOUT_second_ring -> 3 : 15);
      printf("store submits frame %d\n", frame_number)
    }
  :: PERSIST_SECTOR(0)
  :: PERSIST_SECTOR(1)
  :: PERSIST_SECTOR(2)
  :: PERSIST_SECTOR(3)
  :: LOSE_WRITE(3)
  :: LOSE_WRITE(12)
  :: d_step {
      is_frame_pending && (pending_sectors & (WITHOUT_wait_for_both_rings -> 3 : 15)) == 0 ->
      is_frame_pending = false;
      acknowledged = (frame_number > acknowledged -> frame_number : acknowledged);
      printf("store acknowledges frame %d\n", frame_number)
    }
  /* From here on, segment.pml treats the store as one with a detected rollback. */
  :: d_step {
      confirmed.has_loss_mark && !has_unconfirmed_commit ->
      confirmed.has_loss_mark = false;
      newest.has_loss_mark = false;
      has_unreported_loss = false;
      printf("store records that its last boot is rolled back\n")
    }
  :: atomic {
      run_index < POWER_LOSSES ->
      printf("store loses power\n");
      if
      :: has_unconfirmed_commit -> copy_commit(confirmed, newest)
      :: skip
      fi;
      select(damaged_ring : 0 .. 1);
      for (sector_index : 0 .. SECTOR_COUNT - 1) {
        if
        :: confirmed.has_position && sectors[sector_index] != DAMAGED &&
           DAMAGED_RINGS > (RING_OF(sector_index) != damaged_ring) ->
          sectors[sector_index] = DAMAGED;
          printf("store finds sector %d damaged\n", sector_index)
        :: skip
        fi
      }
      damaged_ring = 0;
      frame_number = 0;
      d_step { recover() }
    }
  od
}
