# W38: a volume's or image's bytes chose its format

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** A guest wrote a VMDK descriptor at the start of its volume, and the tenant uploaded the volume as qcow2. The image then held
the file of the `cinder-volume` host that the descriptor named. With a qcow2 header, it held the nested image instead of the volume.
The other direction had the same hole: an image with `disk_format=ami` and that descriptor filled a volume with the host's file.

**Cause.** Cinder's `upload_volume` runs `qemu-img convert` without `-f`, and so does `fetch_to_raw` for an AMI. Cinder's format inspector
takes a text descriptor for raw data, and `qemu-img` does not.

**Fix.** `petal_openstack/images.py` converts in both directions, with the format from Glance's metadata in every `qemu-img` call. Raw
data is never inspected. A qcow2 or VMDK image must pass Cinder's inspector before `qemu-img` opens it, and may have no backing file, data
file or other extent. Cinder only transfers the finished file.

**Rejected.** `convert_image(src_format="raw")` names the format, but first inspects the file and refuses a volume that starts with an
image header. A guest could then still prevent its upload.

**Cost.** An AMI that holds a qcow2 or other container is refused; it needs its real `disk_format`. Before it calls the driver for a new
volume, Cinder still inspects the download by itself, which can only refuse it.

**Test.** `tests/integration/test_openstack_images.py`; both tests fail with the earlier driver.
