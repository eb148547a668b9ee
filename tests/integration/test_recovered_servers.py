"""`metadata recover` takes nothing about a server from an outdated backup."""

from local_cluster import wait_until
from test_metadata_recovery import get_recover_arguments


def recover_metadata(cluster, change_cluster):
    """Recovers from the state before `change_cluster`."""
    backup_path = cluster.directory / "backup"
    cluster.run("metadata-server", "backup", backup_path)
    change_cluster()
    cluster.stop_node("metadata-0")
    cluster.erase_data("metadata-0")
    cluster.run(*get_recover_arguments(cluster, "metadata-0"), "--backup", backup_path)
    cluster.manage("start-node", "metadata-0")
    cluster.wait_until_healthy()


def restart_server(cluster, old_text, new_text):
    path = cluster.directory / "storage-1/node.toml"
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))
    cluster.manage("start-node", "storage-1")


def get_server(cluster):
    return cluster.run_json("server", "list")[1]


def test_rack_is_that_of_the_running_server(new_cluster):
    def change_rack():
        restart_server(cluster, "rack-1", "rack-0")
        wait_until(lambda: get_server(cluster)["rack"] == "rack-0", "the rack is registered")

    cluster = new_cluster
    cluster.create("--metadata-servers", 1, "--racks", 3)
    recover_metadata(cluster, change_rack)
    assert get_server(cluster)["rack"] == "rack-0"


def test_maintenance_ends(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1)
    cluster.run("server", "maintenance", "storage-1", "--duration", "168h")
    # The recovery cannot tell whether the maintenance of its state has ended since.
    recover_metadata(cluster, lambda: None)
    assert "ended the maintenance of storage-1" in cluster.run("events")
    assert get_server(cluster)["state"] == "up"


def test_restart_without_a_path_removes_the_device(new_cluster):
    cluster = new_cluster
    cluster.create("--metadata-servers", 1, "--devices", 2)
    recover_metadata(cluster, lambda: None)
    restart_server(cluster, ', "data/device-1"', "")
    wait_until(lambda: "removed device data/device-1 of storage-1" in cluster.run("events"),
               "the device is removed")
