import pytest

from cell_data import ZERO
from check_record import check_record
from local_faults import FAULT_NAMES
from record import Record, read_record
from run_local import parse_arguments, run_and_check

# Covers a read lease, a leader election and a repair in sequence, on a busy machine.
STALL_LIMIT_SECONDS = 15.0
# These change the owner, or add a connection beside the load's.
CONNECTION_FAULT_NAMES = ["close_connections", "flood_reads", "hand_over", "kill_gateway",
                          "kill_server", "move_forced", "move_shared", "move_without_server",
                          "pause_shared_owner", "return_disk"]


@pytest.mark.parametrize(
    "options", [["--old-images"], ["--copies", "2", "--faults", *FAULT_NAMES],
                ["--single-connection"],
                ["--single-connection", "--faults", *CONNECTION_FAULT_NAMES]],
    ids=["mixed", "two-copies", "default-settings", "default-settings-connections"])
def test_promises_hold_under_random_faults(tmp_path, options):
    output_directory = tmp_path / "run"
    arguments = parse_arguments(
        [str(output_directory), "--seconds", "45", "--disks", "3", "--rate", "400",
         "--stall-limit", str(STALL_LIMIT_SECONDS), *options])
    assert run_and_check(arguments) == []

    record = read_record(output_directory / "record")
    assert any(client.name for client in record.clients.values()), "no snapshot was read"

    # The same record fails once a part of the last read-back has lost its writes.
    *requests, last_read = sorted(record.requests, key=lambda request: (
        request.kind == "read" and any(request.read_values)
        and not record.clients[request.client_id].name, request.end))
    requests.append(last_read._replace(read_values=(ZERO,) * last_read.cell_count))
    violations = check_record(Record(record.events, requests), STALL_LIMIT_SECONDS)
    assert {violation.check for violation in violations} == {"durability"}
