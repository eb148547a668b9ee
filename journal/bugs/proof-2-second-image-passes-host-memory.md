# proof-2: a second old image passed the hosts of the metadata servers

**Found by** an independent tester (a model) of the fix that accepts a member's newer storage, which caused it. 0.6.0 served old data in this case too.

**Symptom.** A cold backup of the cluster is restored, and refused. A second, newer one is restored, and serves old data with health `ok`.

**Cause.** The commits of the refuted image lowered the boot and vote counts in host memory, so the second image looked like a member that had run elsewhere.

**Fix.** The counts of one member never fall.

**Cost.** None.

**Test.** `SecondImageTest.RefutedImageDoesNotLowerTheWitnessOfANewerOne`.
