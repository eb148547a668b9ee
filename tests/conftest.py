import os

import pytest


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
