# A crash counted paid answers twice

**Found by** a model that checked records of clients.

**How it showed.** With syncs of 0.2 s and kills, `status` had a cost of 2,525 for 2,490 calls.

**Cause.** A peer's row announces costs before they are committed. After a restart, what the ring had heard beyond the saved state was kept as the cost of a lost state. The same answers were then taken from the spool.

**Fix.** The answers that a start finds in the spool are set against that difference.

**Test.** `test_answers_that_a_crash_leaves_in_the_spool_count_once` in `tests/peer/test_paid_work.py`.

**Left.** Costs are still sums. If a peer has both lost a state and kept its spool, an answer that it never announced can hide as much of the lost cost. An id for each call would end that, and the rows that heirs double.
