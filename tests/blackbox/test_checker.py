"""Shows, with small constructed records, that each check accepts and rejects what it should."""

import pytest

from cell_data import CORRUPT, UNKNOWN, ZERO, decode_cells, decode_extents, encode_cells
from check_record import check_record
from record import CELLS_PER_STRIPE, DISCONNECTED, NO_SPACE, UNANSWERED, Event, Record, Request

OWNER, NEW_OWNER, SNAPSHOT_READER, SCANNER, CLONE_OWNER = 1, 2, 3, 4, 5
METADATA_SERVERS = ["metadata-0", "metadata-1", "metadata-2"]
STORAGE_SERVERS = ["storage-0", "storage-1", "storage-2"]
STALL_LIMIT_SECONDS = 10
SNAPSHOT = Event("snapshot", 10, 15, "disk", "first")
FENCE = Event("fence", 10, 11, "disk", client_id=OWNER)
GATEWAY_CRASH = Event("crash", 3, 5, nodes=["gateway-0"])


def make_write(value, start, end, cells=range(4), error="", client_id=OWNER):
    kind = "zero" if value == ZERO else "write"
    return Request(client_id, kind, cells.start, len(cells), start, end, error, value)


def make_read(values, start, end, client_id=OWNER, first_cell=0):
    values = (values,) * 4 if isinstance(values, int) else tuple(values)
    return Request(client_id, "read", first_cell, len(values), start, end, read_values=values)


def make_snapshot_read(first_value, second_value):
    return make_read([first_value] * 4 + [second_value] * 4, 30, 31, SNAPSHOT_READER)


def make_map(start, first_segment, generation=1, end=99):
    """`first_segment` maps server numbers to states. Segments 1 and 2 continue a ring of three."""
    segments = [first_segment, {1: "current", 2: "current"}, {2: "current", 0: "current"}]
    return Event("map", start, end, "disk", generation=generation, segments=[
        [[f"storage-{index}", state] for index, state in segment.items()]
        for segment in segments])


def find_failed_checks(requests, events=(), cell_count=0, move_time=0, is_guest=False,
                       may_be_proxy=False):
    """Checks a record of one disk. The read-back must cover `cell_count` cells."""
    first_change = min((event.start for event in events if event.kind == "map"), default=99)
    record = Record([
        Event("cluster", 0, 0, nodes=METADATA_SERVERS),
        Event("disk", 0, 0, "disk", cell_count=cell_count),
        Event("load", 0, 99, "disk", nodes=["gateway-0"], client_id=OWNER, is_guest=is_guest,
              may_be_proxy=may_be_proxy),
        Event("load", move_time, 99, "disk", nodes=["gateway-1"], client_id=NEW_OWNER),
        Event("scan", 0, 99, "disk", "first", ["gateway-1"], SNAPSHOT_READER),
        Event("scan", 0, 99, "disk", nodes=["gateway-0"], client_id=SCANNER),
        make_map(0, {0: "current", 1: "current"}, end=first_change), *events], requests)
    return {violation.check for violation in check_record(record, STALL_LIMIT_SECONDS)}


@pytest.mark.parametrize("requests, expected_checks", [
    ([make_read(7, 40, 41, CLONE_OWNER)], set()),
    ([make_read(8, 40, 41, CLONE_OWNER)], {"linearizability"}),
    ([make_read(ZERO, 40, 41, CLONE_OWNER)], {"linearizability"}),
    ([make_write(ZERO, 38, 39, client_id=CLONE_OWNER), make_read(7, 40, 41, CLONE_OWNER)],
     {"linearizability"}),
])
def test_clone_starts_as_its_parent_snapshot(requests, expected_checks):
    events = [SNAPSHOT, Event("disk", 32, 33, "clone", parent="disk@first"),
              Event("load", 34, 99, "clone", nodes=["gateway-0"], client_id=CLONE_OWNER)]
    parent_requests = [make_write(7, 1, 2), make_write(8, 20, 21), make_snapshot_read(7, ZERO)]
    assert find_failed_checks(parent_requests + requests, events) == expected_checks


@pytest.mark.parametrize("first_value, second_value, expected_checks", [
    (ZERO, ZERO, set()), (7, ZERO, set()), (7, 8, set()), (ZERO, 8, {"snapshot contents"})])
def test_group_has_one_instant(first_value, second_value, expected_checks):
    writer, reader = 10, 11
    events = [SNAPSHOT, Event("disk", 0, 0, "other"), Event("snapshot", 10, 15, "other", "first"),
              Event("load", 0, 99, "other", nodes=["gateway-1"], client_id=writer),
              Event("scan", 0, 99, "other", "first", ["gateway-1"], reader)]
    requests = [make_write(7, 11, 12), make_write(8, 13, 14, client_id=writer),
                make_snapshot_read(first_value, ZERO), make_read(second_value, 30, 31, reader)]
    assert find_failed_checks(requests, events) == expected_checks


def test_cells_describe_their_write_and_position():
    data = encode_cells(7, range(2, 6))
    assert decode_cells(data, range(2, 6)) == [7] * 4
    assert decode_cells(bytes(len(data)), range(2, 6)) == [ZERO] * 4
    assert decode_cells(data, range(6, 10)) == [CORRUPT] * 4
    assert decode_cells(data[:-1] + bytes([data[-1] ^ 1]), range(2, 6)) == [7, 7, 7, CORRUPT]
    assert decode_cells(bytes(8) + data[8:], range(2, 6)) == [CORRUPT, 7, 7, 7]


@pytest.mark.parametrize("requests, expected", [
    ([make_write(1, 0, 1), make_write(2, 2, 3), make_read(2, 4, 5)], set()),
    ([make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)], {"linearizability"}),
    ([make_write(1, 0, 3), make_write(2, 2, 4), make_read(1, 5, 6)], set()),
    ([make_read(1, 0, 1), make_write(1, 2, 3)], {"linearizability"}),
    ([make_write(1, 0, 9), make_read(ZERO, 1, 2), make_read(1, 3, 4)], set()),
    ([make_write(1, 0, 9), make_read(1, 1, 2), make_read(ZERO, 3, 4)], {"linearizability"}),
    ([make_write(1, 0, 1), make_write(ZERO, 2, 3), make_read(1, 4, 5)], {"linearizability"}),
    ([make_write(1, 0, 2), make_write(2, 0, 2, range(1, 2)), make_read([1, 2, 1, 1], 3, 4)], set()),
    # A read-modify-write lost the concurrent write to another cell.
    ([make_write(1, 0, 2, range(1)), make_write(2, 0, 2, range(1, 2)),
      make_read([0, 2, 0, 0], 3, 4)], {"linearizability"}),
    ([make_write(1, 0, 2), make_write(2, 0, 2), make_read([1, 1, 2, 2], 3, 4)], {"torn block"}),
    ([make_write(1, 0, 1), make_read([1, CORRUPT, 1, 1], 2, 3)], {"corrupt data"}),
    ([make_read(99, 2, 3)], {"corrupt data"}),
    ([make_write(1, 0, 1), make_read(ZERO, 2, 3, SCANNER)], {"durability"}),
])
def test_block_histories(requests, expected):
    assert find_failed_checks(requests) == expected


@pytest.mark.parametrize("first_value, second_value, expected", [
    (1, 1, set()), (2, 2, set()), (2, 1, {"linearizability"}), (1, 2, {"linearizability"})])
def test_write_without_reply_is_decided_by_the_next_read(first_value, second_value, expected):
    requests = [make_write(1, 0, 1), make_write(2, 2, 4, error=DISCONNECTED),
                make_read(first_value, 6, 7), make_read(second_value, 8, 9)]
    assert find_failed_checks(requests, [GATEWAY_CRASH]) == expected


def test_block_status_may_not_hide_data():
    assert decode_extents([4096, 3, 4096, 0], range(4, 16)) == [ZERO] * 4 + [UNKNOWN] * 8
    for value, expected in [(UNKNOWN, set()), (ZERO, {"linearizability"})]:
        status = make_read(value, 2, 3)._replace(kind="status")
        assert find_failed_checks([make_write(1, 0, 1), status]) == expected


def test_read_back_must_cover_the_disk():
    requests = [make_write(1, 0, 1), make_read(1, 2, 3, SCANNER)]
    assert find_failed_checks(requests, cell_count=4) == set()
    assert find_failed_checks(requests, cell_count=8) == {"durability"}


@pytest.mark.parametrize("requests, is_correct", [
    ([make_write(1, 0, 1), make_write(2, 16, 17), make_snapshot_read(1, ZERO)], True),
    ([make_write(1, 0, 1), make_snapshot_read(ZERO, ZERO)], False),
    ([make_write(1, 16, 17), make_snapshot_read(1, ZERO)], False),
    ([make_write(1, 11, 12), make_write(2, 13, 14, range(4, 8)),
      make_snapshot_read(1, ZERO)], True),
    # The cut holds a write, but not one that was acknowledged earlier.
    ([make_write(1, 11, 12), make_write(2, 13, 14, range(4, 8)),
      make_snapshot_read(ZERO, 2)], False),
    ([make_write(1, 0, 1, range(8)), make_write(2, 11, 12, range(8)),
      make_snapshot_read(2, 1)], False),
    ([make_write(1, 11, 12), make_snapshot_read(ZERO, ZERO), make_snapshot_read(1, ZERO)], False),
])
def test_snapshot_contents(requests, is_correct):
    expected = set() if is_correct else {"snapshot contents"}
    assert find_failed_checks(requests, [SNAPSHOT]) == expected


@pytest.mark.parametrize("requests, expected", [
    ([make_write(1, 12, 13, error="EIO")], set()),
    ([make_write(1, 12, 13)], {"fencing"}),
    ([make_write(1, 12, 13, client_id=NEW_OWNER), make_read(ZERO, 14, 15)], {"fencing"}),
    ([make_write(1, 12, 13, error="EIO"), make_read(1, 14, 15, NEW_OWNER)], {"linearizability"}),
    ([make_write(1, 9, 19, error="EIO"), make_read(1, 12, 13, NEW_OWNER)], set()),
    # A write of the paused gateway takes effect after the takeover.
    ([make_write(1, 9, 19), make_read(ZERO, 12, 13, NEW_OWNER), make_read(1, 20, 21, NEW_OWNER)],
     {"linearizability"}),
])
def test_fencing(requests, expected):
    assert find_failed_checks(requests, [FENCE]) == expected


@pytest.mark.parametrize("error, events", [
    ("EIO", [GATEWAY_CRASH]), (DISCONNECTED, []), (UNANSWERED, [GATEWAY_CRASH]),
    (DISCONNECTED, [Event("crash", 3, 5, nodes=["storage-0"])]),
    ("", [Event("snapshot", 10, 15, "disk", "first", error="aborted")])])
def test_unexpected_errors(error, events):
    assert find_failed_checks([make_write(1, 2, 4, error=error)], events) == {"unexpected error"}


@pytest.mark.parametrize("handshake_end, start, end, error, expected", [
    (1, 6, 7, DISCONNECTED, set()),
    (4, 6, 7, DISCONNECTED, {"unexpected error"}),
    (1, 1, 2, DISCONNECTED, {"unexpected error"}),
    (1, 6, 7, "ESHUTDOWN", {"unexpected error"}),
    (1, 6, 17, DISCONNECTED, {"availability"})])
def test_only_a_connection_to_the_killed_process_may_close_late(handshake_end, start, end, error,
                                                                expected):
    request = make_write(1, start, end, error=error)._replace(handshake_end=handshake_end)
    assert find_failed_checks([request], [GATEWAY_CRASH]) == expected


@pytest.mark.parametrize("event", [
    Event("crash", 3, 5, nodes=["gateway-1"]), Event("crash", 3, 5, nodes=["storage-0"]),
    Event("outage", 3, 5, nodes=["gateway-0"])])
def test_no_other_fault_excuses_a_late_disconnection(event):
    request = make_write(1, 6, 7, error=DISCONNECTED)._replace(handshake_end=1)
    assert find_failed_checks([request], [event]) == {"unexpected error"}


@pytest.mark.parametrize("requests, expected", [
    ([make_write(1, 2, 3, error=NO_SPACE), make_read(ZERO, 6, 7)], set()),
    ([make_write(1, 2, 3, error=NO_SPACE), make_read(1, 6, 7)], {"linearizability"}),
    ([make_write(1, 6, 7, error=NO_SPACE)], {"unexpected error"}),
    ([Request(OWNER, "trim", 0, 4, 2, 3, NO_SPACE)], {"unexpected error"})])
def test_full_devices(requests, expected):
    assert find_failed_checks(requests, [Event("full", 1, 5)]) == expected


CLONE_EVENTS = [SNAPSHOT, Event("disk", 32, 33, "clone", parent="disk@first"),
                Event("load", 34, 99, "clone", nodes=["gateway-0"], client_id=CLONE_OWNER)]


@pytest.mark.parametrize("first_cell, clone_requests, events, is_accepted", [
    (0, [], [], True),
    (CELLS_PER_STRIPE, [], [], False),
    (0, [], [Event("flatten", 34, 35, "clone")], False),
    (0, [], [Event("flatten", 34, 39, "clone")], True),
    (0, [make_write(8, 34, 35, client_id=CLONE_OWNER)], [], False),
    (0, [make_write(8, 34, 35, client_id=CLONE_OWNER)],
     [Event("snapshot", 35, 36, "clone", "second")], True)])
def test_clone_trim_is_refused_only_for_new_whiteouts(first_cell, clone_requests, events,
                                                      is_accepted):
    requests = [make_write(7, 1, 2), make_snapshot_read(7, ZERO), *clone_requests,
                Request(CLONE_OWNER, "trim", first_cell, 4, 38, 39, NO_SPACE)]
    failed_checks = find_failed_checks(requests, [*CLONE_EVENTS, Event("full", 37, 50), *events])
    assert ("unexpected error" not in failed_checks) == is_accepted


@pytest.mark.parametrize("full_start, read_value, expected", [
    (37, 7, set()), (37, ZERO, {"linearizability"}), (45, 7, {"unexpected error"})])
def test_clone_trim_is_refused_only_when_full_and_changes_nothing(full_start, read_value, expected):
    events = [*CLONE_EVENTS, Event("full", full_start, 50)]
    requests = [make_write(7, 1, 2), make_snapshot_read(7, ZERO),
                Request(CLONE_OWNER, "trim", 0, 4, 38, 39, NO_SPACE),
                make_read(read_value, 40, 41, CLONE_OWNER)]
    assert find_failed_checks(requests, events) == expected


@pytest.mark.parametrize("stalled_request, earlier_requests, is_exempt", [
    (make_write(9, 41, 60, client_id=CLONE_OWNER), [], False),
    (make_write(9, 41, 60, range(2), client_id=CLONE_OWNER), [], True),
    (make_write(ZERO, 41, 60, client_id=CLONE_OWNER), [], True),
    (make_write(9, 41, 60, client_id=CLONE_OWNER), [make_read(7, 40.5, 60, CLONE_OWNER)], True),
    (make_read(7, 41, 60, CLONE_OWNER), [], True),
    (make_read(9, 41, 60, CLONE_OWNER), [make_write(9, 35, 36, client_id=CLONE_OWNER)], False),
    (make_read(ZERO, 41, 60, CLONE_OWNER),
     [make_write(9, 35, 36, client_id=CLONE_OWNER),
      make_write(ZERO, 37, 38, client_id=CLONE_OWNER)], True)])
def test_clone_waits_only_for_blocks_of_its_parent(stalled_request, earlier_requests, is_exempt):
    clone_map = Event("map", 33, 99, "clone", generation=1,
                      segments=[[["storage-2", "current"], ["storage-3", "current"]]] * 3)
    events = [*CLONE_EVENTS, clone_map, Event("outage", 40, 60, nodes=STORAGE_SERVERS[:2])]
    requests = [make_write(7, 1, 2), make_snapshot_read(7, ZERO), *earlier_requests,
                stalled_request]
    assert find_failed_checks(requests, events) == (set() if is_exempt else {"availability"})


@pytest.mark.parametrize("stopped_nodes, outage_end, is_exempt", [
    ([], 20, False), (["storage-0"], 20, False), (["storage-0", "metadata-0"], 20, False),
    (METADATA_SERVERS, 20, False), (["gateway-1"], 20, False), (["gateway-0"], 20, True),
    (["storage-0", "storage-1"], 20, True), (["storage-0", "storage-1"], 5, False),
    (["storage-0", *METADATA_SERVERS[:2]], 20, True)])
def test_availability(stopped_nodes, outage_end, is_exempt):
    outage = Event("outage", 1, outage_end, nodes=stopped_nodes)
    expected = set() if is_exempt else {"availability"}
    assert find_failed_checks([make_write(1, 0, 21)], [outage], move_time=50) == expected


@pytest.mark.parametrize("cells, is_exempt", [
    (range(4), True), (range(CELLS_PER_STRIPE, CELLS_PER_STRIPE + 4), False),
    (range(CELLS_PER_STRIPE - 4, CELLS_PER_STRIPE + 4), True),
    (range(2 * CELLS_PER_STRIPE, 3 * CELLS_PER_STRIPE), False),
    (range(3 * CELLS_PER_STRIPE, 3 * CELLS_PER_STRIPE + 4), True)])
def test_two_stopped_servers_excuse_only_their_common_segment(cells, is_exempt):
    outage = Event("outage", 1, 20, nodes=STORAGE_SERVERS[:2])
    expected = set() if is_exempt else {"availability"}
    assert find_failed_checks([make_write(1, 0, 21, cells)], [outage]) == expected


def test_request_may_not_wait_behind_a_conflicting_one_without_a_copy():
    requests = [make_read([ZERO] * 8, 1, 21, first_cell=CELLS_PER_STRIPE - 4),
                make_write(ZERO, 2, 21, range(CELLS_PER_STRIPE, CELLS_PER_STRIPE + 4))]
    outage = Event("outage", 1, 20, nodes=STORAGE_SERVERS[:2])
    assert find_failed_checks(requests[:1], [outage]) == set()
    assert find_failed_checks(requests, [outage]) == {"availability"}


def test_failure_without_a_majority_excuses_only_the_segments_of_that_server():
    outage = Event("outage", 1, 20, nodes=["storage-2", *METADATA_SERVERS])
    assert find_failed_checks([make_write(1, 0, 21)], [outage], move_time=50) == {"availability"}


def test_attached_snapshot_needs_no_metadata_server():
    events = [SNAPSHOT, Event("outage", 20, 40, nodes=METADATA_SERVERS)]
    read = make_read(ZERO, 20, 40, SNAPSHOT_READER)
    assert find_failed_checks([read], events) == {"availability"}
    restart = Event("crash", 21, 22, nodes=["gateway-1"])
    assert find_failed_checks([read], [*events, restart]) == set()


@pytest.mark.parametrize("stopped_nodes, is_exempt", [
    ([], False), (["gateway-0", "storage-0"], False), (["gateway-1"], True),
    (STORAGE_SERVERS[:2], True), (METADATA_SERVERS, True)])
def test_attach_time(stopped_nodes, is_exempt):
    events = [Event("attach", 0, 21, "disk", nodes=["gateway-1"]),
              Event("outage", 1, 20, nodes=stopped_nodes)]
    assert find_failed_checks([], events) == (set() if is_exempt else {"attach time"})


@pytest.mark.parametrize("write_end, nodes, other_events, expected", [
    (12, ["storage-0"], [], set()), (13, ["storage-0"], [], {"failover time"}),
    (13, ["metadata-0"], [], set()), (13, ["storage-0", "storage-2"], [], set()),
    (13, ["storage-0"], [Event("crash", 5, 8, name="kill_leader", nodes=["metadata-0"])], set()),
    (13, ["storage-0"], [Event("crash", 5, 6, name="kill_leader", nodes=["metadata-0"])],
     {"failover time"})])
def test_failure_of_one_server_has_a_shorter_limit(write_end, nodes, other_events, expected):
    events = [Event("crash", 10, 20, name="terminate_node", nodes=nodes), *other_events]
    assert find_failed_checks([make_write(1, 10, write_end)], events) == expected


@pytest.mark.parametrize("spares, events, expected", [
    ({}, [], {"second copy"}), ({2: "spare"}, [], set()),
    ({}, [Event("full", 1, 40)], {"second copy"}),
    ({}, [Event("partition", 1, 40, nodes=["storage-2"], peers=["gateway-0", "storage-1"])],
     {"second copy"}),
    ({}, [Event("crash", 1, 27, nodes=["storage-2"])], {"second copy"}),
    ({}, [Event("crash", 1, 28, nodes=["storage-2"])], set())])
def test_write_gets_a_second_copy(spares, events, expected):
    events = [make_map(1, {0: "offline", 1: "current", **spares}),
              Event("crash", 0, 40, nodes=["storage-0"]), *events]
    assert find_failed_checks([make_write(1, 30, 31)], events) == expected


@pytest.mark.parametrize("nodes, peers, is_exempt", [
    (["storage-1"], METADATA_SERVERS, False), (["gateway-0"], METADATA_SERVERS, False),
    (["gateway-0"], ["storage-1"], False), (["storage-1"], ["gateway-1", "storage-2"], False),
    (["storage-1"], ["gateway-0", "storage-2"], True), (["gateway-0"], STORAGE_SERVERS, True)])
def test_partition_excuses_only_a_copy_without_any_path(nodes, peers, is_exempt):
    events = [Event("crash", 1, 20, nodes=["storage-0"]),
              Event("partition", 1, 20, nodes=nodes, peers=peers)]
    expected = set() if is_exempt else {"availability"}
    assert find_failed_checks([make_write(1, 0, 21)], events, move_time=50) == expected


BYPASSED = {0: "offline", 1: "current"}
COVERED = {**BYPASSED, 2: "spare"}


@pytest.mark.parametrize("maps, has_write, is_exempt", [
    ([make_map(1, BYPASSED)], True, True),
    ([make_map(1, BYPASSED)], False, False),
    ([make_map(1, COVERED)], True, False),
    ([make_map(1, BYPASSED, end=2), make_map(2, COVERED)], True, True),
    ([make_map(1, BYPASSED, end=2), make_map(2, COVERED)], False, False),
    ([make_map(1, COVERED, generation=2)], True, False),
    ([make_map(1, COVERED, end=2), make_map(2, {**BYPASSED, 2: "syncing"})], True, False),
    ([make_map(1, {0: "merging", 1: "offline", 2: "spare"})], True, False),
    ([make_map(1, {0: "offline", 1: "offline"})], False, False)])
def test_only_unreachable_acknowledged_writes_excuse_a_wait(maps, has_write, is_exempt):
    events = [*maps, make_map(20, {0: "current", 1: "current"}),
              Event("crash", 0, 2, nodes=["storage-0", "storage-2"]),
              Event("crash", 3, 20, nodes=["storage-1"])]
    requests = [make_write(1, 1.2, 1.5)] * has_write + [make_write(2, 3, 21)]
    assert find_failed_checks(requests, events) == (set() if is_exempt else {"availability"})


REPLACED_SPARE = {**BYPASSED, 2: "offline", 3: "spare"}


@pytest.mark.parametrize("second_segment, generation, stopped_servers, is_exempt", [
    pytest.param(REPLACED_SPARE, 1, [], False, id="successive spares"),
    pytest.param(REPLACED_SPARE, 1, ["storage-2"], True, id="first spare down"),
    pytest.param(REPLACED_SPARE, 1, ["storage-3"], True, id="second spare down"),
    pytest.param({**BYPASSED, 2: "syncing"}, 1, [], False, id="spare is the move target"),
    pytest.param({**REPLACED_SPARE, 3: "syncing"}, 1, [], False, id="move target after a spare"),
    pytest.param(COVERED, 2, [], False, id="takeover"),
    pytest.param({**BYPASSED, 3: "spare"}, 2, [], False, id="takeover drops the spare"),
    pytest.param({**BYPASSED, 3: "syncing"}, 1, [], False, id="move drops the spare"),
    pytest.param({1: "current", 2: "syncing"}, 1, [], False, id="move drops its source early"),
    pytest.param({1: "current", 2: "current"}, 1, ["storage-2"], True, id="finished move"),
    pytest.param({1: "current", 2: "offline", 3: "spare"}, 1, ["storage-2"], True,
                 id="move finished between two samples")])
def test_joint_copy_must_serve(second_segment, generation, stopped_servers, is_exempt):
    events = [make_map(1, COVERED, end=3), make_map(4, second_segment, generation),
              Event("crash", 0, 8, nodes=["storage-0"]),
              Event("crash", 7, 30, nodes=["storage-1", *stopped_servers])]
    requests = [make_write(1, 2, 2.5), make_write(2, 5, 5.5), make_read(2, 9, 31)]
    assert find_failed_checks(requests, events) == (set() if is_exempt else {"availability"})


@pytest.mark.parametrize("first_value, second_value, second_start, is_guest, is_exempt", [
    (ZERO, ZERO, 3, True, True), (ZERO, ZERO, 3, False, False), (ZERO, ZERO, 1, True, False),
    (1, ZERO, 3, True, False), (ZERO, 2, 3, True, False)])
def test_only_zeroing_of_a_guest_may_wait_for_earlier_zeroing(first_value, second_value,
                                                              second_start, is_guest, is_exempt):
    reachable_cells = range(CELLS_PER_STRIPE, CELLS_PER_STRIPE + 4)
    requests = [make_write(first_value, 2, 21),
                make_write(second_value, second_start, 21, reachable_cells)]
    outage = Event("outage", 1, 20, nodes=STORAGE_SERVERS[:2])
    expected = set() if is_exempt else {"availability"}
    assert find_failed_checks(requests, [outage], is_guest=is_guest) == expected


def test_slowdown_excuses_nothing():
    slowdown = Event("slowdown", 1, 20, nodes=STORAGE_SERVERS)
    assert find_failed_checks([make_write(1, 0, 21)], [slowdown]) == {"availability"}


@pytest.mark.parametrize("server, write_start, expected", [
    ("storage-0", 6, {"expulsion"}), ("storage-0", 4, set()), ("storage-2", 6, set())])
def test_expelled_server_may_not_complete_a_write(server, write_start, expected):
    expulsion = Event("expulsion", 5, 9, nodes=[server])
    assert find_failed_checks([make_write(1, write_start, 7)], [expulsion]) == expected


def test_disk_that_moves_needs_the_metadata_servers():
    outages = [Event("outage", 1, 20, nodes=[node]) for node in METADATA_SERVERS]
    assert find_failed_checks([make_write(1, 0, 21)], outages) == set()
    assert find_failed_checks([make_write(1, 0, 21)], outages[:1]) == {"availability"}


def test_only_writes_of_a_silent_owner_of_a_shared_disk_may_fail():
    write = make_write(1, 2, 4, error="EIO")
    read = Request(OWNER, "read", 0, 4, 2, 4, "EIO")
    pause = Event("outage", 1, 5, nodes=["gateway-0"])
    events = [pause, Event("snapshot", 3, 4, "disk", "second")]
    assert find_failed_checks([write], events) == set()
    assert find_failed_checks([write], events, move_time=50) == {"unexpected error"}
    assert find_failed_checks([write], events[:1]) == {"unexpected error"}
    assert find_failed_checks([write], events[1:]) == {"unexpected error"}
    assert find_failed_checks([read], events) == {"unexpected error"}
    write_after_lease = make_write(1, 4.5, 6, error="EIO")
    events.append(Event("snapshot", 5, 6, "disk", "third"))
    assert find_failed_checks([write_after_lease], events) == {"unexpected error"}


@pytest.mark.parametrize("stripe, event, is_exempt", [
    (0, make_map(3, COVERED), True), (1, make_map(3, COVERED), False),
    (0, Event("crash", 3, 4, nodes=["gateway-1"]), True),
    (0, Event("crash", 3, 4, nodes=["metadata-0"]), False),
    (0, Event("snapshot", 3, 4, "other", "first"), False)])
def test_eio_needs_an_event_that_concerns_the_write(stripe, event, is_exempt):
    cells = range(stripe * CELLS_PER_STRIPE, stripe * CELLS_PER_STRIPE + 4)
    events = [Event("outage", 1, 5, nodes=["gateway-0"]), event]
    expected = set() if is_exempt else {"unexpected error"}
    assert find_failed_checks([make_write(1, 2, 4, cells, "EIO")], events) == expected


@pytest.mark.parametrize("stopped_nodes, error, expected", [
    (["gateway-0"], "EIO", {"unexpected error"}), (METADATA_SERVERS, "", {"availability"})])
def test_fenced_client_does_not_make_a_disk_shared(stopped_nodes, error, expected):
    events = [Event("outage", 2, 20, nodes=stopped_nodes), SNAPSHOT]
    write = make_write(1, 3, 21, error=error)
    assert find_failed_checks([write], events) == set()
    events.append(Event("fence", 0, 1, "disk", client_id=NEW_OWNER))
    assert find_failed_checks([write], events) == expected


@pytest.mark.parametrize("disk, expected", [("disk", set()), ("other", {"unexpected error"})])
def test_fence_excuses_only_an_aborted_snapshot_of_its_disk(disk, expected):
    snapshot = Event("snapshot", 10, 15, disk, "first", error="aborted")
    assert find_failed_checks([], [FENCE, snapshot]) == expected


def test_fence_excuses_no_other_snapshot_of_a_group():
    snapshots = [Event("snapshot", 10, 15, disk, "first", error="aborted")
                 for disk in ("disk", "other")]
    assert find_failed_checks([], [FENCE, *snapshots]) == {"unexpected error"}


@pytest.mark.parametrize("gateway, expected", [
    ("gateway-0", set()), ("gateway-1", {"unexpected error"})])
def test_only_the_failure_of_its_owner_excuses_an_aborted_snapshot(gateway, expected):
    events = [Event("snapshot", 10, 15, "disk", "first", error="aborted"),
              Event("crash", 11, 12, nodes=[gateway])]
    assert find_failed_checks([], events, move_time=50) == expected


@pytest.mark.parametrize("write_start, has_takeover, expected", [
    (7, True, set()), (9, True, {"unexpected error"}), (7, False, {"unexpected error"})])
def test_owner_without_metadata_servers_has_a_lease_until_the_takeover(write_start, has_takeover,
                                                                       expected):
    partition = Event("partition", 1, 10, nodes=["gateway-0", "storage-0"],
                      peers=[*METADATA_SERVERS, *STORAGE_SERVERS[1:], "gateway-1"])
    takeover = [make_read(ZERO, 4, 8, NEW_OWNER)] if has_takeover else []
    requests = [*takeover, make_write(1, write_start, 11, error="EIO")]
    assert find_failed_checks(requests, [partition, SNAPSHOT]) == expected


@pytest.mark.parametrize("nodes, has_tunnel", [
    (["gateway-0"], True), (["gateway-0", *STORAGE_SERVERS], True),
    (["gateway-0", "gateway-1", *STORAGE_SERVERS], False)])
def test_partition_with_a_tunnel_excuses_nothing(nodes, has_tunnel):
    partition = Event("partition", 1, 20, nodes=nodes, peers=METADATA_SERVERS)
    expected = {"availability", "unexpected error"} if has_tunnel else set()
    write = make_write(1, 2, 21, error="EIO")
    assert find_failed_checks([write], [partition, SNAPSHOT]) == expected


def make_refused_request(request):
    return request._replace(error=DISCONNECTED, handshake_end=2, read_values=())


@pytest.mark.parametrize("other_requests, events, move_time, is_allowed", [
    ([], [], 90, False),
    ([], [], 4, True),
    ([make_read(ZERO, 3, 4, SCANNER)], [], 90, True),
    ([make_read(ZERO, 3, 4, SCANNER, first_cell=4)], [], 90, False),
    ([make_read(ZERO, 0, 1, SCANNER)], [], 90, False),
    ([make_read(ZERO, 7, 8, SCANNER)], [], 90, False),
    ([make_read(ZERO, 3, 4)], [], 90, False),
    ([], [Event("flood", 3, 4, "disk")], 90, True),
    ([], [Event("flood", 3, 4, "other")], 90, False),
])
def test_only_a_write_that_follows_another_client_may_disconnect_a_possible_proxy(
        other_requests, events, move_time, is_allowed):
    write = make_refused_request(make_write(7, 5, 6))
    read = make_refused_request(make_read(ZERO, 5, 6))
    for requests, may_be_proxy, expects_error in [
            ([write, read], True, not is_allowed), ([write], False, True), ([read], True, True)]:
        assert find_failed_checks(
            requests + other_requests, events, move_time=move_time,
            may_be_proxy=may_be_proxy) == ({"unexpected error"} if expects_error else set())


def test_repetition_waits_since_its_first_attempt():
    write = make_write(7, 20, 21)
    assert find_failed_checks([write._replace(first_start=15)]) == set()
    assert find_failed_checks([write._replace(first_start=5)]) == {"availability"}
