"""`petal metadata recover` on the devices of released versions, also after a partial upgrade."""

import json

from expected_failure import check_promise, mark_known_bug
from local_cluster import MIB, PETAL_BINARY, get_release_binary, run_checked, run_petal, wait_until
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

    def upgrade_nodes(self, *nodes, binary=PETAL_BINARY):
        for node in nodes:
            self.cluster.stop_node(node)
            run_checked(binary, "cluster", "start-node", "--dir", self.cluster.directory, node)

    def upgrade_to_0_5_0(self, *nodes):
        """That is the last version which runs beside 0.3.0."""
        self.upgrade_nodes(*nodes, binary=get_release_binary("0.5.0"))
        self.wait_until_healthy()

    def wait_until_healthy(self):
        def is_healthy():
            status = json.loads(self.run_command("status", "--json"))
            return (status["health"] == "ok" and status["up_device_count"] == len(STORAGE_NODES)
                    and all(gateway["connected"] for gateway in status["gateways"]))
        wait_until(is_healthy, "the cluster is healthy")

    def recover(self, *options):
        """Loses the metadata, upgrades every other node, and starts the recovered cluster."""
        self.destroy_metadata()
        self.upgrade_nodes(*STORAGE_NODES, "gateway-0")
        self.cluster.run(*self.recover_arguments, *options)
        self.cluster.manage("up")

    def renew_attachment(self):
        """An attachment of 0.3.0 is not served."""
        self.cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
        return self.cluster.attach_disk("disk")


def test_devices_of_0_3_0_need_their_count(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[:2])
    old.upgrade_nodes("gateway-0")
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
    old.wait_until_healthy()
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[:3])
    old.upgrade_nodes("gateway-0")
    new_cluster.stop_node(STORAGE_NODES[3])
    arguments = (*old.recover_arguments, "--accept-data-loss", "--device-count", 4)
    wait_until(lambda: "--slots 1 COUNT" in new_cluster.get_error(*arguments, "--timeout", 1),
               "the error asks for the slot count")
    run_petal("--config", new_cluster.config_path, *arguments, "--slots", 1, 32)
    new_cluster.manage("start-node", "metadata-0")
    wait_until(lambda: new_cluster.run_json("status")["gateways"], "the gateway has registered")
    new_cluster.run("disk", "recover", "recovered-1", "--accept-data-loss")
    assert has_pattern(new_cluster.attach_disk("recovered-1"), seed=1)


def test_devices_of_0_3_0_without_a_common_term_must_be_trusted(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    old.wait_until_healthy()
    for node in (STORAGE_NODES[0], "metadata-0"):
        new_cluster.stop_node(node)
    old.manage("start-node", "metadata-0")
    # The new generation makes the running devices record the new term.
    old.run_command("disk", "detach", "disk", "--gateway", "gateway-0")
    write_pattern(old.run_command("disk", "attach", "disk", "--gateway", "gateway-0"), seed=2)
    old.destroy_metadata()
    old.upgrade_nodes(*STORAGE_NODES[1:])
    new_cluster.manage("start-node", STORAGE_NODES[0])
    old.upgrade_nodes("gateway-0")
    arguments = (*old.recover_arguments, "--device-count", 4)
    error = new_cluster.get_error(*arguments, "--accept-data-loss")
    assert "nothing proves that they have one history" in error and "--trust storage-0 " in error
    new_cluster.run(*arguments, "--trust", *STORAGE_NODES)
    new_cluster.manage("up")
    assert has_pattern(new_cluster.attach_disk("recovered-1"), seed=2)


def test_devices_that_were_upgraded_after_the_loss_are_not_missing(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    old.upgrade_to_0_5_0("metadata-0", STORAGE_NODES[0])
    write_pattern(old.uri, seed=2)
    old.recover()
    assert has_pattern(old.renew_attachment(), seed=2)


def recover_disk_resized_by_0_3_0(new_cluster, size_bytes):
    """Grows the disk to `size_bytes`, and writes only below 32 MiB."""
    old = OldCluster(new_cluster, "0.3.0")
    # The gateway keeps the cluster at feature level 0.
    old.upgrade_to_0_5_0("metadata-0", *STORAGE_NODES)
    new_cluster.stop_node("metadata-0")
    old.manage("start-node", "metadata-0")
    old.run_command("disk", "resize", "disk", "--size", size_bytes)

    def is_resized():
        with connect_nbd(old.uri) as handle:
            return handle.get_size() == size_bytes

    wait_until(is_resized, "the gateway has the new size")
    write_pattern(old.uri, seed=2, offset=16 * MIB)
    old.run_command("snapshot", "create", "disk@daily")
    write_pattern(old.uri, seed=3)
    old.wait_until_healthy()
    old.recover("--device-count", 4)
    return old


@mark_known_bug("a leader of 0.3.0 stores a new size only in the global state")
def test_disk_that_a_leader_of_0_3_0_resized_keeps_its_size(new_cluster):
    recover_disk_resized_by_0_3_0(new_cluster, 48 * MIB)
    size_bytes = new_cluster.run_json("disk", "show", "disk")["size_bytes"]
    assert size_bytes >= 32 * MIB
    check_promise(size_bytes == 48 * MIB, f"the disk has {size_bytes} bytes")


def test_disk_that_a_leader_of_0_3_0_resized_keeps_its_data(new_cluster):
    old = recover_disk_resized_by_0_3_0(new_cluster, 32 * MIB)
    assert has_pattern(old.renew_attachment(), seed=2, offset=16 * MIB)
    assert has_pattern(new_cluster.attach_disk("disk@recovered-1"), seed=2, offset=16 * MIB)


def test_upgrade_with_the_metadata_servers_last_stores_the_disk_records(new_cluster):
    old = OldCluster(new_cluster, "0.3.0")
    # The gateway keeps the cluster at feature level 0, which has no backups.
    old.upgrade_to_0_5_0(*STORAGE_NODES)
    old.upgrade_to_0_5_0("metadata-0")
    old.recover()
    assert [disk["name"] for disk in new_cluster.run_json("disk", "list")] == ["disk"]


def test_cluster_of_0_4_0_is_recovered_after_its_upgrade(new_cluster):
    old = OldCluster(new_cluster, "0.4.0")
    old.recover()
    assert has_pattern(old.uri, seed=1)
