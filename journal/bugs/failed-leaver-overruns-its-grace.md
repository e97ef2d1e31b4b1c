# A peer that could not leave overran a short grace

**Found by** the test of notice, which then got a longer grace. A model that audited the tests asked for the old one back.

**How it showed.** With `--leave-on-exit --grace-s 6` and no majority, the launcher killed the peer in about one run of twenty.

**Cause.** The peer tried to leave for 4.2 s. It then waited 1 s more for the same results to be archived, which left 0.8 s to save, close its server and exit.

**Fix.** A peer that has waited through its notice saves at once. Its results are in the saved state, as they were before.

**Test.** `tests/peer/test_exit_without_a_majority.py`, in virtual time. `tests/ring/test_notice.py` has its grace of 6 s again.

**Cost.** None that is known.
