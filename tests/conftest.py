import ctypes
import errno
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "bench"))
from harness.host_memory import LIBC, remove_host_memory  # noqa: E402

CLONE_NEWIPC = 0x08000000


@pytest.fixture(autouse=True, scope="module")
def isolate_host_memory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Moves this worker to a new IPC namespace for each module, if it has CAP_SYS_ADMIN.

    Other workers and earlier runs then use none of its kernel.shmmni segments, and their daemons of
    release 0.6.0 remove none. The kernel frees the namespace even if the worker is killed.
    """
    if LIBC.unshare(CLONE_NEWIPC) != 0:
        assert ctypes.get_errno() == errno.EPERM, os.strerror(ctypes.get_errno())
    yield
    # Includes the clusters that the tests of the module have shared.
    remove_host_memory(tmp_path_factory.getbasetemp())


@pytest.fixture(autouse=True)
def release_host_memory(tmp_path: Path) -> Iterator[None]:
    """Removes the segments of a finished test's daemons, which never do that themselves."""
    yield
    remove_host_memory(tmp_path)


def pytest_terminal_summary(terminalreporter):
    """Prints the measurements that passed tests gave to record_property."""
    for report in terminalreporter.stats.get("passed", []):
        for name, value in report.user_properties:
            terminalreporter.write_line(f"{report.head_line}: {name}: {value}")


def pytest_sessionfinish(session: pytest.Session) -> None:
    """With PETAL_TEST_FORBID_SKIPS, as for a release, a skipped test fails the run."""
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if "PETAL_TEST_FORBID_SKIPS" in os.environ and reporter and reporter.stats.get("skipped"):
        reporter.write_line(f"\nPETAL_TEST_FORBID_SKIPS is set, but "
                            f"{len(reporter.stats['skipped'])} tests were skipped")
        session.exitstatus = pytest.ExitCode.TESTS_FAILED
