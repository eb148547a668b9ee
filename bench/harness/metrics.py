"""Samples the Prometheus metrics of a local cluster while an experiment runs."""

import contextlib
import json
import re
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from harness.cluster import LocalCluster

# The sum over a node's devices, by metric name without "petal_" and, after a colon, the value of
# its `operation` or `kind` label.
Values = dict[str, float]

_SAMPLE_PATTERN = re.compile(
    r"^petal_(\w+_(?:total|sum|count)|storage_used_bytes)(?:\{(.*)\})? (\S+)$", re.M)
_LABEL_PATTERN = re.compile(r'(?:operation|kind)="(\w+)"')
_SCRAPE_TIMEOUT_SECONDS = 0.4


def scrape_node(address: str) -> Values:
    """Returns no values for a node that is down or paused."""
    values: Values = defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        with opener.open(f"http://{address}/metrics", timeout=_SCRAPE_TIMEOUT_SECONDS) as response:
            for name, labels, value in _SAMPLE_PATTERN.findall(response.read().decode()):
                values[name] += float(value)
                if label := _LABEL_PATTERN.search(labels):
                    values[f"{name}:{label[1]}"] += float(value)
    return values


def list_addresses(cluster: LocalCluster, role: str) -> dict[str, str]:
    groups = json.loads((cluster.directory / "metrics-targets.json").read_text())
    return {group["labels"]["node"]: group["targets"][0]
            for group in groups if group["labels"]["role"] == role}


def get_epoch_change_count(cluster: LocalCluster) -> float:
    """Returns the epoch changes of segments since the cluster was created."""
    return max(scrape_node(address)["metadata_epoch_changes_total"]
               for address in list_addresses(cluster, "metadata").values())


class ServerSamples:
    """Each storage server's counters over time."""

    def __init__(self) -> None:
        self.by_node: dict[str, list[tuple[float, Values]]] = defaultdict(list)

    def add_sample(self, node: str, address: str) -> None:
        if values := scrape_node(address):
            self.by_node[node].append((time.time(), values))

    def get_rates(self, name: str, start_unix_s: float, end_unix_s: float) -> dict[str, float]:
        """Returns the increase per second on each node with two samples in the range."""
        rates = {}
        for node, samples in self.by_node.items():
            within = [sample for sample in samples if start_unix_s <= sample[0] <= end_unix_s]
            if len(within) >= 2:
                (first_time, first), (last_time, last) = within[0], within[-1]
                rates[node] = (last[name] - first[name]) / (last_time - first_time)
        return rates

    def get_series(self, node: str, name: str) -> list[tuple[float, float]]:
        """Returns (Unix time, increase per second) between consecutive samples."""
        samples = self.by_node[node]
        return [((start + end) / 2, max(0, after[name] - before[name]) / (end - start))
                for (start, before), (end, after) in zip(samples, samples[1:])]


@contextlib.contextmanager
def sample_servers(cluster: LocalCluster, interval_seconds: float) -> Iterator[ServerSamples]:
    samples = ServerSamples()
    is_done = threading.Event()

    def run_sampler() -> None:
        with ThreadPoolExecutor(8) as pool:
            while True:
                start = time.monotonic()
                addresses = list_addresses(cluster, "storage")
                list(pool.map(samples.add_sample, addresses, addresses.values()))
                if is_done.wait(start + interval_seconds - time.monotonic()):
                    return

    thread = threading.Thread(target=run_sampler)
    thread.start()
    try:
        yield samples
    finally:
        is_done.set()
        thread.join()
