"""Runs a cluster and its load on many machines. docs/fleet.md describes the steps."""
