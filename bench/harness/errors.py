"""The error type of the harness, and its report."""

import contextlib
import signal
import sys
from typing import Iterator


class BenchmarkError(Exception):
    """A step of a benchmark failed. The message names the cause."""


@contextlib.contextmanager
def exit_on_error(program: str) -> Iterator[None]:
    """Turns a failure, SIGINT or SIGTERM into a one-line message, after the block's cleanup."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    except (BenchmarkError, OSError) as error:
        sys.exit(f"{program}: {error}")
    except KeyboardInterrupt:
        sys.exit(f"{program}: interrupted")
