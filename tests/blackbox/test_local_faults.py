from record import read_record
from run_local import parse_arguments, run_and_check


def test_promises_hold_under_random_faults(tmp_path):
    output_directory = tmp_path / "run"
    arguments = parse_arguments(
        [str(output_directory), "--seconds", "45", "--disks", "2", "--rate", "400"])
    assert run_and_check(arguments) == []

    record = read_record(output_directory / "record")
    assert any(request.kind == "write" and not request.error for request in record.requests)
    assert any(client.name for client in record.clients.values()), "no snapshot was read"
