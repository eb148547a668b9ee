# The black-box checker reported a linearizable history

**Found by** a run of the tests.

**Cause.** The search had chosen the wrong order for two earlier writes. Before it went back, it tried the orders of 15 writes that were
concurrent with the next read, and reached its limit, which counts as a violation.

**Fix.** It goes back at once if no remaining concurrent write has a cell that the read needs. That excludes no solution. The record then passes.

**Test.** `test_read_beside_many_writes_decides_the_order_of_earlier_ones`.

**Checked by** an independent review: the pruning only removes successors, so it cannot hide a violation. It also
agreed with a brute-force search on 500,000 random histories. `test_search_agrees_with_brute_force_on_nearly_valid_histories` runs
10,000. It catches six planted errors of the search, of which the earlier comparison missed two.
