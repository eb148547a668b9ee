"""Logs where the cluster says that each segment's replicas are, and which servers are expelled."""

import contextlib
import json
import threading
import time
from collections.abc import Hashable
from typing import Any

from record import Event
from recorder import ClusterError, Recorder

SAMPLE_INTERVAL_SECONDS = 0.5
COMMAND_TIMEOUT_SECONDS = 2


class MapSampler:
    """An event lasts from the first answer that shows its state to the last query that does."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        # By command, then by the state that the event describes.
        self.open_events: dict[str, dict[Hashable, Event]] = {}

    def run_query(self, *arguments: str) -> Any:
        return json.loads(
            self.recorder.run_petal(*arguments, "--json", timeout=COMMAND_TIMEOUT_SECONDS))

    def update_events(self, command: str, query_time: float, events: dict[Hashable, Event]) -> None:
        for state, event in self.open_events.get(command, {}).items():
            if state in events:
                event.end = query_time
                events[state] = event
            else:
                self.recorder.log_event(event)
        self.open_events[command] = events

    def sample_disk(self, name: str) -> None:
        query_time = time.monotonic()
        disk = self.run_query("disk", "show", name)
        now = time.monotonic()
        segments = [[[replica["server"], replica["state"]] for replica in segment["replicas"]]
                    for segment in disk["segments"]]
        state = json.dumps([disk["generation"], disk["segments"]])
        self.update_events(f"disk show {name}", query_time, {
            state: Event("map", now, now, name, segments=segments, generation=disk["generation"])})

    def sample_servers(self) -> None:
        query_time = time.monotonic()
        servers = self.run_query("server", "list")
        now = time.monotonic()
        self.update_events("server list", query_time, {
            server["name"]: Event("expulsion", now, now, nodes=[server["name"]])
            for server in servers if server["state"] == "expelled"})

    def sample_until_stopped(self, stop: threading.Event) -> None:
        while not stop.is_set():
            # The queries fail while there is no leader, and no map changes then.
            with contextlib.suppress(ClusterError):
                for disk in self.recorder.disks + self.recorder.temporary_disks:
                    self.sample_disk(disk)
                self.sample_servers()
            stop.wait(SAMPLE_INTERVAL_SECONDS)
        for command in self.open_events:
            self.update_events(command, 0, {})
