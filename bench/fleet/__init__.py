"""Runs a cluster and its load on many machines. docs/scale.md describes the steps."""
