"""Faults after which only several running servers together hold a segment's acknowledged writes."""

import contextlib
import json
import time
from collections.abc import Iterator

from local_faults import list_fault_names
from three_copy_faults import ThreeCopyInjector

# Lets the map sampler record each write set, so that the checker knows the holders of its writes.
SAMPLING_SECONDS = 1.5


class JointCopyInjector(ThreeCopyInjector):
    def list_segments(self, server: str) -> list[dict[str, str]]:
        """Returns the replica states, by server name, of each segment that `server` belongs to."""
        segments = [{replica["server"]: replica["state"] for replica in segment["replicas"]}
                    for disk in self.recorder.disks for segment in json.loads(
                        self.recorder.run_petal("disk", "show", disk, "--json"))["segments"]]
        return [segment for segment in segments if server in segment]

    def wait_for_sampled_writes(self) -> None:
        self.wait_for_progress()
        time.sleep(SAMPLING_SECONDS)

    @contextlib.contextmanager
    def fail_neighbours_in_turn(self) -> Iterator[tuple[str, str]]:
        """Yields a stopped server and its survivor. That fails before the first server restarts."""
        absent, survivor = self.random.sample(self.choose_neighbours(), 2)
        with contextlib.ExitStack() as survivor_outage:
            with self.nodes.stop_nodes(self.name, [absent]):
                self.wait_for_sampled_writes()
                yield absent, survivor
                self.wait_for_sampled_writes()
                survivor_outage.enter_context(self.kill_or_pause_node(survivor))
            self.wait_for_progress()

    def inject_merge_successive_spares(self) -> None:
        with self.fail_neighbours_in_turn() as (absent, survivor):
            spares = [server for segment in self.list_segments(absent) if survivor in segment
                      for server in segment if server not in (absent, survivor)]
            # Segments that `absent` shares with this spare have no copy meanwhile.
            with self.kill_or_pause_node(self.random.choice(spares)):
                time.sleep(SAMPLING_SECONDS)

    def inject_merge_after_takeover(self) -> None:
        with self.fail_neighbours_in_turn():
            self.random.choice([self.inject_kill_gateway, self.inject_move_shared,
                                self.inject_move_forced, self.inject_fence_paused_gateway])()

    def inject_merge_from_move_target(self) -> None:
        with self.fail_neighbours_in_turn() as servers:
            drained = self.random.choice(servers)
            self.recorder.run_petal("server", "drain", drained, "--no-wait")
        self.recorder.run_petal("server", "drain", drained, "--cancel")


JOINT_COPY_FAULT_NAMES = list_fault_names(JointCopyInjector)
