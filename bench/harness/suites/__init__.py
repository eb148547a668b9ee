"""The groups of measurements that bench/workloads runs. Each yields (name, figures) pairs."""
