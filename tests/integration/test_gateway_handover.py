"""A gateway process hands its clients to a successor, without a disconnection."""

import os
import random
import signal
import tempfile
from pathlib import Path

import nbd
import pytest

from gateway_settings import configure_gateway
from handover_proxy import STEPS, start_handover
from local_cluster import (MIB, PETAL_BINARY, PORTS_PER_CLUSTER, TIMEOUT_SECONDS, get_petal_error,
                           get_release_binary, is_process_running, run_checked, run_petal,
                           wait_until)
from metrics import sum_metric
from nbd_io import (BLOCK_SIZE, STRIPE_SIZE, connect_nbd, has_pattern, open_nbd, send_read,
                    send_write, write_pattern)
from pipelined_load import PipelinedLoad
from raw_nbd import (EXPORT_INFO_LENGTH, READ, SUCCESS_REPLY, WRITE, connect_until_greeting,
                     encode_negotiation, encode_request, receive_bytes)
from verified_load import DISK_SIZE, VerifiedLoad


def issue_gateway_credential(cluster):
    """Replaces the credential of gateway-0, and returns the new serial."""
    path = cluster.directory / "gateway-0/node.pem"
    path.unlink()
    return cluster.run_json("credential", "issue", "gateway", "gateway-0", "--host", "127.0.0.1",
                            "--output", path)["serial"]


def select_transport(cluster, transport):
    """Restarts the gateway, and returns the suffix that its URIs need."""
    suffix = ""
    if transport != "unix":
        port = cluster.base_port + PORTS_PER_CLUSTER - 2
        configure_gateway(cluster, nbd_address=f'"127.0.0.1:{port}"')
    if transport == "tls":
        issue_gateway_credential(cluster)
        configure_gateway(cluster, nbd_tls="true", threads=1)
        client_directory = cluster.directory / "client"
        cluster.run("credential", "issue", "nbd-client", "gateway-0", "--output", client_directory)
        suffix = f"?tls-certificates={client_directory}"
    else:
        configure_gateway(cluster, threads=2)
    cluster.manage("start-node", "gateway-0")
    return suffix


def get_take_over_error(cluster):
    return get_petal_error(*cluster.get_daemon_command("gateway-0")[1:], "--take-over")


@pytest.mark.parametrize("transport", ["unix", "tcp", "tls"])
def test_pipelined_requests_continue(cluster, transport):
    suffix = select_transport(cluster, transport)
    uris = [cluster.create_attached_disk(name, DISK_SIZE) + suffix for name in "ab"]
    with PipelinedLoad(uris) as load:
        load.wait_for_progress()
        generation = cluster.run_json("disk", "show", "a")["generation"]
        for _ in range(20):
            cluster.hand_over_gateway()
            load.wait_for_progress(50)
    assert cluster.run_json("disk", "show", "a")["generation"] == generation
    cluster.scrub_disk("a")
    assert run_checked("nbdinfo", "--size", uris[0]) == f"{DISK_SIZE}\n"


def test_successor_does_the_whole_job_of_a_gateway(cluster):
    uri = cluster.create_attached_disk("a", DISK_SIZE)
    write_pattern(uri, seed=1)
    cluster.run("snapshot", "create", "a@first")
    handle, snapshot_handle = open_nbd(uri), open_nbd(cluster.attach_disk("a@first"))
    cluster.hand_over_gateway()
    write_pattern(uri, seed=2)
    assert snapshot_handle.pread(MIB, 0) == random.Random(1).randbytes(MIB)
    cluster.run("snapshot", "create", "a@second")
    assert has_pattern(cluster.attach_disk("a@second"), seed=2)
    assert sum_metric(cluster, "gateway", "petal_gateway_exports") == 3
    assert "another gateway is running" in get_petal_error(
        *cluster.get_daemon_command("gateway-0")[1:])
    cluster.run("disk", "detach", "a", "--gateway", "gateway-0")
    with pytest.raises(nbd.Error):
        handle.pread(1, 0)


@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_partial_messages_continue(cluster, transport):
    def send_in_parts(message, *offsets):
        for begin, end in zip((0, *offsets), (*offsets, None)):
            cluster.hand_over_gateway()
            client.sendall(message[begin:end])

    select_transport(cluster, transport)
    uri = cluster.create_attached_disk("a", DISK_SIZE)
    with connect_until_greeting(uri) as client:
        send_in_parts(encode_negotiation(uri), 2, 10)
        assert len(receive_bytes(client, EXPORT_INFO_LENGTH)) == EXPORT_INFO_LENGTH
        send_in_parts(encode_request(WRITE, DISK_SIZE, bytes(BLOCK_SIZE)), 100)
        assert receive_bytes(client, len(SUCCESS_REPLY))[7] == 28, "ENOSPC"
        for length in (BLOCK_SIZE, DISK_SIZE):
            data = random.Random(length).randbytes(length)
            send_in_parts(encode_request(WRITE, 0, data), 10, 28, length // 2)
            assert receive_bytes(client, len(SUCCESS_REPLY)) == SUCCESS_REPLY
        client.sendall(encode_request(READ, read_length=DISK_SIZE))
        for part in (SUCCESS_REPLY, data[:MIB], data[MIB:]):
            cluster.hand_over_gateway()
            is_equal = receive_bytes(client, len(part)) == part
            assert is_equal


def test_superseded_tcp_connection_stays_fenced(cluster):
    select_transport(cluster, "tcp")
    uri = cluster.create_attached_disk("a", DISK_SIZE)
    superseded, writer, successor = open_nbd(uri), open_nbd(uri), open_nbd(uri)
    writer.pwrite(b"1", 0)
    cluster.hand_over_gateway()
    # The writes do not overlap, so only their connections' roles refuse them.
    with pytest.raises(nbd.Error):
        superseded.pwrite(b"0", 1)
    successor.pwrite(b"2", 2)
    with pytest.raises(nbd.Error):
        writer.pwrite(b"1", 0)
    assert successor.pread(3, 0) == b"1\x002"


def test_handover_needs_no_metadata_server(cluster):
    with PipelinedLoad([cluster.create_attached_disk("a", DISK_SIZE)]) as load:
        load.wait_for_progress()
        for node in cluster.list_nodes("metadata"):
            cluster.stop_node(node)
        for _ in range(3):
            cluster.hand_over_gateway()
            load.wait_for_progress()
        cluster.manage("up")
        cluster.stop_node("storage-0")
        load.wait_for_progress()


def test_waiting_write_continues_without_repeating_its_overwritten_part(new_cluster):
    cluster = new_cluster
    cluster.create(server_count=5)
    uri = cluster.create_attached_disk("a", DISK_SIZE)
    write_pattern(uri, seed=1)
    servers = [set(homes) for homes in cluster.list_home_servers("a")]
    index = next(index for index in range(1, len(servers)) if servers[index] != servers[index - 1])
    # The block at `offset` stays available, and the next one does not.
    offset = index * STRIPE_SIZE - BLOCK_SIZE
    old_block, new_block = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
    with connect_nbd(uri) as handle:
        handle.pread(2 * BLOCK_SIZE, offset)
        cluster.kill_nodes(*servers[index], signal_number=signal.SIGSTOP)
        while send_read(handle, offset + 2 * BLOCK_SIZE, 1).wait_for_reply(0.2):
            pass  # Until the signals take effect.
        write = send_write(handle, offset, 2 * old_block)
        read = send_read(handle, offset + BLOCK_SIZE, BLOCK_SIZE)
        handle.pwrite(new_block, offset)
        for _ in range(2):
            cluster.hand_over_gateway()
            assert handle.pread(BLOCK_SIZE, offset) == new_block
        assert not write.wait_for_reply(0)
        cluster.kill_nodes(*servers[index], signal_number=signal.SIGCONT)
        assert write.wait_for_reply() and read.wait_for_reply() and read.get_data() == old_block
        assert handle.pread(2 * BLOCK_SIZE, offset) == new_block + old_block
    cluster.wait_until_healthy()
    cluster.scrub_disk("a")


@pytest.fixture
def runtime_directory(cluster):
    """Moves the gateway's runtime directory to a path that is short enough for its sockets."""
    with tempfile.TemporaryDirectory() as directory:
        configure_gateway(cluster, runtime_directory=f'"{directory}"', threads=2)
        cluster.manage("start-node", "gateway-0")
        yield Path(directory)


@pytest.mark.parametrize("transport", ["unix", "tls"])
def test_old_process_continues_if_its_successor_dies(cluster, runtime_directory, transport):
    suffix = select_transport(cluster, transport)
    old_pid = cluster.get_pid("gateway-0")
    uris = [cluster.create_attached_disk(name, DISK_SIZE) + suffix for name in "ab"]
    with PipelinedLoad(uris) as load:
        for step in STEPS[:-1]:
            for is_killed in (True, False):
                load.wait_for_progress(50)
                with start_handover(cluster, runtime_directory) as proxy:
                    proxy.forward_until(step)
                    if is_killed:
                        proxy.successor.kill()
                assert proxy.successor.wait(TIMEOUT_SECONDS) in (1, -signal.SIGKILL)
        load.wait_for_progress(50)
        assert cluster.get_pid("gateway-0") == old_pid and is_process_running(old_pid)
        cluster.hand_over_gateway()
    run_checked("nbdinfo", uris[0])


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_before_the_commit_ends_only_the_successor(cluster, runtime_directory,
                                                          signal_number):
    old_pid = cluster.get_pid("gateway-0")
    with connect_nbd(cluster.create_attached_disk("a", DISK_SIZE)) as handle:
        for step in STEPS[1:-1]:
            with start_handover(cluster, runtime_directory) as proxy:
                proxy.forward_until(step)
                proxy.successor.send_signal(signal_number)
                # The old process may kill it first, after its own timeout.
                assert proxy.successor.wait(TIMEOUT_SECONDS) in (
                    (1,) if step == "prepared" else (1, -signal.SIGKILL))
            handle.pwrite(step.encode(), 0)
    assert "cannot take over: this process is being stopped" in cluster.read_log("gateway-0")
    assert cluster.get_pid("gateway-0") == old_pid and is_process_running(old_pid)


def test_old_process_kills_a_successor_that_hangs(cluster, runtime_directory):
    with VerifiedLoad([cluster.create_attached_disk("a", DISK_SIZE)]) as load:
        load.wait_for_progress()
        with start_handover(cluster, runtime_directory) as proxy:
            proxy.forward_until("restored")
            assert proxy.successor.wait(TIMEOUT_SECONDS) == -signal.SIGKILL
            load.wait_for_progress()


def test_other_deaths_are_ordinary_crashes(cluster, runtime_directory):
    deaths = [("old", step, signal.SIGKILL) for step in STEPS]
    deaths += [("old", "state", signal.SIGTERM), ("new", "commit", signal.SIGKILL)]
    with VerifiedLoad([cluster.create_attached_disk(name, DISK_SIZE) for name in "ab"]) as load:
        load.allow_reconnection()
        for victim, step, signal_number in deaths:
            load.wait_for_progress(50)
            old_pid = cluster.get_pid("gateway-0")
            with start_handover(cluster, runtime_directory) as proxy:
                proxy.forward_until(step)
                if victim == "new":
                    proxy.deliver_message()
                    proxy.successor.send_signal(signal_number)
                elif step != "commit":  # After that message, it exits by itself.
                    os.kill(old_pid, signal_number)
                wait_until(lambda: not is_process_running(old_pid), "the old process exits")
            assert proxy.successor.wait(TIMEOUT_SECONDS) != 0
            cluster.manage("start-node", "gateway-0")
        load.wait_for_progress()
    cluster.wait_until_healthy()
    cluster.scrub_disk("a")


def test_newer_format_is_refused(cluster, runtime_directory):
    with connect_nbd(cluster.create_attached_disk("a", DISK_SIZE)) as handle:
        with start_handover(cluster, runtime_directory) as proxy:
            proxy.forward_until("offer")
            # The parser merges this HandoverMessage, whose offer has the version 127.
            os.write(proxy.batches[-1][1][-1], b"\x0a\x02\x08\x7f")
            proxy.deliver_message()
            assert proxy.successor.wait(TIMEOUT_SECONDS) == 1
        assert "its handover format is 127" in cluster.read_log("gateway-0")
        handle.pwrite(b"x", 0)


def test_unusable_successor_is_refused(cluster):
    start_command = ("cluster", "start-node", "--dir", cluster.directory, "gateway-0")
    handle = open_nbd(cluster.create_attached_disk("a", DISK_SIZE))
    cluster.run("credential", "revoke", issue_gateway_credential(cluster))
    cluster.create_attached_disk("b", DISK_SIZE)  # The gateway then knows of the revocation.
    assert "cannot take over" in get_petal_error(*start_command)
    issue_gateway_credential(cluster)
    configure_gateway(cluster, threads='"many"')
    assert "threads" in get_petal_error(*start_command)
    configure_gateway(cluster, threads=3)
    assert "threads has changed; restart it" in get_take_over_error(cluster)
    handle.pwrite(b"x", 0)

    run_petal(*start_command)
    cluster.wait_for_log("gateway-0", "threads: 3")
    with pytest.raises(nbd.Error):
        handle.pread(1, 0)


def test_upgrade_from_the_previous_release_disconnects_once(new_cluster):
    cluster = new_cluster
    run_checked(get_release_binary("0.5.0"), "cluster", "up", "--dir", cluster.directory,
                "--base-port", cluster.base_port, "--servers", 3)
    uri = cluster.create_attached_disk("a", DISK_SIZE)
    assert "release 0.6.0 or later" in get_take_over_error(cluster)
    run_petal("cluster", "start-node", "--dir", cluster.directory, "gateway-0")
    assert os.path.samefile(f"/proc/{cluster.get_pid('gateway-0')}/exe", PETAL_BINARY)
    # The other nodes still run 0.5.0.
    with PipelinedLoad([uri]) as load:
        load.wait_for_progress()
        cluster.wait_until_healthy()
        cluster.hand_over_gateway()
        load.wait_for_progress()
