"""Upgrades 0.5.0 and 0.6.0 node by node under verified load, and each release while stopped."""

import itertools
import os
import signal

import pytest

from local_cluster import (MAX_FEATURE_LEVEL, PETAL_BINARY, RELEASED_VERSIONS, get_release_binary,
                           run_checked, wait_until)
from nbd_io import has_pattern, write_pattern
from verified_load import DISK_SIZE, VerifiedLoad

METADATA = [f"metadata-{index}" for index in range(3)]
STORAGE = [f"storage-{index}" for index in range(4)]
GATEWAYS = [f"gateway-{index}" for index in range(2)]
ORDERS = {
    "metadata-first": METADATA + STORAGE + GATEWAYS,
    "gateways-first": GATEWAYS + STORAGE + METADATA,
    "storage-first": STORAGE + GATEWAYS + METADATA,
    "storage-last": GATEWAYS + METADATA + STORAGE,
    "interleaved": [node for nodes in itertools.zip_longest(STORAGE, METADATA, GATEWAYS)
                    for node in nodes if node],
}


class MixedCluster:
    """A cluster that the old release creates, and whose nodes each run one of the two releases."""

    def __init__(self, cluster, old_binary):
        self.cluster = cluster
        self.old_binary = old_binary
        self.binaries = dict.fromkeys(METADATA + STORAGE + GATEWAYS, old_binary)
        run_checked(old_binary, "cluster", "up", "--dir", cluster.directory, "--base-port",
                    cluster.base_port, "--servers", len(STORAGE), "--gateways", len(GATEWAYS),
                    "--device-size", "512M")

    def run_old_command(self, *arguments):
        return run_checked(self.old_binary, "--config", self.cluster.config_path, "--timeout", 120,
                           *arguments).strip()

    def create_attached_disk(self, name, gateway):
        self.run_old_command("disk", "create", name, "--size", DISK_SIZE)
        return self.run_old_command("disk", "attach", name, "--gateway", gateway)

    def start_node(self, node):
        run_checked(self.binaries[node], "cluster", "start-node", "--dir", self.cluster.directory,
                    node)

    def upgrade_node(self, node):
        self.cluster.stop_node(node, signal.SIGTERM)
        self.binaries[node] = PETAL_BINARY
        self.start_node(node)
        assert os.path.samefile(f"/proc/{self.cluster.get_pid(node)}/exe", PETAL_BINARY)

    def kill_and_restart_node(self, node, load):
        self.cluster.stop_node(node)
        if node not in GATEWAYS:
            load.wait_for_progress()
        self.start_node(node)

    def wait_until_serving(self, load):
        load.wait_for_progress()
        self.cluster.wait_until_healthy()

    def get_feature_level(self):
        return self.cluster.run_json("status")["feature_level"]


@pytest.mark.parametrize("order", ORDERS.values(), ids=ORDERS)
@pytest.mark.parametrize("version", ["0.5.0", "0.6.0"])
def test_rolling_upgrade_under_load(new_cluster, version, order):
    mixed = MixedCluster(new_cluster, get_release_binary(version))
    old_level = mixed.get_feature_level()
    idle_uri = mixed.create_attached_disk("idle", "gateway-0")
    write_pattern(idle_uri, seed=1)
    mixed.run_old_command("snapshot", "create", "idle@old")
    write_pattern(idle_uri, seed=2)
    uris = [mixed.create_attached_disk(f"disk-of-{gateway}", gateway) for gateway in GATEWAYS]

    with VerifiedLoad(uris) as load:
        load.allow_reconnection()
        load.wait_for_progress()
        victims = itertools.cycle(reversed(STORAGE))
        for index, node in enumerate(order[:-1]):
            mixed.upgrade_node(node)
            mixed.wait_until_serving(load)
            is_halfway = index == len(order) // 2
            for victim in [next(victims)] + (METADATA + GATEWAYS if is_halfway else []):
                mixed.kill_and_restart_node(victim, load)
                mixed.wait_until_serving(load)
            if is_halfway:
                new_cluster.run("snapshot", "create", "idle@mixed")
                write_pattern(idle_uri, seed=3)
                mixed_uri = new_cluster.create_attached_disk("mixed", DISK_SIZE)
                write_pattern(mixed_uri, seed=4)
            print(f"longest stall after upgrading {node}: {load.take_longest_stall():.3f} s")
            assert mixed.get_feature_level() == old_level, f"after upgrading {node}"

        # The absence of the last old node must not raise the level either.
        mixed.kill_and_restart_node(order[-1], load)
        mixed.wait_until_serving(load)
        assert mixed.get_feature_level() == old_level
        mixed.upgrade_node(order[-1])
        wait_until(lambda: mixed.get_feature_level() > old_level, "the feature level rises")
        mixed.wait_until_serving(load)
        mixed.kill_and_restart_node(next(victims), load)
        mixed.wait_until_serving(load)

    new_cluster.manage("down")
    new_cluster.manage("up")
    assert mixed.get_feature_level() > old_level
    assert has_pattern(new_cluster.attach_disk("idle@old"), seed=1)
    assert has_pattern(new_cluster.attach_disk("idle@mixed"), seed=2)
    assert has_pattern(idle_uri, seed=3) and has_pattern(mixed_uri, seed=4)
    for disk in new_cluster.run_json("disk", "list"):
        new_cluster.scrub_disk(disk["name"])


@pytest.mark.parametrize("version", RELEASED_VERSIONS)
def test_stored_data_of_a_degraded_cluster_opens(new_cluster, version):
    mixed = MixedCluster(new_cluster, get_release_binary(version))
    uri = mixed.create_attached_disk("disk", "gateway-0")
    write_pattern(uri, seed=1)
    mixed.run_old_command("snapshot", "create", "disk@old")
    new_cluster.stop_node("storage-0")
    write_pattern(uri, seed=2)
    for node in GATEWAYS + METADATA + STORAGE[1:]:
        new_cluster.stop_node(node)
    new_cluster.manage("up")
    wait_until(lambda: mixed.get_feature_level() == MAX_FEATURE_LEVEL, "the feature level rises")
    new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
    new_cluster.scrub_disk("disk")
    new_cluster.stop_node("storage-1")
    assert has_pattern(new_cluster.attach_disk("disk@old"), seed=1)
    assert has_pattern(new_cluster.attach_disk("disk"), seed=2)


def test_peer_before_0_5_0_is_refused_with_the_upgrade_step(new_cluster):
    MixedCluster(new_cluster, get_release_binary("0.4.0"))
    assert "first upgrade every node to 0.5.0" in new_cluster.get_error("disk", "list")
