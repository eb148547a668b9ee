"""Runs a function on another thread for the duration of a block."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def run_in_background(function: Callable[[threading.Event], None]) -> Iterator[None]:
    """Sets the event of `function` after the block, waits for it, and raises its exception."""
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        task = executor.submit(function, stop)
        try:
            yield
        finally:
            stop.set()
        task.result()
