"""`petal metadata recover` on the devices of released versions, and during an upgrade."""

import pytest

from local_cluster import MIB, get_release_binary, run_checked, run_petal, wait_until
from nbd_io import PATTERN_LENGTH, connect_nbd, has_pattern, write_pattern

STORAGE_NODES = [f"storage-{index}" for index in range(4)]


class OldCluster:
    """A cluster with one metadata server, which a released version creates and writes a disk on."""

    def __init__(self, cluster, version):
        self.cluster = cluster
        self.binary = get_release_binary(version)
        self.manage("up", "--base-port", cluster.base_port, "--servers", len(STORAGE_NODES),
                    "--metadata-servers", 1, "--device-size", "256M")
        self.run_command("disk", "create", "disk", "--size", PATTERN_LENGTH)
        self.uri = self.run_command("disk", "attach", "disk", "--gateway", "gateway-0")
        write_pattern(self.uri, seed=1)
        self.recover_arguments = ("metadata", "recover", "--node-config",
                                  cluster.directory / "metadata-0/node.toml")

    def manage(self, command, *arguments):
        run_checked(self.binary, "cluster", command, "--dir", self.cluster.directory, *arguments)

    def run_command(self, *arguments):
        return run_checked(self.binary, "--config", self.cluster.config_path, "--timeout", 120,
                           *arguments).strip()

    def destroy_metadata(self):
        self.cluster.stop_node("metadata-0")
        self.cluster.erase_data("metadata-0")

    def upgrade_nodes(self, *nodes):
        for node in nodes:
            self.cluster.stop_node(node)
            self.cluster.manage("start-node", node)

    def upgrade_gateway(self):
        """Devices of 0.3.0 record no attachment, so after a recovery from them alone, the feature
        level can rise before an old gateway has reconnected."""
        self.upgrade_nodes("gateway-0")


def test_devices_of_0_3_0_need_their_count(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[:2])
    old.upgrade_gateway()
    for node in STORAGE_NODES[2:]:
        new_cluster.stop_node(node)

    def wait_for_refusal(text, *options):
        wait_until(lambda: text in new_cluster.get_error(*old.recover_arguments, "--timeout", 1,
                                                         *options), f"the error contains {text}")

    wait_for_refusal("--device-count")
    wait_for_refusal("only 2 of 4 devices", "--device-count", 4)
    for node in STORAGE_NODES[2:]:
        new_cluster.manage("start-node", node)
    new_cluster.run(*old.recover_arguments, "--device-count", 4)
    new_cluster.manage("up")
    assert has_pattern(new_cluster.attach_disk("recovered-1"), seed=1)


def test_slot_count_of_0_3_0_is_not_guessed_while_a_device_is_missing(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    new_cluster.wait_until_healthy()
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[:3])
    old.upgrade_gateway()
    new_cluster.stop_node(STORAGE_NODES[3])
    arguments = (*old.recover_arguments, "--accept-data-loss", "--device-count", 4)
    wait_until(lambda: "--slots 1 COUNT" in new_cluster.get_error(*arguments, "--timeout", 1),
               "the error asks for the slot count")
    run_petal("--config", new_cluster.config_path, *arguments, "--slots", 1, 32)
    new_cluster.manage("start-node", "metadata-0")
    wait_until(lambda: new_cluster.run_json("status")["gateways"], "the gateway has registered")
    new_cluster.run("disk", "recover", "recovered-1", "--accept-data-loss")
    assert has_pattern(new_cluster.attach_disk("recovered-1"), seed=1)


def test_devices_of_0_3_0_without_a_common_term_need_accepted_data_loss(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    new_cluster.wait_until_healthy()
    for node in (STORAGE_NODES[0], "metadata-0"):
        new_cluster.stop_node(node)
    old.manage("start-node", "metadata-0")
    # The new generation makes the running devices record the new term.
    old.run_command("disk", "detach", "disk", "--gateway", "gateway-0")
    write_pattern(old.run_command("disk", "attach", "disk", "--gateway", "gateway-0"), seed=2)
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[1:])
    new_cluster.manage("start-node", STORAGE_NODES[0])
    old.upgrade_gateway()
    arguments = (*old.recover_arguments, "--device-count", 4)
    assert "nothing proves that they have one history" in new_cluster.get_error(*arguments)
    assert "of storage-0, without proof" in new_cluster.run(*arguments, "--accept-data-loss")
    new_cluster.manage("up")
    assert has_pattern(new_cluster.attach_disk("recovered-1"), seed=2)


def test_devices_that_were_upgraded_after_the_loss_are_not_missing(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    old.upgrade_nodes("metadata-0", STORAGE_NODES[0])
    new_cluster.wait_until_healthy()
    write_pattern(old.uri, seed=2)
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[1:])
    new_cluster.run(*old.recover_arguments)
    new_cluster.manage("up")
    assert has_pattern(old.uri, seed=2)


def test_disk_that_a_leader_of_0_3_0_resized_keeps_its_data(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    # The gateway keeps the cluster at feature level 0.
    old.upgrade_nodes("metadata-0", *STORAGE_NODES)
    new_cluster.wait_until_healthy()
    new_cluster.stop_node("metadata-0")
    old.manage("start-node", "metadata-0")
    old.run_command("disk", "resize", "disk", "--size", 32 * MIB)

    def is_resized():
        with connect_nbd(old.uri) as handle:
            return handle.get_size() == 32 * MIB

    wait_until(is_resized, "the gateway has the new size")
    write_pattern(old.uri, seed=2, offset=16 * MIB)
    old.run_command("snapshot", "create", "disk@daily")
    write_pattern(old.uri, seed=3)
    new_cluster.wait_until_healthy()
    old.destroy_metadata()
    new_cluster.run(*old.recover_arguments, "--device-count", 4)
    new_cluster.manage("up")
    assert has_pattern(old.uri, seed=2, offset=16 * MIB)
    assert has_pattern(new_cluster.attach_disk("disk@recovered-1"), seed=2, offset=16 * MIB)


def test_upgrade_with_the_metadata_servers_last_stores_the_disk_records(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    # The gateway keeps the cluster at feature level 0, which has no backups.
    old.upgrade_nodes(*STORAGE_NODES)
    new_cluster.wait_until_healthy()
    old.upgrade_nodes("metadata-0")
    new_cluster.wait_until_healthy()
    old.destroy_metadata()
    new_cluster.run(*old.recover_arguments)
    new_cluster.manage("up")
    assert [disk["name"] for disk in new_cluster.run_json("disk", "list")] == ["disk"]


@pytest.mark.parametrize("upgraded_count", [2, 4])
def test_cluster_of_0_4_0_is_recovered_during_an_upgrade(new_cluster, upgraded_count):
    old = OldCluster(new_cluster, "0.4.0")
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[:upgraded_count])
    new_cluster.run(*old.recover_arguments)
    new_cluster.manage("up")
    assert has_pattern(old.uri, seed=1)
