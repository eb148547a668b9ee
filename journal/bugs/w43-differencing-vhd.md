# W43: a differencing VHD was imported without its parent

**Found by.** An independent tester (a model) of deployment.

**Symptom.** A differencing VHD that was padded, had lost its footer or lay on a larger device gave zeros for its parent's blocks.
For the exact file, the refusal advised `qemu-img convert`, which does the same.

**Cause.** The import read the type from the last sector only, while qemu-img opens the copy of the footer in the first sector and
ignores the type.

**Fix.** Both footers are read. The other formats' references are also read from their headers, before qemu-img opens anything.
That showed the same fault in a VMDK with a parent's ID but no file name. The refusal now names the program that created the
image, not qemu-img.

**Cost.** None. A Parallels snapshot has no mark in its own file, so it cannot be recognised.

**Tests.** `test_child_image_is_refused_without_advice_to_convert_it`.
