# Where the documents contradicted each other or the requirements

**Found by** an independent review of the documents of 0.4.0.

| id | subject | result |
|---|---|---|
| X1, G1, G11 | Two copies whenever two servers are up | System fixed: without a reachable second server writes wait, and without space they fail. [Known issues](../docs/known-issues.md) lists the remainder. |
| X2 | Overwrites in a full cluster | Document corrected: a block that a snapshot shares needs new space. |
| X3 | A refused write changes nothing | System fixed by [reservations](bugs/w23-race-for-space.md), with a remainder. |
| X4 | No write waits for space | System fixed. |
| X5 | Either server's return restores a segment | System fixed by [joint copies](joint-copies.md), with remainders. It cannot hold if the spare is lost too. |
| X6, G12 | Serving without a majority | System fixed for unused segments. A new owner needs the majority, or two could write. |
| X7 | Only missed writes are copied | Document corrected: the change log is bounded. |
| X8, X11 to X14 | Exit time, `status`, format 2, loopback NBD, `nbd_address` | Documents corrected. |
| X9 | No setting weakens P1 to P6 | System fixed (W19). |
| X10 | Every seed checks P1 to P8 | Document corrected. |
| G2 | Clock rates and 32-bit checksums | Assumptions about hardware; they stay stated. |
| G3 | Old data after `metadata recover` | System fixed, with remainders that their journal files show to be undecidable. |
| G4 | P3 | Unchanged: a server is outside the epoch once it is reported as expelled. |
| G5 to G7 | Gaps in P4, and the checker's excuses | Mostly fixed; see [the exemptions](blackbox-exemptions.md) and the known gaps. |
| G8 | QEMU 7.2 stops a device | Open: QEMU sends nothing that the gateway could answer. |
| G9 | The instant of a snapshot's cut | Unchanged: no client can observe a more exact one. |
| G10 | Rollbacks without a witness | Narrowed, and shown to be undecidable (W12, W13). |
| G13 | Scale figures are of old releases | Open: no such machines were available. The README says so. |
| G14 | The risk of two copies | Stated in the README's limits. |
