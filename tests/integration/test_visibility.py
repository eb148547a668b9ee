"""What top, status, events and the server commands tell an operator."""

import json
import re
import threading

from local_cluster import KIB, MIB, PETAL_BINARY, run_petal, run_process, wait_until
from nbd_io import connect_nbd, has_pattern, write_pattern


def test_top_shows_the_busiest_disk(cluster):
    cluster.create_attached_disk("idle", "1G")
    uri = cluster.create_attached_disk("working", "1G")
    is_done = threading.Event()

    def write_blocks():
        with connect_nbd(uri) as handle:
            while not is_done.is_set():
                handle.pwrite(b"x" * 8 * KIB, 0)

    writer = threading.Thread(target=write_blocks)
    writer.start()
    try:
        lines = cluster.run("top", "--json", "--count", 2, "--rows", 1).splitlines()
        text = cluster.run("top", "--interval", "200ms", "--sort", "latency")
    finally:
        is_done.set()
        writer.join()
    assert len(lines) == 2
    report = json.loads(lines[1])
    [disk] = report["disks"]
    writes = disk["writes"]
    assert (disk["name"], disk["reads"]["operations_per_second"]) == ("working", 0)
    assert round(writes["bytes_per_second"] / writes["operations_per_second"]) == 8 * KIB
    assert 0 < writes["p50_seconds"] <= writes["p99_seconds"]
    # Each write goes to two servers.
    assert (report["server_total"]["writes"]["operations_per_second"]
            > report["servers"][0]["writes"]["operations_per_second"] > 0)
    assert all(name in text for name in ("storage-0", "storage-2", "idle", "working"))


def test_removal_of_a_dead_server_shows_progress_and_causes(new_cluster):
    cluster = new_cluster
    cluster.create("--device-bandwidth", "4M")
    uri = cluster.create_attached_disk("vm", "1G")
    for offset in range(0, 48 * MIB, MIB):
        write_pattern(uri, seed=1, offset=offset, length=MIB)
    wait_until(lambda: cluster.run_json("disk", "list")[0]["used_bytes"] == 48 * MIB,
               "the usage is reported")
    cluster.stop_node("storage-0")
    wait_until(lambda: cluster.run_json("status")["disks_at_risk"] == ["vm"], "vm is at risk")
    assert "petal server remove storage-0" in cluster.run("status")

    assert not cluster.run_json("server", "remove", "storage-0", "--no-wait")["removed"]
    assert 0 < cluster.run_json("status")["repair_bytes_left"] <= 48 * MIB
    result = run_process(PETAL_BINARY, "--config", cluster.config_path, "server", "remove",
                         "storage-0")
    assert result.returncode == 0, result.stderr
    assert re.search(r"\d+ replicas to move; .* left at .*/s, about \d+ s", result.stderr)
    assert cluster.run_json("status")["repair_bytes_left"] == 0
    assert has_pattern(uri, seed=1, length=MIB)
    events = cluster.run("events")
    for cause in ("storage-0 is down: its process has exited", "an operator expelled storage-0",
                  "data is moving off", "an operator removed storage-0"):
        assert cause in events


def test_every_command_has_a_description_and_accepts_json():
    def check_command(*path):
        text = run_petal(*path, "--json", "--help")
        assert len(text.splitlines()[0].split()) >= 2, f"{path} has no description"
        assert "--json" in text
        sections = re.findall(r"^(?:Subcommands|Daemons):\n((?: .*\n)+)", text, re.MULTILINE)
        names = re.findall(r"^  (\S+)", "".join(sections), re.MULTILINE)
        return 1 + sum(check_command(*path, name) for name in names)

    assert check_command() >= 35
