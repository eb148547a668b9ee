"""Derives the settings of a disk from a Cinder volume type."""

from dataclasses import dataclass

from cinder import exception
from cinder.volume import volume_types

COPIES_KEY = "petal:copies"
# The QoS specs, with their options of `disk limit`.
LIMIT_OPTIONS = {"total_iops_sec": "--iops", "total_bytes_sec": "--bandwidth"}


@dataclass(frozen=True)
class DiskSettings:
    # None selects the cluster's default.
    copy_count: int | None
    # A value for each of LIMIT_OPTIONS, or empty for a disk without limits.
    limit_options: list[str]

    def list_copy_options(self) -> list[str]:
        return [] if self.copy_count is None else [f"--copies={self.copy_count}"]


def load_settings(type_id: str) -> DiskSettings:
    """Refuses a spec for petal that it would otherwise ignore."""
    extra_specs = volume_types.get_volume_type_extra_specs(type_id)
    for key, value in extra_specs.items():
        if key.startswith("petal:") and (key != COPIES_KEY or value not in ("2", "3")):
            raise exception.InvalidVolumeType(
                reason=f"{key}={value} is not supported; expected {COPIES_KEY}=2 or 3")
    qos = volume_types.get_volume_type_qos_specs(type_id)["qos_specs"]
    limits = qos["specs"] if qos and qos["consumer"] != "front-end" else {}
    for key, value in limits.items():
        if not (value.isdecimal() if key in LIMIT_OPTIONS else qos["consumer"] == "both"):
            raise exception.InvalidQoSSpecs(
                reason=f"{key}={value} is not supported; expected an integer for one of "
                       + ", ".join(LIMIT_OPTIONS))
    return DiskSettings(
        int(extra_specs[COPIES_KEY]) if COPIES_KEY in extra_specs else None,
        [f"{option}={limits.get(key, 0)}" for key, option in LIMIT_OPTIONS.items() if limits])
