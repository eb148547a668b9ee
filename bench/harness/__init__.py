"""Shared code of the benchmarks: local clusters, `petal bench` processes and their reports."""
