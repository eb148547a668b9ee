"""A storage server that announces the address of a running one does not evict it."""

import re
import subprocess

from local_cluster import wait_until

ADDRESS_LINE = re.compile(r"^address = .*$", re.MULTILINE)


def test_server_with_the_address_of_another_is_refused(cluster):
    cluster.stop_node("storage-2")
    cluster.erase_data("storage-2")
    address_line = ADDRESS_LINE.search((cluster.directory / "storage-0/node.toml").read_text())[0]
    config = cluster.directory / "storage-2/node.toml"
    config.write_text(
        ADDRESS_LINE.sub(f'{address_line}\nlisten_host = "127.0.0.2"', config.read_text()))
    refusal = "storage-2 is refused, because its address"
    eviction = "storage-0 is down: the server started without it"
    with subprocess.Popen(cluster.get_daemon_command("storage-2")) as process:
        try:
            wait_until(lambda: re.search(f"{refusal}|{eviction}", cluster.run("events")),
                       "storage-2 has tried to register")
        finally:
            process.kill()
    assert eviction not in cluster.run("events")
