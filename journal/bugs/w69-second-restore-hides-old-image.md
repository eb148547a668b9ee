# W69: a start from one image hid a second, newer image

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** During a metadata outage, both servers started from one image and then from a newer one, which still lacked writes. They served old data, although no host had rebooted.

**Cause.** Each start set the host counter to that of the device, also if it had just refuted the device. The verdict was only on the first image.

**Fix.** A rolled-back store leaves the host counter unchanged until a leader has registered it. It acknowledges no write before that.
From then on the global state refutes the other images. So does the host, for a `metadata recover`: it knows a boot that they lack, and a later epoch than theirs.

**Rejected.** A mark in host memory that refutes every image. It would also refute the latest data, if the operator puts that back.

**Cost.** None.

**Tests.** `HostCounterTest`.
