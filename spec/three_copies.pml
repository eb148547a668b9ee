/* The replicas of a three-copy segment: src/metadata/rules/three_copy_rules.cc. Its homes are the
 * stores 0 to 2 and its substitute is store 3. With MIGRATION, store 3 replaces store 1. */

#define IS_CONVERTED (CONVERSION_FROM != 0 && epoch >= CONVERSION_FROM)
#define HAS_THREE_COPIES (THREE_COPIES != IS_CONVERTED)
#define NON_HOME (MIGRATION -> 1 : 3)
#define COUNT_HOMES(lowest_state) \
  (COUNT_NEXT(lowest_state) - (NEXT_ENTRY(NON_HOME).state >= lowest_state))

inline adjust_three_copies(joinable_stores) {
  FOR_STORES(store) {
    if
    :: NEXT_ENTRY(store).state == SPARE -> NEXT_ENTRY(store).state = SYNCING
    :: store != NON_HOME && !IN_WRITE_SET(NEXT, store) && HAS_BIT(joinable_stores, store) ->
      set_entry(NEXT_ENTRY(store), SYNCING, replicas[store].incarnation, epoch + 1)
    :: else
    fi
  };
  if
  :: COUNT_HOMES((WITHOUT_complete_before_drop -> SYNCING : CURRENT)) == 3 ->
    set_entry(NEXT_ENTRY(NON_HOME), ABSENT, 0, 0)
  :: COUNT_NEXT(SPARE) < 2 && !IN_WRITE_SET(NEXT, NON_HOME) &&
     HAS_BIT(joinable_stores, NON_HOME) && !WITHOUT_substitute ->
    set_entry(NEXT_ENTRY(NON_HOME), SYNCING, replicas[NON_HOME].incarnation, epoch + 1)
  :: else
  fi
}
