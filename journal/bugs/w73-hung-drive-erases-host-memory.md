# W73: a restart beside a hung drive erased the server's host memory

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** A storage server was killed while one drive hung in a flush, and started again. Old images of its healthy devices then
served old data. Without images, their segments waited for `server trust`.

**Cause.** The killed process could not exit, so it kept the segment attached, and the new process deleted it as in [W54](w54-crash-in-handover-erases-watermarks.md).

**Fix.** The new process attaches the same segment. Each entry belongs to one store, whose device lock excludes other processes. An entry is claimed with an atomic exchange.

**Cost.** None. The start no longer waits 1 s for the killed process.

**Test.** `HostMemoryTest.ContentSurvivesAProcessThatCannotExit`.
