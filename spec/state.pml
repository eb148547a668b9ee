/* The state of all nodes, named after src/protocol/segment_config.h and replica_progress.h. */

#define STORE_COUNT 3 /* Without the second spare. */
#define SECOND_SPARE 3
#define MAX_STORES 4
#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* A version is one integer, and a set of versions is a mask. A block's value is the version of the
 * write that produced it, or 0. */
#define VERSION(generation, sequence) ((generation) * 4 + (sequence))
#define GENERATION(version) ((version) / 4)
#define SEQUENCE(version) ((version) % 4)
#define UP_TO(version) ((2 << (version)) - 1)
#define BETWEEN(from, until) (UP_TO(until) & ~UP_TO(from))

#define ABSENT 0
#define OFFLINE 1
#define SPARE 2
#define SYNCING 3
#define CURRENT 4

typedef Entry {
  unsigned state : 3;
  unsigned incarnation : 2;
  unsigned join_epoch : 3;
  unsigned sealed_version : 4
};

typedef Config {
  byte generation;
  byte base;
  byte snapshot_value; /* Block 0 of a snapshot taken at the end of this config's epoch. */
  Entry entries[MAX_STORES]
};

typedef Progress {
  unsigned last : 4;
  unsigned acknowledged : 4;
  unsigned run_start : 4;
  unsigned horizon : 4;
  unsigned join_epoch : 3;
  unsigned has_gap : 1;
  unsigned holds_only_run : 1;
  unsigned has_linear_history : 1;
  unsigned gap_base : 4;
  unsigned gap_watermark : 4;
  unsigned uncopied_blocks : 2 /* The blocks from Gap::copy_cursor on, as a mask. */
};

/* What survives a restart. */
typedef Device {
  Progress progress;
  short logged_writes;
  byte repair_version[MAX_BLOCKS]; /* Of the block's highest kRepair entry in the change log. */
  byte damaged_blocks; /* A mask. `data` then stands for the checksum of the record. */
  byte data[MAX_BLOCKS]
};

#define SYNC_IDLE 0
#define SYNC_DELTA 1
#define SYNC_FULL 2

typedef Replica {
  unsigned view : 3;
  unsigned incarnation : 2;
  unsigned is_sealed : 1;
  unsigned highest_watermark : 4;
  unsigned sync_phase : 2;
  unsigned sync_blocks : 2;    /* The blocks that this phase has yet to copy. */
  unsigned delta_cursor : 1;   /* 1 once a delta has copied block 0 of two. */
  unsigned batch_position : 4; /* The source's last version at the fetch; 0 without a batch. */
  unsigned batch_value : 4;
  unsigned is_batch_damaged : 1;
  unsigned has_unreported_damage : 1;
  unsigned older_leases : 4;   /* The leases that began no later than Replica::lease_time_. */
  unsigned has_deferred_merge : 1;
  unsigned missing_blocks : 2; /* DeferredMerge::missing_. */
  unsigned batch_block : 1     /* Of a deferred merge, which copies in any order. */
};

typedef Owner {
  unsigned view : 3;
  unsigned is_sealed : 1;
  unsigned issued : 2;
  unsigned watermark : 2;
  byte sent_watermark[4];    /* By sequence: the watermark that the write's request carries. */
  byte durable[MAX_STORES]  /* The highest sequence in a reply, which may still be in transit. */
};

typedef Report {
  Progress progress;
  unsigned is_present : 1;
  unsigned incarnation : 2;
  unsigned is_witness : 1;
  unsigned has_deferred_merge : 1;
  unsigned older_leases : 4;
  unsigned replay_source : 2;
  unsigned replay_target : 4 /* 0 unless a tail replay is under way. */
};

/* The global state. Views are indexes into `configs`; the last element is under construction. */
#define NEXT (MAX_CHANGES + 2)
Config configs[NEXT + 1];
byte epoch = 1;
byte disk_generation = 1;
bool has_proposal;
byte ownerless_epoch; /* The first generation's views from this one on name no owner; 0 for none. */
byte trusted_since[MAX_STORES];
byte damage_reports; /* A mask of stores. */

Device devices[MAX_STORES];
Replica replicas[MAX_STORES];
Owner owners[2];

/* The leader's attempt at a sealed change. */
Report reports[MAX_STORES];
byte reachable_stores;  /* 0 between attempts. */
byte required_version;  /* 0 without a requirement. */
bool is_continuous;
bool is_owner_sealed;
byte merge_store;
byte merge_source;
byte merge_target;      /* 0 unless a merge is under way. */
byte merge_blocks;
bool is_merge_by_log;
bool has_earlier_source; /* The records of SPARE_STORE lie below those of merge_source. */

/* The first owner's valid leases: one bit for each member, and one for its previous view. */
#define CARRIED_LEASE 3 /* LEASES therefore excludes a second spare. */
byte valid_leases;

/* Only in shortcuts.pml: the state of store 1 when the first owner stopped using it. */
byte omitted_state;
#define IS_OMITTED(g, s) (g == 1 && s == 1 && omitted_state != ABSENT)

/* History for the properties, and the use of the bounds. */
short writes_of_block[MAX_BLOCKS];
byte acknowledged_value[MAX_BLOCKS];
byte restart_count;
byte failure_count;
byte trim_count;
bool has_merged_into_fallback;
short adopted_writes; /* In flight, and copied by a sync from an interrupted merge. */
bool has_damaged_block;
bool is_pruned;

#define NO_IMAGE 0
#define IMAGE_SAVED 1
#define IMAGE_RESTORED 2
byte image_state;
Device image;

#define ACTIVE configs[epoch]
#define ENTRY(view, store) configs[view].entries[store]
#define NEXT_ENTRY(s) ENTRY(NEXT, s)
#define COUNT_NEXT(lowest_state) \
  ((NEXT_ENTRY(0).state >= lowest_state) + (NEXT_ENTRY(1).state >= lowest_state) + \
   (NEXT_ENTRY(2).state >= lowest_state) + (NEXT_ENTRY(3).state >= lowest_state))
/* Without the tail replay, replicas that differ in the writes in flight all stay current. */
#define SKIPS_AGREEMENT (WITHOUT_exact_agreement || WITHOUT_tail_replay)
#define IN_WRITE_SET(view, store) (ENTRY(view, store).state >= SPARE)
#define IS_CURRENT(view, store) (ENTRY(view, store).state == CURRENT)
#define IS_MERGING(view, store) (IS_CURRENT(view, store) && ENTRY(view, store).join_epoch != 0)
#define HAS_MERGING_REPLICA(view) (IS_MERGING(view, 0) || IS_MERGING(view, 1))
#define IS_SAME_ENTRY(left, right, store) \
  (ENTRY(left, store).state == ENTRY(right, store).state && \
   ENTRY(left, store).incarnation == ENTRY(right, store).incarnation && \
   ENTRY(left, store).join_epoch == ENTRY(right, store).join_epoch)
#define START_VERSION(view) VERSION(configs[view].generation, 0)
/* Merges are deferred only from store 2, which is the spare unless a home migrates. */
#define SPARE_STORE 2
#define PROGRESS(store) devices[store].progress
#define IS_DAMAGED(store, b) HAS_BIT(devices[store].damaged_blocks, b)
#define OWNER(generation) owners[(generation) - 1]
#define FOR_STORES(index) for (index : 0 .. STORE_COUNT - (SECOND_SPARE_FROM == 0))
#define FOR_BLOCKS(index) for (index : 0 .. BLOCKS - 1)

hidden byte store, peer, block, config_index, entry_index;

inline copy_progress(to, from) {
  to.last = from.last;
  to.acknowledged = from.acknowledged;
  to.run_start = from.run_start;
  to.horizon = from.horizon;
  to.join_epoch = from.join_epoch;
  to.has_gap = from.has_gap;
  to.holds_only_run = from.holds_only_run;
  to.has_linear_history = from.has_linear_history;
  to.gap_base = from.gap_base;
  to.gap_watermark = from.gap_watermark;
  to.uncopied_blocks = from.uncopied_blocks
}

hidden Device empty_device;

inline copy_device(target, origin) {
  copy_progress(target.progress, origin.progress);
  target.logged_writes = origin.logged_writes;
  target.damaged_blocks = origin.damaged_blocks;
  FOR_BLOCKS(block) {
    target.repair_version[block] = origin.repair_version[block];
    target.data[block] = origin.data[block]
  };
  skip
}

/* A macro, because Spin cannot pass a structure field with a nested index to an inline. */
#define set_entry(entry, new_state, new_incarnation, new_join_epoch) \
  entry.state = new_state; entry.incarnation = new_incarnation; entry.join_epoch = new_join_epoch; \
  entry.sealed_version = 0

inline copy_config(to_view, from_view) {
  configs[to_view].generation = configs[from_view].generation;
  configs[to_view].base = configs[from_view].base;
  configs[to_view].snapshot_value = configs[from_view].snapshot_value;
  FOR_STORES(entry_index) {
    set_entry(ENTRY(to_view, entry_index), ENTRY(from_view, entry_index).state,
              ENTRY(from_view, entry_index).incarnation, ENTRY(from_view, entry_index).join_epoch);
    ENTRY(to_view, entry_index).sealed_version = ENTRY(from_view, entry_index).sealed_version
  };
  skip
}

/* Clears the configs that no node holds, so that equivalent states are equal. Config 0 is empty. */
inline free_configs() {
  for (config_index : 1 .. NEXT) {
    if
    :: configs[config_index].generation != 0 && config_index != epoch &&
       config_index != OWNER(1).view && config_index != OWNER(2).view &&
       config_index != replicas[0].view && config_index != replicas[1].view &&
       config_index != replicas[2].view && config_index != replicas[3].view ->
      copy_config(config_index, 0)
    :: else
    fi
  };
  skip
}

inline initialize_segment() {
  ACTIVE.generation = 1;
  OWNER(1).view = 1;
  for (store : 0 .. 1 + THREE_COPIES) {
    ENTRY(1, store).state = CURRENT;
    replicas[store].view = 1;
    PROGRESS(store).last = VERSION(1, 0);
    PROGRESS(store).acknowledged = VERSION(1, 0)
  };
  replicas[2].view = 1
}
