"""The faults of a run on one machine. Each starts on a healthy cluster, and undoes itself."""

import contextlib
import random
import signal
import time
from collections.abc import Callable

from background_task import run_in_background
from device_filler import check_overwrites, fill_devices
from nbd_client import RECONNECT_COMMAND
from node_control import NodeControl
from read_flood import flood_with_reads
from recorder import DISK_SIZE, TIMEOUT_SECONDS

EXPULSION_SECONDS = 5
# Above timing.read_lease, so that a gateway must renew its leases during the fault.
LEASE_EXPIRY_SECONDS = 3.5
# Lets a client of an ended attachment try to reconnect about ten times.
STALE_CLIENT_SECONDS = 0.5
MINIMUM_SERVER_COUNT = 4
MAXIMUM_SERVER_COUNT = 7


class FaultInjector:
    """Every method named inject_NAME is the fault NAME."""

    def __init__(self, nodes: NodeControl, seed: int, stall_limit_seconds: float) -> None:
        self.nodes = nodes
        self.recorder = nodes.recorder
        self.random = random.Random(seed)
        self.stall_limit_seconds = stall_limit_seconds
        self.name = ""

    def run_fault(self, name: str) -> None:
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {name}", flush=True)
        self.name = name
        method: Callable[[], None] = getattr(self, f"inject_{name}")
        method()
        self.nodes.wait_until_healthy()
        self.wait_for_progress()

    def sleep_randomly(self, maximum_seconds: float) -> None:
        time.sleep(self.random.uniform(0, maximum_seconds))

    def wait_for_progress(self, stopped_nodes: list[str] | None = None) -> None:
        """Keeps a fault in force until the disks serve, or until the stall limit is exceeded."""
        disks = [disk for disk in self.recorder.disks
                 if self.recorder.get_gateway(disk) not in (stopped_nodes or [])]
        self.recorder.wait_for_progress(disks, self.stall_limit_seconds + 1)

    def choose_server(self) -> str:
        return self.random.choice(self.nodes.storage_servers)

    def choose_segment_servers(self, disk: str) -> list[str]:
        replicas = self.random.choice(self.recorder.get_disk(disk)["segments"])["replicas"]
        return [replica["server"] for replica in replicas if replica["state"] != "spare"]

    def choose_neighbours(self) -> list[str]:
        """Returns two servers of one segment, which has no third if any disk has two copies."""
        disks = self.recorder.list_disks(copy_count=2) or self.recorder.disks
        return self.choose_segment_servers(self.random.choice(disks))[:2]

    def restart_tolerated(self, nodes: list[str], signal_number: int = signal.SIGKILL) -> None:
        with self.nodes.stop_nodes(self.name, nodes, signal_number):
            self.wait_for_progress(nodes)
            self.sleep_randomly(0.5)

    def restart_quickly(self, nodes: list[str]) -> None:
        with self.nodes.stop_nodes(self.name, nodes):
            self.sleep_randomly(0.3)

    def pause_tolerated(self, nodes: list[str]) -> None:
        with self.nodes.pause_nodes(self.name, nodes):
            self.wait_for_progress(nodes)
            self.sleep_randomly(1)

    def kill_or_pause_node(self, node: str) -> contextlib.AbstractContextManager[None]:
        if self.random.random() < 0.6:
            return self.nodes.stop_nodes(self.name, [node])
        return self.nodes.pause_nodes(self.name, [node])

    def inject_kill_server(self) -> None:
        self.restart_tolerated([self.choose_server()])

    def inject_kill_two_servers(self) -> None:
        self.restart_quickly(self.random.sample(self.nodes.storage_servers, 2))

    def inject_stop_neighbours(self) -> None:
        """Some segments have no copy for longer than the stall limit. The others must serve."""
        first, second = self.choose_neighbours()
        with self.kill_or_pause_node(first), self.kill_or_pause_node(second):
            time.sleep(self.stall_limit_seconds + 2)

    def inject_kill_all_servers(self) -> None:
        self.restart_quickly(self.random.sample(self.nodes.storage_servers,
                                                len(self.nodes.storage_servers)))

    def inject_kill_everything(self) -> None:
        nodes = self.nodes.storage_servers + self.nodes.metadata_servers + self.nodes.gateways
        self.restart_quickly(self.random.sample(nodes, len(nodes)))

    def inject_kill_survivor(self) -> None:
        """P7: the first server returns, and must serve together with its spares."""
        first, second = self.random.sample(self.nodes.storage_servers, 2)
        first_outage = contextlib.ExitStack()
        first_outage.enter_context(self.nodes.stop_nodes(self.name, [first]))
        self.wait_for_progress()
        with self.nodes.stop_nodes(self.name, [second]):
            first_outage.close()
            self.wait_for_progress()

    def inject_kill_leader(self) -> None:
        self.restart_tolerated([self.nodes.find_leader()])

    def inject_kill_leader_and_server(self) -> None:
        self.restart_tolerated([self.nodes.find_leader(), self.choose_server()])

    def inject_kill_all_metadata(self) -> None:
        with self.nodes.stop_nodes(self.name, self.nodes.metadata_servers):
            time.sleep(LEASE_EXPIRY_SECONDS)
            self.wait_for_progress()

    def inject_kill_gateway(self) -> None:
        self.restart_quickly([self.random.choice(self.nodes.gateways)])

    def inject_kill_gateway_and_server(self) -> None:
        server = self.choose_server()
        with self.nodes.stop_nodes(self.name, [server]):
            self.sleep_randomly(0.1)
            self.inject_kill_gateway()
            self.wait_for_progress()

    def inject_terminate_node(self) -> None:
        nodes = self.nodes.storage_servers + self.nodes.gateways + [self.nodes.find_leader()]
        self.restart_tolerated([self.random.choice(nodes)], signal.SIGTERM)

    def inject_pause_server(self) -> None:
        self.pause_tolerated([self.choose_server()])

    def inject_pause_during_catch_up(self) -> None:
        """Each server pauses while the previous one is still copying the writes that it missed."""
        for server in self.random.sample(self.nodes.storage_servers, MINIMUM_SERVER_COUNT):
            self.pause_tolerated([server])
            self.sleep_randomly(self.random.choice([0.01, 0.1]))

    def inject_pause_leader_and_server(self) -> None:
        self.pause_tolerated([self.nodes.find_leader(), self.choose_server()])

    def inject_pause_gateway(self) -> None:
        self.pause_tolerated([self.random.choice(self.nodes.gateways)])

    def inject_flap_server(self) -> None:
        server = self.choose_server()
        for _ in range(4):
            with self.nodes.pause_nodes(self.name, [server]):
                self.sleep_randomly(0.7)
            self.sleep_randomly(0.3)

    def inject_stutter_server(self) -> None:
        server = self.choose_server()
        with run_in_background(lambda stop: self.nodes.stutter_node(self.name, server, stop)):
            self.recorder.wait_for_status(
                lambda status: any(problem.get("node") == server
                                   for problem in status["problem_details"]),
                f"a problem names {server}")
            self.wait_for_progress()
            self.sleep_randomly(4)

    def inject_flap_all_servers(self) -> None:
        """Servers that wait to rejoin after flapping must still take over from a failed one."""
        for _ in range(5):
            with self.nodes.pause_nodes(self.name, self.nodes.storage_servers):
                time.sleep(1.5)
            time.sleep(0.5)
        self.pause_tolerated([self.choose_server()])

    def toggle_nodes(self, nodes: list[str], step_count: int) -> None:
        """Kills, pauses and resumes `nodes` at random, without waiting for any recovery."""
        outages: dict[str, contextlib.ExitStack] = {}
        for _ in range(step_count):
            node = self.random.choice(list(outages) if len(outages) > 2 else nodes)
            if node in outages:
                outages.pop(node).close()
            else:
                outages[node] = contextlib.ExitStack()
                outages[node].enter_context(self.kill_or_pause_node(node))
            self.sleep_randomly(self.random.choice([0.02, 0.1, 0.6]))
        for outage in outages.values():
            outage.close()

    def inject_overlap_outages(self) -> None:
        self.toggle_nodes(
            self.nodes.storage_servers + self.nodes.gateways + self.nodes.metadata_servers, 24)

    def inject_overlap_during_rebuild(self) -> None:
        """Other nodes fail while an erased or rolled-back server still lacks its data."""
        server = self.choose_server()
        change_data = self.random.choice([self.nodes.erase_data, self.nodes.restore_image])
        if change_data == self.nodes.restore_image:
            self.save_image(server)
        with self.recorder.log_interval("outage", name=self.name, nodes=[server]):
            with self.nodes.stop_nodes("restart", [server]):
                change_data(server)
            self.toggle_nodes(self.nodes.storage_servers + self.nodes.gateways, 8)
            self.wait_for_progress()
            self.nodes.wait_until_healthy()

    def inject_close_connections(self) -> None:
        for client in self.recorder.load_clients.values():
            client.send_command(RECONNECT_COMMAND)

    def replace_data(self, node: str, change_data: Callable[[str], None]) -> None:
        with self.recorder.log_interval("outage", name=self.name, nodes=[node]):
            with self.nodes.stop_nodes("restart", [node]):
                change_data(node)
                if self.random.random() < 0.5:
                    self.wait_for_progress()
            # Progress needs the restart to have been noticed, so the status is then up to date.
            self.wait_for_progress()
            self.nodes.wait_until_healthy()

    def save_image(self, node: str) -> None:
        self.nodes.save_image(node)
        self.nodes.wait_until_healthy()
        self.wait_for_progress()
        self.sleep_randomly(1)

    def roll_back_node(self, node: str) -> None:
        self.save_image(node)
        self.replace_data(node, self.nodes.restore_image)

    def inject_erase_server(self) -> None:
        self.replace_data(self.choose_server(), self.nodes.erase_data)

    def inject_erase_leader(self) -> None:
        self.replace_data(self.nodes.find_leader(), self.nodes.erase_data)

    def inject_roll_back_server(self) -> None:
        self.roll_back_node(self.choose_server())

    def inject_roll_back_metadata(self) -> None:
        self.roll_back_node(self.random.choice(self.nodes.metadata_servers))

    def inject_recover_metadata(self) -> None:
        """A takeover and a snapshot that are newer than every backup must survive the recovery."""
        backup_path = str(self.recorder.directory.with_name("metadata-backup"))
        self.recorder.run_petal("metadata-server", "backup", backup_path, "--overwrite")
        disk = self.random.choice(self.recorder.disks)
        old_client = self.recorder.start_move(disk, True)
        # Recovery may undo an administrative change that has reached no storage server.
        with self.recorder.snapshot_lock:
            self.recorder.rotate_snapshots(self.recorder.disks.index(disk))
            if self.random.random() < 0.5:
                self.restart_tolerated([self.choose_server()])
            self.nodes.recover_metadata(
                self.name, self.random.choice(self.nodes.metadata_servers),
                self.random.random() < 0.6, self.random.choice([[], ["--backup", backup_path]]))
        self.wait_for_progress()
        self.recorder.finish_move(old_client)

    def inject_flip_bits(self) -> None:
        server = self.choose_server()
        with self.recorder.log_interval("outage", name=self.name, nodes=[server]):
            self.nodes.flip_bits(server, self.random, 0.05)
            self.recorder.scan_disks()
            with self.nodes.stop_nodes(self.name, [server]):
                self.sleep_randomly(0.3)
                self.nodes.start_or_format(server)
            self.recorder.scan_disks()
            # Damage that no read found would be a second lost copy during a later fault.
            self.replace_data(server, self.nodes.erase_data)

    def inject_expel_running_server(self) -> None:
        """P3: the server resumes after its expulsion, perhaps with a gateway on the old map."""
        server = self.choose_server()
        nodes = [server, *self.random.sample(self.nodes.gateways, self.random.randrange(2))]
        with self.nodes.pause_nodes(self.name, nodes):
            time.sleep(EXPULSION_SECONDS + 1)
            self.wait_for_progress(nodes)

    def inject_fill_devices(self) -> None:
        with fill_devices(self.recorder):
            self.wait_for_progress()
            self.random.choice([self.inject_kill_server, self.inject_kill_all_servers,
                                self.inject_pause_server, self.inject_move_forced])()
            self.wait_for_progress()

    def inject_lose_server_when_full(self) -> None:
        """The reserve must hold the overwrites, and a second copy of all the server's data."""
        server = self.choose_server()
        with fill_devices(self.recorder) as filler_uri:
            self.nodes.wait_until_healthy()
            with self.nodes.stop_nodes(self.name, [server]):
                check_overwrites(filler_uri)
                self.wait_for_progress()
                self.recorder.wait_for_status(
                    lambda status: status["health"] in ("ok", "rebalancing"),
                    f"the data of {server} is re-mirrored")
                self.nodes.erase_data(server)
                check_overwrites(filler_uri)

    def inject_flood_reads(self) -> None:
        """The gateway's socket workers carry the recorded requests; slow devices decline reads."""
        disk = self.random.choice(self.recorder.disks)
        gateway = self.recorder.get_gateway(disk)
        with (self.recorder.log_interval("flood", disk=disk),
              flood_with_reads(self.recorder.load_clients[disk].uri)):
            self.recorder.wait_for_scan(self.recorder.start_client("scan", disk, gateway))
            self.random.choice([self.inject_kill_server, self.inject_pause_server,
                                self.inject_close_connections, self.inject_kill_gateway])()
            self.wait_for_progress()

    def inject_pause_shared_owner(self) -> None:
        """Both gateways have requests, so the paused one loses the disk if it is the owner."""
        disk = self.random.choice(self.recorder.disks)
        old_client = self.recorder.start_move(disk, False)
        with self.nodes.pause_nodes(self.name, old_client.event.nodes):
            self.wait_for_progress(old_client.event.nodes)
            self.sleep_randomly(1)
        self.sleep_randomly(0.5)
        # Without a snapshot, no write of the paused gateway may fail.
        with self.recorder.snapshot_lock:
            with self.nodes.pause_nodes(self.name, old_client.event.nodes):
                self.wait_for_progress(old_client.event.nodes)
            old_client.request_progress()
            old_client.wait_for_progress(time.monotonic() + self.stall_limit_seconds + 1)
        self.recorder.finish_move(old_client)

    def inject_move_shared(self) -> None:
        old_client = self.recorder.start_move(self.random.choice(self.recorder.disks), False)
        self.sleep_randomly(1)
        self.recorder.finish_move(old_client)

    def inject_move_forced(self) -> None:
        self.recorder.finish_move(
            self.recorder.start_move(self.random.choice(self.recorder.disks), True))

    def inject_fence_paused_gateway(self) -> None:
        disk = self.random.choice(self.recorder.disks)
        with self.nodes.pause_nodes(self.name, [self.recorder.get_gateway(disk)]):
            old_client = self.recorder.start_move(disk, True)
        self.sleep_randomly(0.5)
        self.recorder.finish_move(old_client)

    def inject_return_disk(self) -> None:
        """A disk returns to a gateway on which the client of its ended attachment still runs."""
        disk = self.random.choice(self.recorder.disks)
        stale_client = self.recorder.load_clients[disk]
        if self.random.random() < 0.5:
            self.recorder.start_move(disk, True)
            self.recorder.finish_move(self.recorder.start_move(disk, True))
        else:
            self.recorder.detach_client(stale_client)
            self.recorder.load_clients[disk] = self.recorder.start_client(
                "load", disk, self.recorder.get_gateway(disk))
        if self.random.random() < 0.5:
            self.restart_quickly(stale_client.event.nodes)
        time.sleep(STALE_CLIENT_SECONDS)
        self.recorder.stop_client(stale_client)

    def inject_reuse_disk_name(self) -> None:
        """The client of a deleted disk still runs. A new disk of that name must stay empty."""
        recorder = self.recorder
        disk, gateway = f"reused-{next(recorder.ids)}", self.random.choice(self.nodes.gateways)
        recorder.run_petal("disk", "create", disk, "--size", DISK_SIZE)
        stale_client = recorder.start_client("load", disk, gateway)
        stale_client.request_progress()
        stale_client.wait_for_progress(time.monotonic() + TIMEOUT_SECONDS)
        recorder.detach_client(stale_client)
        recorder.run_petal("disk", "delete", disk)
        # The record identifies disks by name.
        stale_client.event.disk = f"deleted-{disk}"
        recorder.create_disk(disk)
        recorder.run_petal("disk", "attach", disk, "--gateway", gateway)
        time.sleep(STALE_CLIENT_SECONDS)
        recorder.stop_client(stale_client)
        recorder.wait_for_scan(recorder.start_client("scan", disk, gateway))
        recorder.run_repeatable_command("disk", "detach", disk, "--gateway", gateway)
        recorder.run_petal("disk", "delete", disk)

    def inject_move_without_server(self) -> None:
        move = self.random.choice([self.inject_move_shared, self.inject_move_forced,
                                   self.inject_fence_paused_gateway])
        with self.kill_or_pause_node(self.choose_server()):
            move()

    def interrupt_migration(self, server: str) -> None:
        """Kills `server`, another server, a gateway or the leader while `server` moves data."""
        victim = self.random.choice([server, self.choose_server(), self.nodes.find_leader(),
                                     self.random.choice(self.nodes.gateways)])
        deadline = time.monotonic() + 2
        while (is_idle := self.recorder.get_status()["health"] == "ok") and (
                time.monotonic() < deadline):
            time.sleep(0.01)
        self.name += "_after_migration" if is_idle else "_during_migration"
        self.sleep_randomly(0.05)
        self.restart_tolerated([victim])

    def inject_add_server(self) -> None:
        if len(self.nodes.storage_servers) == MAXIMUM_SERVER_COUNT:
            self.run_fault("drain_server")
        self.name = "add_server"
        self.interrupt_migration(self.nodes.add_server())

    def inject_drain_server(self) -> None:
        if len(self.nodes.storage_servers) == MINIMUM_SERVER_COUNT:
            self.run_fault("add_server")
        self.name = "drain_server"
        server = self.choose_server()
        self.recorder.run_petal("server", "drain", server, "--no-wait")
        self.interrupt_migration(server)
        self.recorder.run_petal("server", "drain", server)
        self.nodes.remove_server(server)


def list_fault_names(injector_class: type[FaultInjector]) -> list[str]:
    return [name.removeprefix("inject_") for name in vars(injector_class)
            if name.startswith("inject_")]


FAULT_NAMES = list_fault_names(FaultInjector)
GUEST_FAULT_NAMES = [name for name in FAULT_NAMES if name not in (
    # These end a load client's attachment or connection, or need NBD access to its disk.
    "close_connections", "fence_paused_gateway", "flip_bits", "flood_reads", "move_forced",
    "move_without_server", "recover_metadata", "return_disk", "reuse_disk_name",
    # A vhost-user disk cannot be shared.
    "move_shared", "pause_shared_owner",
    # virtio-blk has no ENOSPC, so a write waits for space.
    "fill_devices", "lose_server_when_full")]
