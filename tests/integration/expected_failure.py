"""Marks the tests of the known issues of the README, and of docs/known-issues.md."""

import pytest


class KnownBugError(AssertionError):
    """The symptom of a known bug. Any other failure of its test is a real one."""


def mark_known_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=True, raises=KnownBugError)


def check_promise(is_kept: object, description: str) -> None:
    """The one assertion of a test that its known bug breaks."""
    if not is_kept:
        raise KnownBugError(description)
