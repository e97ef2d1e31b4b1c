# Each fetch of weights waited for the same dead sources

**Found by** a simulated campaign: seed 600487724714 with `--zones`, on `6b307f9d`.

**How it showed.** A peer on a smaller side evaluated nothing for 43 s, until the partition ended (P7). Its `status` blamed a slow link.

**Cause.** A fetch asked each of its sources for 4.8 s, even one that had been found down since it was named, or that had just left other fetches unanswered. The peer had 133 fetches with about four sources each, nearly all on the other side, and runs six at a time.
Four ended in 15 s. All ten of its orders were waiting for their parents' weights. Repair from a holder that dies halfway goes through the same queue (P1).

**Fix.** A fetch passes over a source that has gone down since it was named. One that is named while it is believed down is still asked, since it may have just written to this peer, but not within 15 s of a silence.

**Test.** `tests/peer/test_queued_fetches.py`. Of 60 bundles that a peer in reach has, 0 and 12 arrived in 10 s, and now all do.

**Cost.** A peer that is wrongly believed down, and misses eight requests in a row, is not asked until it has refuted that or 15 s have passed. It counts as unreached, so nothing is given up for it.
