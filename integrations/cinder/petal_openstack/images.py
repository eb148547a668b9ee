"""Uploads and downloads Glance images, in the format that the image's metadata names.

Cinder's upload_volume and fetch_to_raw let a file's first bytes choose its format. A guest controls
those bytes, and a header can name any file of this host. So every qemu-img call here has `-f`.
"""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from cinder import exception, utils
from cinder.image import accelerator, format_inspector, image_utils
from cinder.volume import throttling, volume_utils
from oslo_config import cfg
from oslo_utils import imageutils, units

# Glance's disk formats, with their names in qemu-img.
QEMU_FORMATS = {"raw": "raw", "iso": "raw", "ami": "raw", "qcow2": "qcow2", "vmdk": "vmdk",
                "vdi": "vdi", "vhd": "vpc", "vhdx": "vhdx", "ploop": "parallels"}
# qemu-img reads a differencing image of these formats as if it had no parent.
UPLOAD_ONLY_FORMATS = ("vhd", "ploop")


def get_qemu_format(image_meta: Any) -> str:
    if image_meta["disk_format"] not in QEMU_FORMATS:
        raise exception.ImageUnacceptable(
            image_id=image_meta["id"],
            reason=f"disk_format={image_meta['disk_format']} is not supported")
    return QEMU_FORMATS[image_meta["disk_format"]]


def convert_raw_file(source: str, target: str, target_format: str, *options: str) -> None:
    with throttling.Throttle.get_default().subcommand(source, target) as throttle:
        utils.execute(*throttle["prefix"], "qemu-img", "convert", "-f", "raw", "-O", target_format,
                      *options, source, target, run_as_root=bool(throttle["prefix"]))


def upload_raw_file(context: Any, image_service: Any, image_meta: Any, path: str,
                    volume: Any) -> None:
    disk_format, qemu_format = image_meta["disk_format"], get_qemu_format(image_meta)
    image_utils.check_image_conversion_disable(disk_format, "raw", image_meta["id"], upload=True)
    with image_utils.temporary_file() as converted_path:
        if qemu_format != "raw":
            # Without force_size, a VHD is rounded up to a disk geometry.
            options = {"qcow2": ["-c"] if cfg.CONF.image_compress_on_upload else [],
                       "vpc": ["-o", "force_size=on"]}.get(qemu_format, [])
            convert_raw_file(path, converted_path, qemu_format, *options)
            path = converted_path
        if image_meta.get("container_format") == "compressed":
            accelerator.ImageAccel(path, path).compress_img(run_as_root=False)
        # With these arguments, Cinder sends the file without inspecting it.
        volume_utils.upload_volume(context, image_service,
                                   {**image_meta, "container_format": "bare"}, path, volume,
                                   volume_format=disk_format)


@contextlib.contextmanager
def download_image(context: Any, image_service: Any, image_id: str,
                   size_gib: int) -> Iterator[list[str]]:
    """Yields the file and the options for `disk import`, which refuses a truncated image."""
    image_meta = image_service.show(context, image_id)
    qemu_format = get_qemu_format(image_meta)
    image_utils.check_image_conversion_disable(image_meta["disk_format"], "raw", image_id)
    with fetch_image(context, image_service, image_meta) as path:
        image_utils.check_virtual_size(inspect_image(image_meta, path).virtual_size, size_gib,
                                       image_id)
        # The size at the import determines the disk's slot count.
        if qemu_format == "raw":
            os.truncate(path, size_gib * units.Gi)
            yield [path, "--raw"]
        else:
            yield [path, f"--format={qemu_format}", f"--min-size={size_gib * units.Gi}"]


@contextlib.contextmanager
def fetch_image(context: Any, image_service: Any, image_meta: Any) -> Iterator[str]:
    """Yields the path of the decompressed image."""
    image_id = image_meta["id"]
    is_compressed = image_meta.get("container_format") == "compressed"
    if is_compressed and not cfg.CONF.allow_compression_on_image_upload:
        raise exception.ImageUnacceptable(
            image_id=image_id,
            reason="container_format=compressed needs allow_compression_on_image_upload")
    with image_utils.temporary_file() as download_path:
        # For a new volume, Cinder has downloaded the image and verified its signature.
        path = image_utils.TemporaryImages.for_image_service(image_service).get(context, image_id)
        if not path:
            path = download_path
            image_utils.fetch(context, image_service, image_id, path, None, None)
        if is_compressed:
            if not accelerator.is_gzip_compressed(path):
                raise exception.ImageUnacceptable(
                    image_id=image_id, reason="container_format=compressed needs a gzip file")
            accelerator.ImageAccel(path, path).decompress_img(run_as_root=False)
        yield path


def inspect_image(image_meta: Any, path: str) -> Any:
    """Returns the result of `qemu-img info`. Refuses an image that refers to another file."""
    disk_format, qemu_format = image_meta["disk_format"], get_qemu_format(image_meta)
    refusal = exception.ImageUnacceptable(
        image_id=image_meta["id"],
        reason=f"it is not a self-contained image of disk_format={disk_format}")
    if disk_format in UPLOAD_ONLY_FORMATS:
        raise exception.ImageUnacceptable(
            image_id=image_meta["id"], reason=f"disk_format={disk_format} cannot be downloaded")
    # An AMI can also hold a container, whose format its metadata does not name.
    if disk_format == "ami" and str(format_inspector.detect_file_format(path)) != "raw":
        raise refusal
    # `qemu-img info` would already open a data file or an extent.
    if qemu_format in ("qcow2", "vmdk"):
        try:
            if not format_inspector.get_inspector(qemu_format).from_file(path).safety_check():
                raise refusal
        except format_inspector.ImageFormatError as error:
            raise refusal from error
    output, _ = utils.execute("qemu-img", "info", "-f", qemu_format, "--output=json", path,
                              prlimit=image_utils.QEMU_IMG_LIMITS)
    info = imageutils.QemuImgInfo(output, format="json")
    extents = (info.format_specific or {}).get("data", {}).get("extents", [])
    if info.backing_file or any(extent["filename"] != path for extent in extents):
        raise refusal
    image_utils.check_image_format(path, qemu_format, image_meta["id"], info)
    return info
