import os

import pytest


@pytest.fixture(autouse=True)
def release_host_memory(tmp_path):
    """Renames a finished test's node configurations, so that its host memory is removed first.

    A machine keeps the memory of 512 stopped daemons, which would otherwise include those of
    finished tests instead of the stopped witnesses of running ones.
    """
    yield
    for depth in range(1, 5):
        for path in list(tmp_path.glob("*/" * depth + "node.toml")):
            path.rename(path.with_name("finished-node.toml"))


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
