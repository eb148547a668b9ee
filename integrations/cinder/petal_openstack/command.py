"""Runs `petal --json`."""

import json
import os
import uuid
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

from cinder import exception
from oslo_concurrency import processutils
from oslo_config import cfg
from oslo_log import log

LOG = log.getLogger(__name__)


class PetalError(exception.VolumeBackendAPIException):  # type: ignore[misc]
    """A failed command. `error_code` is one of the codes in docs/commands.md."""

    def __init__(self, data: str, error_code: str = "internal") -> None:
        super().__init__(data=f"{error_code}: {data}")
        self.error_code = error_code


@dataclass(frozen=True)
class PetalCommand:
    config_path: str
    credential_path: str
    timeout_seconds: int
    attempt_count: int

    def run(self, *arguments: object, ignored_codes: Collection[str] = ()) -> Any:
        """Returns the JSON result, or None after an error in `ignored_codes`.

        Repeats the command after `unavailable`. All attempts share one request ID, so the change
        is applied at most once.
        """
        request_id = str(uuid.uuid4())
        words = [str(argument) for argument in arguments]
        for remaining_count in reversed(range(self.attempt_count)):
            try:
                return self._run_attempt(request_id, words)
            except PetalError as error:
                if error.error_code in ignored_codes:
                    break
                if error.error_code != "unavailable" or remaining_count == 0:
                    raise
                LOG.warning("Repeating `petal %s` after: %s", " ".join(words), error)
        return None

    def _run_attempt(self, request_id: str, arguments: list[str]) -> Any:
        try:
            output, _ = processutils.execute(
                # A command must not outlive this process, whose locks serialize the commands.
                "setpriv", "--pdeathsig", "KILL",
                "petal", "--json", "--config", self.config_path,
                "--credential", self.credential_path, "--timeout", self.timeout_seconds,
                "--request-id", request_id, *arguments,
                # `disk import --format` converts there.
                env_variables={**os.environ, "TMPDIR": cfg.CONF.image_conversion_dir})
        except processutils.ProcessExecutionError as error:
            message = error.stderr.strip().rpartition("\n")[2] or str(error)
            # A missing file gives `not_found` too, which says nothing about a disk or attachment.
            if self.config_path in message or self.credential_path in message:
                raise PetalError(message) from None
            raise PetalError(message, parse_error_code(error.stdout)) from None
        return json.loads(output)


def parse_error_code(output: str) -> str:
    try:
        document = json.loads(output)
    except ValueError:
        return "internal"
    # Without a leader, `status` prints its result instead of an error.
    return str(document["error"]["code"]) if "error" in document else "unavailable"
