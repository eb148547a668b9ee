"""Replaces gateway processes by successors that take over their connections."""

from joint_copy_faults import JointCopyInjector
from local_faults import list_fault_names


class HandoverInjector(JointCopyInjector):
    def inject_hand_over(self) -> None:
        for _ in range(self.random.randrange(1, 4)):
            gateway = self.random.choice(self.nodes.gateways)
            # A slowdown excuses neither a wait nor a disconnection.
            with self.recorder.log_interval("slowdown", name="hand_over", nodes=[gateway]):
                self.nodes.cluster.hand_over_gateway(gateway)

    def inject_hand_over_during_outage(self) -> None:
        with self.kill_or_pause_node(self.choose_server()):
            self.sleep_randomly(0.2)
            self.inject_hand_over()
            self.wait_for_progress()
        self.inject_hand_over()


HANDOVER_FAULT_NAMES = list_fault_names(HandoverInjector)
