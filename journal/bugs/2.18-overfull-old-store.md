# 2.18 and X4: writes to an overfull store of 0.3.0 waited without end

**Found** during development, by reasoning.

**Symptom.** With 0.3.0, two devices of 8 MiB were filled to 79%, and then got 60 empty disks of 128 slots. After the upgrade they were
114% full, and no overwrite returned within 10 s.

**Cause.** The reservation for the log exceeds the free space, so the store refuses overwrites too. It must, or no checkpoint could
finish. The gateway found that the write needed no new space, and sent it again after each refusal.

**Fix.** [A write that is refused repeatedly fails](refused-trim-is-repeated.md). On those devices, overwrites now failed in 1 to 3 s, and
succeeded after a trim of 1 MiB.

**Cost.** The guest gets an error.

**Test.** That of the linked entry, which injects the refusals.
