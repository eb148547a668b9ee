/* One segment on three or four stores, with two successive owners. See README.md.
 *
 * Each d_step is one event. The hidden variables are temporaries within one event.
 */

#include "parameters.pml"
#include "state.pml"
#include "replica.pml"
#include "repair.pml"
#include "damage.pml"
#include "owner.pml"
#include "three_copies.pml"
#include "seal_rules.pml"
#include "adoption.pml"
#include "leader.pml"
#include "readmission.pml"
#include "shortcuts.pml"
#include "properties.pml"

proctype run_store(byte self) provided (!is_pruned) {
  do
  :: deliver_view(self, epoch)
  :: deliver_view(self, OWNER(1).view)
  :: deliver_view(self, OWNER(2).view)
  :: deliver_requests(1, self)
  :: deliver_requests(2, self)
  :: sync_from(self, (self + 1) % STORE_COUNT)
  :: sync_from(self, (self + 2) % STORE_COUNT)
  :: sync_from(self, (self == 3 -> 0 : 3))
  :: d_step { replicas[self].sync_phase != SYNC_IDLE && CAN_INSTALL(self) -> install_block(self) }
  :: continue_deferred_merge(self)
  :: damage_block(self, 0)
  :: heal_block(self, 0)
  :: report_damage(self)
  :: d_step { CAN_TRIM(self) -> trim_changes(self) }
  :: d_step { CAN_RESTART(self) -> restart_store(self) }
  :: d_step { CAN_SAVE_IMAGE(self) -> save_image(self) }
  :: d_step { CAN_ROLL_BACK(self) -> roll_back_store(self) }
  od
}

proctype run_owner(byte self) provided (!is_pruned) {
  do
  :: d_step { IS_NEW_VIEW(self, epoch) -> set_view(self, epoch) }
  :: d_step { IS_NEW_VIEW(self, replicas[0].view) -> set_view(self, replicas[0].view) }
  :: d_step { IS_NEW_VIEW(self, replicas[1].view) -> set_view(self, replicas[1].view) }
  :: d_step { IS_NEW_VIEW(self, replicas[2].view) -> set_view(self, replicas[2].view) }
  :: d_step { IS_NEW_VIEW(self, replicas[3].view) -> set_view(self, replicas[3].view) }
  :: d_step { CAN_ISSUE(self, 0) -> issue_write(self, 0) }
  /* The blocks are symmetric until the first write. */
  :: d_step { BLOCKS > 1 && writes_of_block[0] != 0 && CAN_ISSUE(self, 1) -> issue_write(self, 1) }
  :: d_step { CAN_COMPLETE(self) -> complete_write(self) }
  od
}

#define MASK(stores) \
  (stores | (SECOND_SPARE_FROM != 0 && epoch >= SECOND_SPARE_FROM) << SECOND_SPARE)

proctype run_leader() provided (!is_pruned) {
  do
  :: start_change(MASK(1)) :: start_change(MASK(2)) :: start_change(MASK(3))
  :: start_change(MASK(4)) :: start_change(MASK(5)) :: start_change(MASK(6))
  :: start_change(MASK(7))
  :: continue_change(0) :: continue_change(1) :: continue_change(2)
  :: d_step { reports[3].replay_target != 0 -> replay_tail(3); prune_if_stuck() }
  :: copy_tail(2, 0) :: copy_tail(2, 1) :: copy_tail(1, 0) :: copy_tail(0, 1) :: copy_tail(3, 0)
  :: copy_tail(3, 1)
  :: add_tail_member(0) :: add_tail_member(1) :: list_tail_replica(2, 0)
  :: start_merge_from_both_spares(1)
  :: start_merge_by_log(1, 2)
  :: d_step { CAN_COPY_MERGED_BLOCK -> copy_merged_block(); prune_if_stuck() }
  :: d_step { CAN_ABANDON -> abandon_change() }
  :: d_step { CAN_SUPERSEDE -> supersede_proposal() }
  :: continue_readmission()
  :: take_shortcut()
  od
}

init {
  atomic {
    read_parameters();
    d_step { initialize_segment() };
    run run_store(0); run run_store(1); run run_store(2);
    if
    :: SECOND_SPARE_FROM != 0 -> run run_store(SECOND_SPARE)
    :: else
    fi;
    run run_owner(1); run run_owner(2);
    run run_leader()
  };
  do
  :: d_step { !is_pruned -> check_properties() }
  od
}
