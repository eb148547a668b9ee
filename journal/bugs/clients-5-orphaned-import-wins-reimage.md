# clients-5: a reimage succeeded with the image of an earlier request

**Found by** an independent tester (a model) of the clients.

**Symptom.** The `cinder-volume` worker is killed during a reimage, and the volume is reimaged with another image. It is `available`, and has the first image.

**Cause.** The worker's `disk import` outlived it and its lock, and published the staged disk. The driver took `already_exists` for the result of its own earlier attempt.
A revert across a reimage had the same mistake.

**Fix.** Each command gets `SIGKILL` when the driver's process ends. A staged disk that already exists is deleted and made again, since a request can still be on its way to the leader.
The driver's other uses of `already_exists` name a volume or snapshot whose content no later request changes.

**Cost.** An import whose reply is lost runs a second time.

**Tests.** `test_command_ends_with_the_driver_process` and `test_replacement_ignores_the_staged_disk_of_an_earlier_request`.
