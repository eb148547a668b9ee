"""Reads the Prometheus endpoints of a local cluster."""

import json
import re
import urllib.request

from local_cluster import TIMEOUT_SECONDS, LocalCluster

SAMPLE = re.compile(r"^(\w+)(\{.*\})? (\S+)$", re.MULTILINE)


def fetch_url(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
        return str(response.read().decode())


def list_targets(cluster: LocalCluster) -> dict[str, str]:
    """Returns the metrics address of each node."""
    groups = json.loads((cluster.directory / "metrics-targets.json").read_text())
    return {group["labels"]["node"]: group["targets"][0] for group in groups}


def scrape_node(cluster: LocalCluster, node: str) -> str:
    return fetch_url(f"http://{list_targets(cluster)[node]}/metrics")


def sum_metric(cluster: LocalCluster, node_prefix: str, name: str, **labels: str) -> float:
    """Sums the samples with these labels over the nodes whose name starts with `node_prefix`."""
    values = [
        float(value)
        for node in list_targets(cluster) if node.startswith(node_prefix)
        for sample_name, label_text, value in SAMPLE.findall(scrape_node(cluster, node))
        if sample_name == name
        and all(f'{label}="{expected}"' in label_text for label, expected in labels.items())]
    assert values, f"no sample of {name} with {labels} on {node_prefix}"
    return sum(values)
