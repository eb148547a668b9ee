import os

import pytest

pytest.register_assert_rewrite("local_cluster", "verified_load")
from local_cluster import manage_cluster  # noqa: E402

os.environ.pop("PETAL_CONFIG", None)
os.environ.setdefault("UBSAN_OPTIONS", "print_stacktrace=1")
# Debian keeps mkfs.ext4, e2fsck and losetup outside an ordinary user's PATH.
os.environ["PATH"] += ":/usr/sbin:/sbin"


@pytest.fixture
def new_cluster(tmp_path):
    """A cluster that the test creates with its own options."""
    with manage_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    """A running cluster of three storage servers, three metadata servers and a gateway."""
    new_cluster.create()
    return new_cluster
