"""Problems in the status, events and metrics of real processes, and the limits on their logs."""

import re
import socket
import urllib.parse

from local_cluster import REPOSITORY, wait_until
from metrics import scrape_node, sum_metric
from test_devices import set_devices
from test_scrub import DAMAGED_OFFSETS, create_cluster_with_data, flip_bits
from test_three_copies import check_unless_bypassed


def wait_for_problem(cluster, kind):
    """Returns the only problem of `kind`, once the events and metrics have it too."""
    wait_until(lambda: f"{kind}: " in cluster.run("events"), f"{kind} is an event")
    assert sum_metric(cluster, "metadata", "petal_cluster_problems", kind=kind) == 1
    [problem] = [problem for problem in cluster.run_json("status")["problem_details"]
                 if problem["kind"] == kind]
    assert f"{problem['description']}. {problem['remedy']}" in cluster.run("status")
    return problem


def test_problems_are_named_although_every_replica_is_current(new_cluster):
    cluster = new_cluster
    create_cluster_with_data(cluster)

    def list_causes():
        has_no_problem = re.match(r"Health +ok\n", cluster.run("status"))
        return [] if has_no_problem else [set(cluster.list_nodes("storage"))]
    check_unless_bypassed(cluster, 0, list_causes, "there is no problem")
    damaged_path = cluster.directory / "storage-1/data/device-damaged"
    damaged_path.write_bytes((cluster.directory / "storage-1/data/device-0").read_bytes()[:8192])
    with damaged_path.open("r+b") as file:
        file.truncate(128 << 20)
    set_devices(cluster, "storage-1", ["data/device-0", "data/device-damaged"])
    cluster.manage("start-node", "storage-1")
    cluster.wait_until_healthy()
    flip_bits(cluster, "storage-0")
    cluster.scrub_disk("vm")
    cluster.stop_node("gateway-0")

    problem = wait_for_problem(cluster, "device_unusable")
    assert (problem["node"], problem["device"]) == ("storage-1", "data/device-damaged")
    problem = wait_for_problem(cluster, "checksum_errors")
    assert (problem["node"], problem["device"]) == ("storage-0", "data/device-0")
    assert f"{len(DAMAGED_OFFSETS)} checksum errors" in problem["description"]
    problem = wait_for_problem(cluster, "gateway_down")
    assert (problem["node"], problem["disk"]) == ("gateway-0", "vm")
    assert re.match(r"Health +critical: 3 problems", cluster.run("status"))
    assert "gateway_down" in cluster.run("disk", "list")

    cluster.run(*re.search(r"`petal (.*)`", problem["remedy"])[1].split())
    assert cluster.run_json("status")["severity"] == "warning"


def test_documentation_lists_every_kind(cluster):
    metrics = "".join(scrape_node(cluster, node) for node in cluster.list_nodes("metadata"))
    kinds = re.findall(r'petal_cluster_problems\{kind="(\w+)",severity="(\w+)"', metrics)
    page = (REPOSITORY / "docs/problems.md").read_text()
    assert kinds
    assert set(re.findall(r"\| `(\w+)` \| (critical|warning|notice) \|", page)) == set(kinds)


def test_malformed_clients_do_not_flood_the_log(cluster):
    uri = cluster.create_attached_disk("vm", "1G")
    for _ in range(2000):
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(urllib.parse.unquote(uri.split("socket=")[1]))
            client.sendall(b"\xff" * 64)
            while client.recv(4096):
                pass
    cluster.run("disk", "detach", "vm", "--gateway", "gateway-0")
    cluster.manage("down")
    log = cluster.read_log("gateway-0")
    suppressed_counts = [int(count) for count in re.findall(r"(\d+) similar messages", log)]
    assert log.count("warning: closing an NBD connection") + sum(suppressed_counts) == 2000
    assert len(log.splitlines()) < 60
    assert "detached vm" in log
