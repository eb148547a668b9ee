# The host memory of a stopped daemon was removed beside 512 others

**Found by** the CI, in the black-box run with `--old-images`.

**Symptom.** Every storage server returned from an image, while the gateways and metadata servers were stopped. Their logs showed new host memory at the next start, and the disks served old data.

**Cause.** A daemon that created a segment removed unused ones above 512, first those without a configuration file, and then those that were opened earliest. The finished tests had left more than 512, with their files.
Losing its segment counts as a reboot of the daemon's machine, so no witness was left. A daemon that the kernel refused a segment also ran without a witness, after a warning.

**Fix.** No daemon removes a segment. One that cannot get its own exits, and at the kernel's limit its error names `kernel.shmmni` and `ipcrm`. A storage server exits before it commits to a store.

**Rejected.**

| option | problem |
|---|---|
| Remove only the segments of absent configuration files. | A file is absent during a restore, which is when the witness is needed, and in another mount namespace. |
| Run without a segment at the limit. | After a crash of that process, an old image could serve although no machine has rebooted. |
| Rename the configurations of finished tests, which was the first remedy. | It protected only the tests. |

**Cost.** A deleted cluster's segments stay until a reboot or `ipcrm`, and after about 300 local clusters no new daemon starts, nor does another program get a segment. A daemon needs System V shared memory.
The tests and the local benchmarks remove their segments. A daemon of 0.6.0 on the same machine still removes those of other daemons, so pytest uses an IPC namespace for each worker and module where it may create one.

**A regression.** An independent tester (a model) of the fix limited a gateway's address space. Each failed attachment left a segment without a name, and after eight no key was free, so the gateway never started again.
That segment is now removed. The tester also saw that a failed first `cluster up` leaves its segments, and that the log advises replacing an added device before the server exits at the limit. Both remain.
A second tester saw that an existing segment that could not be attached counted as absent, so a transient failure could have started the daemon on an empty one. That is now an error.

**Tests.** `HostMemoryTest.ContentSurvivesBesideManyStoppedDaemons`, `FailedAttachmentsUseUpNoKey`, `SegmentThatCannotBeAttachedIsNotReplaced`, `NewSegmentIsRefusedAtTheKernelLimitAndNoneIsRemoved`, and `test_host_memory.py`.
