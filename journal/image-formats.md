# Importing images that are not raw

`disk import` stored pzstd, lz4 and fixed VHD files as raw images, because its list of 13 signatures lacked them.

## Identification

| option | result |
|---|---|
| libmagic's MIME type | VMDK, VDI, QED and VHDX are all `application/octet-stream`, like a raw disk. |
| `qemu-img info` | Knows no compressed files, takes a fixed VHD for raw, and parses a header that a guest may have written. |
| libmagic's description, by kind: "compress", "archive", "disk image" | Chosen. libmagic 5.44 lacks VMDK descriptors and Parallels images, so those keep a signature. The last 512 bytes are identified too, for a fixed VHD. |

About 50 of 30,000 random blocks are taken for a container, mostly for zlib. A disk that starts with random bytes,
such as plain dm-crypt, can therefore need `--raw`. That error loses nothing, and the opposite one does.

## Conversion

The wrong guess was that `qemu-img convert` fails on a truncated file. With QEMU 7.2, at seven lengths of a 3 MiB image:

| format | `convert` exits with 0 and wrong content | `check` misses it too |
|---|---|---|
| qcow2 | 7 | 2 |
| VDI | 7 | 7 |
| Parallels | 7 | 2 |
| VMDK | 5 | 1 |
| QED | 2 | 0 |
| VHD, VHDX, stream-optimized VMDK | 0 | 0 |

So the import runs `check`, and also compares the file's size with the offsets that `check` and `map` report.
qemu-img reads a differencing VHD as if it had no parent, so the import reads the type from the footer.

qemu-img cannot write to a pipe. The output is a sparse file without a name, which no crash leaves behind.
Streaming from `qemu-nbd` would need no space, but an NBD client in the product.
