"""One recording NBD client, as a process: `nbd_client.py SETTINGS_AS_JSON`.

It reads one-byte commands from standard input:
  PROGRESS_COMMAND   Prints a byte once PROGRESS_REQUEST_COUNT more requests, and all earlier ones,
                     have ended.
  RECONNECT_COMMAND  Closes every connection with requests in flight, and reconnects.
  end of file        Waits `drain_seconds` for the requests in flight, and exits.

With `is_single_connection`, it repeats its unanswered requests after a disconnection, as QEMU does.
Each attempt is a request of its own in the record, and a repeated write has new data.
"""

import dataclasses
import errno
import json
import os
import select
import socket
import sys
import time
from collections import deque
from pathlib import Path
from typing import Any, NamedTuple, TextIO

import nbd

from cell_data import (CELLS_PER_BLOCK, ZERO, decode_cells, decode_extents, encode_cells,
                       get_cell_offset)
from record import CLOSED_BY_CLIENT, DISCONNECTED, UNANSWERED, Request, RequestKind
from workload import PROFILES, list_hot_blocks

PROGRESS_COMMAND = b"p"
RECONNECT_COMMAND = b"r"
PROGRESS_REQUEST_COUNT = 200
CONNECTION_COUNT = 3
RECONNECT_SECONDS = 0.05
STALLED_READ_SECONDS = 0.05
STANDARD_INPUT = 0


@dataclasses.dataclass
class ClientSettings:
    client_id: int
    uri: str
    output_path: str
    cell_count: int
    profile_name: str
    seed: int
    requests_per_second: float
    drain_seconds: float
    is_single_connection: bool


class Operation(NamedTuple):
    """A request, with its repetitions."""

    number: int
    kind: RequestKind
    cells: range
    # Set for a repetition.
    first_start: float | None = None


class Connection:
    def __init__(self) -> None:
        self.handle: Any = None
        self.retry_time = 0.0
        # Since when the connection has been unusable; None while it is usable.
        self.connect_start: float | None = time.monotonic()
        self.handshake_end: float | None = None
        self.closed_by_client = False


class RecordingClient:
    def __init__(self, settings: ClientSettings, output: TextIO) -> None:
        self.settings = settings
        self.output = output
        self.profile = PROFILES[settings.profile_name]
        self.workload = self.profile.generate_workload(settings.seed, settings.cell_count)
        self.connections = [
            Connection() for _ in range(1 if settings.is_single_connection else CONNECTION_COUNT)]
        # By sequence number, in ascending order.
        self.in_flight: dict[int, Request] = {}
        self.sent_count = 0
        self.operation_count = 0
        self.unfinished_operation_numbers: set[int] = set()
        self.repetitions: deque[Operation] = deque()
        self.burst_time = 0.0
        self.progress_targets: list[int] = []
        self.drain_deadline: float | None = None

    def run_until_drained(self) -> None:
        while self.drain_deadline is None or (
                self.in_flight and time.monotonic() < self.drain_deadline):
            if self.drain_deadline is None:
                for connection in self.connections:
                    self.maintain_connection(connection)
                self.send_requests()
                self.send_read_if_stalled()
            self.report_progress()
            self.poll_descriptors()
        for request in self.in_flight.values():
            self.record_request(request._replace(end=time.monotonic(), error=UNANSWERED))
        for connection in self.connections:
            self.record_connect(connection, CLOSED_BY_CLIENT)

    def record_request(self, request: Request) -> None:
        self.output.write(json.dumps(request, separators=(",", ":")) + "\n")

    def record_connect(self, connection: Connection, error: str = "") -> None:
        if connection.connect_start is not None:
            self.record_request(Request(self.settings.client_id, "connect", 0, 0,
                                        connection.connect_start, time.monotonic(), error))
            connection.connect_start = None
            connection.handshake_end = time.monotonic()

    def maintain_connection(self, connection: Connection) -> None:
        now = time.monotonic()
        handle = connection.handle
        if handle is not None and not handle.aio_is_dead() and not handle.aio_is_closed():
            if handle.aio_is_ready():
                self.record_connect(connection)
            return
        connection.handle = None
        if connection.connect_start is None:
            connection.connect_start = now
        if now >= connection.retry_time:
            connection.retry_time = now + RECONNECT_SECONDS
            connection.closed_by_client = False
            connection.handle = nbd.NBD()
            connection.handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
            try:
                connection.handle.aio_connect_uri(self.settings.uri)
            except nbd.Error:
                connection.handle = None

    def list_usable_connections(self) -> list[Connection]:
        return [entry for entry in self.connections if entry.connect_start is None
                and not entry.handle.aio_is_dead() and not entry.handle.aio_is_closed()]

    def send_read_if_stalled(self) -> None:
        """A deposed gateway's writes fill the queue, but only later reads can prove it stale."""
        usable = self.list_usable_connections()
        if (not usable or self.settings.profile_name == "scan"
                or not self.profile.queue_depth <= len(self.in_flight) < self.profile.stall_depth):
            return
        if time.monotonic() - next(reversed(self.in_flight.values())).start > STALLED_READ_SECONDS:
            blocks = list_hot_blocks(self.settings.cell_count // CELLS_PER_BLOCK)
            first = blocks[self.sent_count % len(blocks)] * CELLS_PER_BLOCK
            self.send_request(usable[self.sent_count % len(usable)],
                              self.create_operation("read", range(first, first + CELLS_PER_BLOCK)))

    def send_requests(self) -> None:
        usable = self.list_usable_connections()
        while (usable and len(self.in_flight) < self.profile.queue_depth
               and time.monotonic() >= self.burst_time):
            connection = usable[self.sent_count % len(usable)]
            if connection.handle.aio_is_dead() or connection.handle.aio_is_closed():
                return
            if self.repetitions:
                self.send_request(connection, self.repetitions.popleft())
                continue
            kind_and_cells = next(self.workload, None)
            if kind_and_cells is None:
                self.start_draining()
                return
            self.send_request(connection, self.create_operation(*kind_and_cells))
            if self.operation_count % self.profile.burst_length == 0:
                self.burst_time = (time.monotonic()
                                   + self.profile.burst_length / self.settings.requests_per_second)

    def create_operation(self, kind: RequestKind, cells: range) -> Operation:
        self.operation_count += 1
        self.unfinished_operation_numbers.add(self.operation_count)
        return Operation(self.operation_count, kind, cells)

    def finish_attempt(self, operation: Operation, request: Request) -> None:
        self.record_request(request)
        if (request.error == DISCONNECTED and self.settings.is_single_connection
                and self.settings.profile_name != "scan"):
            repetition = operation._replace(first_start=operation.first_start or request.start)
            self.repetitions = deque(sorted([*self.repetitions, repetition]))
        else:
            self.unfinished_operation_numbers.remove(operation.number)

    def send_request(self, connection: Connection, operation: Operation) -> None:
        kind, cells = operation.kind, operation.cells
        self.sent_count += 1
        sequence = self.sent_count
        offset = get_cell_offset(cells.start)
        size = get_cell_offset(cells.stop) - offset
        value = self.settings.client_id * 10**9 + sequence if kind == "write" else ZERO
        data = bytearray(encode_cells(value, cells) if kind == "write" else size)
        buffer = nbd.Buffer.from_buffer(data)
        extents: list[int] = []

        def collect_extents(_context: str, _offset: int, entries: list[int], _error: Any) -> None:
            extents.extend(entries)

        def complete_request(error_number: int) -> int:
            end = time.monotonic()
            if (request := self.in_flight.pop(sequence, None)) is not None:
                error = errno.errorcode[error_number] if error_number else ""
                if error == DISCONNECTED and connection.closed_by_client:
                    error = CLOSED_BY_CLIENT
                values = decode_cells(bytes(data), cells) if kind == "read" and not error else []
                if kind == "status" and not error:
                    values = decode_extents(extents, cells)
                self.finish_attempt(
                    operation, request._replace(end=end, error=error, read_values=tuple(values)))
            return 1  # Retires the command in libnbd.

        def handle_completion(error: Any) -> int:
            return complete_request(error.value)

        self.in_flight[sequence] = Request(self.settings.client_id, kind, cells.start, len(cells),
                                           time.monotonic(), 0, written_value=value,
                                           handshake_end=connection.handshake_end,
                                           first_start=operation.first_start)
        handle = connection.handle
        try:
            if kind == "read":
                handle.aio_pread(buffer, offset, handle_completion)
            elif kind == "write":
                handle.aio_pwrite(buffer, offset, handle_completion)
            elif kind == "zero":
                flags = nbd.CMD_FLAG_NO_HOLE if sequence % 2 else 0
                handle.aio_zero(size, offset, handle_completion, flags)
            elif kind == "trim":
                handle.aio_trim(size, offset, handle_completion)
            elif kind == "status":
                handle.aio_block_status(size, offset, collect_extents, handle_completion)
            else:
                handle.aio_flush(handle_completion)
        except nbd.Error as error:
            complete_request(errno.ENOTCONN if handle.aio_is_dead() else error.errnum)

    def report_progress(self) -> None:
        ended_count = min(self.unfinished_operation_numbers, default=self.operation_count + 1) - 1
        while self.progress_targets and self.progress_targets[0] <= ended_count:
            self.progress_targets.pop(0)
            os.write(sys.stdout.fileno(), PROGRESS_COMMAND)

    def poll_descriptors(self) -> None:
        handles = {}
        for connection in self.connections:
            handle = connection.handle
            if handle is not None and not handle.aio_is_dead() and not handle.aio_is_closed():
                handles[handle.aio_get_fd()] = handle
        readers = [descriptor for descriptor, handle in handles.items()
                   if handle.aio_get_direction() & nbd.AIO_DIRECTION_READ]
        writers = [descriptor for descriptor, handle in handles.items()
                   if handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE]
        if self.drain_deadline is None:
            readers.append(STANDARD_INPUT)
        until_burst = self.burst_time - time.monotonic()
        timeout = min(until_burst, RECONNECT_SECONDS) if until_burst > 0 else 0.005
        readable, writable, _ = select.select(readers, writers, [], timeout)
        for descriptor, handle in handles.items():
            try:
                if descriptor in readable:
                    handle.aio_notify_read()
                elif descriptor in writable:
                    handle.aio_notify_write()
            except nbd.Error:
                pass  # libnbd has failed the requests in flight, and the handle is dead.
        if STANDARD_INPUT in readable:
            self.handle_command(os.read(STANDARD_INPUT, 1))

    def handle_command(self, command: bytes) -> None:
        if command == PROGRESS_COMMAND:
            self.progress_targets.append(self.operation_count + PROGRESS_REQUEST_COUNT)
        elif command == RECONNECT_COMMAND:
            self.burst_time = 0
            self.send_requests()
            self.close_connections()
        else:
            self.start_draining()

    def close_connections(self) -> None:
        for connection in self.list_usable_connections():
            connection.closed_by_client = True
            with socket.socket(fileno=os.dup(connection.handle.aio_get_fd())) as duplicate:
                duplicate.shutdown(socket.SHUT_RDWR)

    def start_draining(self) -> None:
        self.drain_deadline = time.monotonic() + self.settings.drain_seconds


def main() -> None:
    settings = ClientSettings(**json.loads(sys.argv[1]))
    with Path(settings.output_path).open("w") as output:
        RecordingClient(settings, output).run_until_drained()


if __name__ == "__main__":
    main()
