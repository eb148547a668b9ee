# W44: a GnuPG file was imported as a raw image

**Found by.** An independent tester (a model) of deployment.

**Symptom.** `disk import` without `--raw` stored the ciphertext and exited with 0.

**Cause.** Only formats on a list of libmagic's descriptions were refused.

**Fix.** A rule that needs no list: a disk consists of whole sectors, so a file whose size is no multiple of 512 is refused unless
`--raw` or `--expected-size` is given. That covers 511 of 512 compressed, encrypted or truncated files of any format. OpenPGP has
no signature, and libmagic knows only some key types, so its packets are parsed as well.

**Rejected.** Accepting only what libmagic calls data or a disk: it also names some random data, such as an encrypted volume, as a
key or a program.

**Cost.** A script that imports a file with a partial last sector needs `--raw` or `--expected-size`.

**Tests.** `test_openpgp_message_is_refused_whatever_its_key_type` and `test_unknown_format_with_a_partial_sector_is_refused`.
