# A seed did not replay after a failed read of the defragmenter

**Found by** `simulator_replay`: the two runs of seed 107 differed in about half of all processes.

**Cause.** `BlockMover` ignored the status of its reads, and relied on each block's checksum. Its buffer is uninitialized, and sometimes held the right block from
an earlier allocation. The move then succeeded or not, depending on the heap. No wrong data was stored.

Hash iteration order was the first guess, and wrong. A debugger's trace of `Simulation::Schedule` in two runs showed the first difference in the batch after a move.

**Fix.** The blocks of a failed read are not moved.
