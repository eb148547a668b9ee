def pytest_terminal_summary(terminalreporter):
    """Prints the measurements that passed tests gave to record_property."""
    for report in terminalreporter.stats.get("passed", []):
        for name, value in report.user_properties:
            terminalreporter.write_line(f"{report.head_line}: {name}: {value}")
