"""Credentials and TLS, with real processes and real NBD clients."""

import shutil
import socket
import ssl
import stat
import struct

import nbd
import pytest

from libvirt_host import build_backports_command
from local_cluster import (
    MIB, PORTS_PER_CLUSTER, get_petal_error, run_checked, run_petal, run_process, wait_until)
from nbd_io import PATTERN_LENGTH, connect_nbd, has_pattern, open_nbd, send_read, write_pattern


def issue_credential(cluster, role, name, output_path, *options):
    return cluster.run_json("credential", "issue", role, name, "--output", output_path, *options)


def replace_credential(cluster, node, role, name, *options):
    path = cluster.directory / node / "node.pem"
    path.unlink()
    issue_credential(cluster, role, name, path, *options)


def connect_with_tls(uri, certificate_directory):
    handle = nbd.NBD()
    handle.set_tls_certificates(str(certificate_directory))
    handle.connect_uri(uri)
    return handle


def assert_disconnect_ends_with_close_notify(port, export_name, certificate_directory):
    context = ssl.create_default_context(cafile=certificate_directory / "ca-cert.pem")
    context.load_cert_chain(certificate_directory / "client-cert.pem",
                            certificate_directory / "client-key.pem")
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.recv(18, socket.MSG_WAITALL)
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))  # NBD_OPT_STARTTLS
        connection.recv(20, socket.MSG_WAITALL)
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        with context.wrap_socket(connection, server_hostname="127.0.0.1",
                                 suppress_ragged_eofs=False) as stream:
            stream.sendall(struct.pack(">8sII", b"IHAVEOPT", 1, len(export_name)) + export_name)
            assert len(stream.recv(10)) == 10
            stream.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))  # NBD_CMD_DISC
            assert stream.recv(1) == b""


def test_only_an_admin_credential_of_this_cluster_administers(cluster, tmp_path):
    key_paths = list(cluster.directory.glob("**/*.pem"))
    assert len(key_paths) == len(cluster.list_nodes()) + 2
    assert {stat.S_IMODE(path.stat().st_mode) for path in key_paths} == {0o600}

    for node in "gateway-0", "storage-0":
        error = cluster.get_error("--credential", cluster.directory / node / "node.pem",
                                  "disk", "create", "disk", "--size", "1G")
        assert "cannot act as admin" in error
    run_petal("cluster", "init", "--dir", tmp_path / "other", "--metadata-servers", "127.0.0.1:1")
    assert "another cluster" in cluster.get_error(
        "--credential", tmp_path / "other/admin.pem", "disk", "list")
    assert cluster.run_json("disk", "list") == []

    replace_credential(cluster, "gateway-0", "gateway", "gateway-1")
    assert 'cannot act as gateway "gateway-0"' in get_petal_error(
        "cluster", "start-node", "--dir", cluster.directory, "gateway-0")


def test_server_requires_tls_13_and_a_certificate_of_its_authority(cluster, tmp_path):
    run_petal("cluster", "init", "--dir", tmp_path / "other", "--metadata-servers", "127.0.0.1:1")

    def receive_byte(credential_path, maximum_version=ssl.TLSVersion.TLSv1_3):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.maximum_version = maximum_version
        if credential_path:
            context.load_cert_chain(credential_path)
        with socket.create_connection(("127.0.0.1", cluster.base_port)) as connection:
            with context.wrap_socket(connection) as stream:
                stream.sendall(b"\xff" * 8)  # An invalid frame, which the server answers.
                return stream.recv(1)

    assert receive_byte(cluster.directory / "admin.pem")
    for arguments in [(None,), (tmp_path / "other/admin.pem",),
                      (cluster.directory / "admin.pem", ssl.TLSVersion.TLSv1_2)]:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            receive_byte(*arguments)


def test_mistakes_with_credentials(tmp_path):
    initialize = ("cluster", "init", "--dir", tmp_path, "--metadata-servers")
    assert "appears twice" in get_petal_error(*initialize, "127.0.0.1:1,127.0.0.1:1")
    run_petal(*initialize, "127.0.0.1:1")
    authority = (tmp_path / "authority.pem").read_text()
    assert "already exists" in get_petal_error(*initialize, "127.0.0.1:1")

    def get_error(*arguments):
        return get_petal_error("--config", tmp_path / "petal.toml", *arguments)

    issue = ("credential", "issue", "gateway")
    assert "already exists" in get_error(*issue, "g", "--output", tmp_path / "authority.pem")
    assert (tmp_path / "authority.pem").read_text() == authority
    assert "invalid credential name" in get_error(*issue, "a b", "--output", tmp_path / "g.pem")
    assert "invalid host" in get_error(*issue, "g", "--output", tmp_path / "g.pem", "--host", "h:1")
    assert "no credential has" in get_error("credential", "revoke", "unknown")
    assert "uses that credential" in get_error("credential", "revoke", "admin")
    (tmp_path / "admin.pem").chmod(0o644)
    assert "chmod 600" in get_error("status")
    assert "PEM" in get_error("--credential", tmp_path / "petal.toml", "status")
    assert "credential issue" in get_error("--credential", tmp_path / "absent.pem", "status")


def test_revocation_closes_connections_and_survives_a_restart(cluster, tmp_path):
    uri = cluster.create_attached_disk("disk", "1G")
    write_pattern(uri, seed=1)
    issue_credential(cluster, "admin", "operator", tmp_path / "operator.pem")
    cluster.run("--credential", tmp_path / "operator.pem", "status")
    handle = open_nbd(uri)

    cluster.run("credential", "revoke", "operator")
    cluster.run("credential", "revoke", "gateway-0")
    wait_until(lambda: "is revoked" in cluster.read_log("gateway-0"), "the gateway is refused")
    wait_until(lambda: not send_read(handle, 0, MIB).wait_for_reply(1), "reads stop")

    cluster.manage("down")
    replace_credential(cluster, "gateway-0", "gateway", "gateway-0")
    cluster.manage("up")
    assert has_pattern(uri, seed=1)
    assert "is revoked" in cluster.get_error("--credential", tmp_path / "operator.pem", "status")
    assert [entry["name"] for entry in cluster.run_json("credential", "list")
            if entry["state"] == "revoked"] == ["gateway-0", "operator"]


@pytest.mark.parametrize("reboots", [False, True])
def test_restarted_gateway_refuses_a_revoked_metadata_server(cluster, reboots):
    directory = cluster.directory / "gateway-0"
    if reboots:
        config = directory / "node.toml"
        config.write_text('name = "gateway-0"\nmetrics_address = "off"\n'
                          'runtime_directory = "run"\nstate_directory = "state"\n')
        cluster.manage("start-node", "gateway-0")
    cluster.run("credential", "revoke", "metadata-0")
    cluster.create_attached_disk("disk", "64M")  # The gateway has applied the revocation.
    cluster.manage("down")
    if reboots:
        shutil.rmtree(directory / "run")
    (directory / "log").write_text("")
    cluster.manage("start-node", "metadata-0")
    cluster.manage("start-node", "gateway-0")
    wait_until(lambda: "is revoked" in cluster.read_log("gateway-0"), "the server is refused")


def test_new_disk_shows_no_data_of_a_deleted_disk(new_cluster):
    # Each device holds three of these disks, so later ones reuse the blocks of earlier ones.
    new_cluster.create("--device-size", "128M", server_count=2)
    disk_size = 2 * PATTERN_LENGTH
    for seed in range(6):
        uri = new_cluster.create_attached_disk("disk", disk_size)
        with connect_nbd(uri) as handle:
            expected = bytearray(disk_size)
            for offset in range(100, disk_size, MIB):
                handle.pwrite(b"new", offset)
                expected[offset:offset + 3] = b"new"
            is_equal = handle.pread(disk_size, 0) == expected
            assert is_equal
        write_pattern(uri, seed, length=disk_size)
        new_cluster.run("disk", "detach", "disk", "--gateway", "gateway-0")
        if seed == 2:
            new_cluster.stop_node("storage-0")  # It misses the deletion.
        new_cluster.run("disk", "delete", "disk")
        new_cluster.manage("up")


def test_nbd_over_tls(cluster, tmp_path):
    port = cluster.base_port + PORTS_PER_CLUSTER - 2
    config = cluster.directory / "gateway-0/node.toml"
    config.write_text(f'nbd_address = "127.0.0.1:{port}"\nnbd_tls = true\n' + config.read_text())
    assert "--host" in get_petal_error(
        "cluster", "start-node", "--dir", cluster.directory, "gateway-0")
    replace_credential(cluster, "gateway-0", "gateway", "gateway-0", "--host", "127.0.0.1")
    cluster.manage("up")
    uri = cluster.create_attached_disk("disk", "1G")
    assert uri.startswith(f"nbds://127.0.0.1:{port}/disk~")
    client = issue_credential(cluster, "nbd-client", "gateway-0", tmp_path / "client")
    issue_credential(cluster, "nbd-client", "gateway-1", tmp_path / "other")

    _, tls_object, _, blockdev, _, _ = cluster.attach_disk(
        "disk", "--format=qemu", f"--tls-directory={tmp_path}/client").split()
    # Most releases of QEMU 7.2 and 10.0 refuse a critical key usage, but their latest ones do not.
    assert "critical" not in run_checked("openssl", "x509", "-noout", "-ext", "keyUsage",
                                         "-in", tmp_path / "client/client-cert.pem")
    for prefix in ([], build_backports_command()):
        run_checked(*prefix, "qemu-io", "--object", tls_object, "--image-opts", blockdev,
                    "-c", "write -P 0x5a 0 8M", "-c", "read -P 0x5a 0 8M")
    assert run_checked("nbdinfo", "--size", f"{uri}?tls-certificates={tmp_path}/client").strip() \
        == str(1024 * MIB)
    handle = connect_with_tls(uri, tmp_path / "client")
    assert handle.get_tls_negotiated() and handle.pread(8 * MIB, 0) == b"\x5a" * 8 * MIB
    connect_with_tls(uri, tmp_path / "client").shutdown()
    assert_disconnect_ends_with_close_notify(port, handle.get_export_name().encode(),
                                             tmp_path / "client")

    plain_uri = uri.replace("nbds:", "nbd:")
    with pytest.raises(nbd.Error, match="TLS"):
        open_nbd(plain_uri)
    assert run_process("nbdinfo", "--list", plain_uri).returncode != 0
    old_client = nbd.NBD()
    old_client.set_handshake_flags(0)  # It then uses NBD_OPT_EXPORT_NAME.
    with pytest.raises(nbd.Error):
        old_client.connect_uri(plain_uri)
    with pytest.raises(nbd.Error):
        connect_with_tls(uri, tmp_path / "other")

    assert "--role" in cluster.get_error("credential", "revoke", "gateway-0")
    cluster.run("credential", "revoke", client["serial"])
    with pytest.raises(nbd.Error):
        wait_until(lambda: not handle.pread(1, 0), "the connection is closed")
    with pytest.raises(nbd.Error):
        connect_with_tls(uri, tmp_path / "client")
