# A fill outlived its flatten

**Found by** simulator seed 514799 at `88bdc675`.

**Symptom.** Both gateways of a `--shared` clone waited forever for it.

**Cause.** One gateway lost the disk while a fill, which already held the parent's data, waited to be issued. The other gateway finished the
flatten. The first one regained the disk and sent the fill. Servers refuse a fill of a disk without a flatten, so it blocked its segment,
and with it the release of the disk.

That refusal hid something worse. After the unlink, a trim leaves no whiteout. A server that has missed the unlink accepts the fill, and the
trimmed blocks then show the parent's data again.

| option | verdict |
|---|---|
| Drop a fill if the disk has no parent. | A metadata recovery can keep the parent and forget the flatten, so the servers would still refuse it. |
| Drop the fills of a stopped `Flattener`. | It also stops for each request to release, and a busy shared disk would finish no fill. |
| **Issue a fill only in the tenure that created it.** | Within one tenure, a flatten cannot end before an earlier fill, because its own fill of that stripe waits behind it. |

A handover's successor whose view still has the flatten can undo no trim. A gateway omits whiteouts only once it has seen the unlink, and its successor inherits that view.

**Test.** `FormerOwnerFillTest`, for both outcomes.
