# The host memory of a stopped daemon is removed beside 512 others (open)

**Found by** the CI, in the black-box run with `--old-images`.

**Symptom.** Every storage server returned from an image, while the gateways and metadata servers were stopped. Their logs showed new host memory at the next start, and the disks served old data.

**Cause.** A daemon that creates a segment removes unused ones above 512, first those without a configuration file, and then those that were opened earliest. The finished tests had left more than 512, with their files.
Losing its segment counts as a reboot of the daemon's machine, so no witness was left.

**Why it is open.** It needs over 512 segments of stopped daemons in one IPC namespace, which is about 50 local clusters; a server of a deployment has at most five. Removing none with a configuration would let such clusters
use up the kernel's 4,096 segments, and then new daemons would have no witness at all. No fix was built.

**Tests.** The expected failure `HostMemoryTest.KnownBugSurplusSegmentOfAnExistingConfigurationIsRemoved`. Each pytest test now renames its node configurations when it ends, so that it takes no memory from a running one.
