"""Runs `petal bench` in the background."""

import contextlib
import json
import signal
import subprocess
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
from typing import IO, Iterator, Sequence

from harness.errors import BenchmarkError
from harness.reports import Report

_START_PREFIX = "petal bench: measurement started at "


class Load:
    """A running `petal bench --json`."""

    def __init__(self, process: "subprocess.Popen[str]", report_file: IO[bytes]) -> None:
        assert process.stderr is not None
        self._process = process
        self._messages = process.stderr
        self._report_file = report_file
        self._later_messages: Future[str] | None = None

    def wait_for_measurement(self) -> float:
        """Waits until the measured period starts, and returns that Unix time."""
        lines = []
        for line in self._messages:
            if line.startswith(_START_PREFIX):
                # A full pipe would block the load at its next log line.
                self._later_messages = ThreadPoolExecutor(1).submit(self._messages.read)
                return float(line.removeprefix(_START_PREFIX))
            lines.append(line)
        raise BenchmarkError(f"petal bench failed to start:\n{''.join(lines)}")

    def stop_measurement(self) -> None:
        """Ends the load early. The disks are still read back."""
        self._process.send_signal(signal.SIGTERM)

    def wait_for_report(self) -> Report:
        """Waits for the process to exit. Any wrong read or error raises BenchmarkError."""
        messages = self._later_messages.result() if self._later_messages else self._messages.read()
        if (exit_code := self._process.wait()) != 0:
            raise BenchmarkError(f"petal bench exited with {exit_code}:\n{messages}")
        self._report_file.seek(0)
        report: Report = json.load(self._report_file)
        return report


@contextlib.contextmanager
def run_load(command_prefix: Sequence[str], arguments: Sequence[str]) -> Iterator[Load]:
    """Starts `petal bench`, and kills it if it is still running at the end of the block."""
    command = [*command_prefix, "bench", "--json", *arguments]
    with tempfile.TemporaryFile() as report_file, subprocess.Popen(
            command, stdout=report_file, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield Load(process, report_file)
        finally:
            process.kill()
