"""The error type of the harness."""


class BenchmarkError(Exception):
    """A step of a benchmark failed. The message names the cause."""
