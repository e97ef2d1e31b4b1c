# The standing order never fired under churn, or after a requeue

**Found by** a model that reviewed the release.

**How it showed.** Dead peers were never retired. After a requeue with one task of 12 absent, no best could be read and the run never finished.

**Cause.** The order's clock was the hub's, and the hub moves with every join. And the order went through Paxos, which after a requeue waits for that very peer.

**Fix.** A peer's downtime is in its gossip row, and every peer with a majority adds to it. The order does not wait for the next config.

**Test.** `test_it_is_on_time_though_no_machine_lives_that_long` and `test_its_clock_outlasts_a_requeue_and_it_ends_the_wait_after_it`.

More is in [The next members as one function](../next-config.md) and [Late, stuck, and over the budget](../late-and-stuck.md).
