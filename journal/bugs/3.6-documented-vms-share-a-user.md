# 3.6: the documented deployment gave all VMs one user

**Found by** a review of the documents.

**Symptom.** The deployment guide attached disks with `--uid 64055`, as which libvirt runs every VM. Each QEMU could then
open the other VMs' disks.

**Cause.** The guide made separation an optional later step. A socket's ACL can only tell users apart.

**Fix.** The guide gives each VM its own user, with the `<seclabel>` for it. The QEMU page says that a new attachment
does not inherit `--uid`. The security page said that loopback NBD admits every local user (X13); it needs the attachment
ID, which a command line reveals, so it separates nothing.

**Cost.** None.

**Tests.** `test_runbook.py` runs the guide's command, and `test_file_permissions_separate_the_users_of_vms` checks the
separation. `test_upgrade_and_libvirt_on_one_machine`, which CI skips, runs the `<seclabel>` under libvirt.
