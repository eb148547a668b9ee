"""The values that `disk attach` parses and prints."""

import os
import re
import struct

from nbd_io import get_socket_path


def test_uid_with_a_leading_zero_is_decimal(cluster):
    cluster.run("disk", "create", "a", "--size", "1M")
    path = get_socket_path(cluster.attach_disk("a", "--uid", "070002"))
    # The header and the owner's entry precede that of the further user.
    assert struct.unpack_from("<I", os.getxattr(path, "system.posix_acl_access"), 16) == (70002,)


def test_reconnect_delay_includes_an_attempt_after_an_outage_of_600_seconds(cluster):
    cluster.run("disk", "create", "a", "--size", "1M")
    options = cluster.attach_disk("a", "--format", "qemu")
    attempt_seconds, backoff_seconds = 0, 1  # As in QEMU's nbd/client-connection.c.
    while attempt_seconds < 600:
        attempt_seconds += backoff_seconds
        backoff_seconds = min(2 * backoff_seconds, 16)
    assert attempt_seconds < int(re.search(r"reconnect-delay=(\d+)", options)[1])
