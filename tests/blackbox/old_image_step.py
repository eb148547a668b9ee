"""P6: every storage server returns from an old image, and only restarted gateways know that."""

import time

from node_control import DEVICE_DRAIN_SECONDS, NodeControl, local_cluster
from recorder import TIMEOUT_SECONDS, Recorder

# node_control has added this module's directory to the search path.
import machine_reboot

FAULT_NAME = "old_images"
# A gateway ends the sessions of a detached clone after a round of lease renewals.
SESSION_END_SECONDS = 3.0
# Above the read lease, for which a takeover may wait.
OLD_IMAGE_SECONDS = 6.0


def attach_and_detach_clones(recorder: Recorder) -> None:
    """Consecutive disks are on different threads of a gateway, which share their watermarks."""
    for disk in recorder.disks[:2]:
        gateway = recorder.get_gateway(disk)
        for index in range(2):
            clone = f"detached-{disk}-{index}"
            recorder.create_clone(clone, disk, recorder.copy_counts[disk])
            recorder.scan_completely(clone, gateway)
            recorder.run_repeatable_command("disk", "detach", clone, "--gateway", gateway)
    time.sleep(SESSION_END_SECONDS)


def exchange_data_and_images(nodes: NodeControl) -> None:
    """Reboots the machine of each storage server, which then has its other data directory."""
    with nodes.stop_nodes(FAULT_NAME, nodes.storage_servers):
        for server in nodes.storage_servers:
            machine_reboot.clear_host_memory(nodes.cluster, server)
            data = nodes.get_data_directory(server)
            previous_data = data.rename(data.with_name("previous"))
            data.with_name("image").rename(data)
            previous_data.rename(data.with_name("image"))


def read_from_old_images(nodes: NodeControl) -> None:
    """Stops the load. Each read must be correct, or wait until the latest data has returned."""
    recorder = nodes.recorder
    attach_and_detach_clones(recorder)
    # Without a leader, the global state records nothing that the images lack.
    with nodes.stop_nodes(FAULT_NAME, nodes.metadata_servers):
        with nodes.pause_nodes(FAULT_NAME, nodes.storage_servers):
            time.sleep(DEVICE_DRAIN_SECONDS)
            for data in map(nodes.get_data_directory, nodes.storage_servers):
                local_cluster.run_checked("cp", "--archive", data, data.with_name("image"))
        recorder.wait_for_progress(recorder.disks, TIMEOUT_SECONDS)
        time.sleep(1)
        recorder.stop_clients()
        with nodes.stop_nodes(FAULT_NAME, nodes.gateways):
            exchange_data_and_images(nodes)
    with recorder.log_interval("outage", name=FAULT_NAME, nodes=nodes.storage_servers):
        clients = [recorder.start_client("scan", disk, recorder.get_gateway(disk))
                   for disk in recorder.disks]
        time.sleep(OLD_IMAGE_SECONDS)
        exchange_data_and_images(nodes)
    for client in clients:
        recorder.wait_for_scan(client)
    nodes.wait_until_healthy()
