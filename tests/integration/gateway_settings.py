"""Changes the node configuration of a local cluster's gateways."""

import re

from local_cluster import LocalCluster


def configure_gateway(cluster: LocalCluster, node: str = "gateway-0", **settings: object) -> None:
    """Changes the node configuration, without a restart. The values are TOML."""
    path = cluster.directory / node / "node.toml"
    for key, value in settings.items():
        path.write_text(f"{key} = {value}\n" + re.sub(f"(?m)^{key} =.*", "", path.read_text()))


def enable_multi_conn(cluster: LocalCluster) -> None:
    """Restarts the gateways, for a test whose connections request the same bytes."""
    for node in cluster.list_nodes("gateway"):
        configure_gateway(cluster, node, nbd_multi_conn="true")
        cluster.manage("start-node", node)
