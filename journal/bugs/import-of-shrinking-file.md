# `disk import` accepted a file that shrank

**Found by.** An independent test of the operators' commands, as a lead.

**Symptom.** The reader reported the full size for a file that was truncated during the import, so the rest of
the disk would be zeros.

**Cause.** `SEEK_DATA` fails alike in a final hole and beyond the end of the file.

**Fix.** At the end of the image, the reader compares the size of the file with its size at the start.

**Cost.** None.

**Tests.** `ImageReaderTest.FileThatShrinksWhileItIsReadIsAnError`.
