# W31: a device with 4 GiB of free space admitted any amount

**Found by** an independent test of requests.

**Symptom.** Two concurrent `NO_HOLE` zeroings of 2.5 GiB, of which one fitted, both failed after erasing data.

**Cause.** A reply states at most 4 GiB, and `IoReply::GetWritableBytes` took that value for no limit.

**Fix.** It is a lower bound. Larger claims use the exact space in the answer to a [reservation](w23-race-for-space.md).
Below feature level 2, they wait until the gateway's earlier claims have shrunk.

**Cost.** Beside more than 1 GiB of claims on a device, a gateway's writes to it need a reservation.

**Test.** `LargeDriveClaimTest`.
