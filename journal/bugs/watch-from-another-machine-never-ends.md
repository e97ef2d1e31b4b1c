# `status --watch --at` never ended if it missed the finish

**Found by** the fix of [tasks that miss the finish](peer-that-misses-the-finish-never-exits.md), as its limit.

**How it showed.** The peers finished and exited between two looks. Without their folder, the watch said "trying again" for ever.

**Cause.** It asked every 2 s, and a peer that has exited looks like one that has crashed.

**Fix.** Like the dashboard, it keeps one request waiting at a peer, which answers it at the finish. If nobody answers for 10 minutes, or for `--wait`, it fails, and says that it cannot tell.

**Test.** `tests/ring/test_missed_finish.py`.

**Cost.** One more connection. A watch without `--dir` no longer outlasts an outage of over 10 minutes, unless `--wait` says so.

**Tried and failed.** At first a finish was remembered for good. A model that tested the fix had the run finish and be continued between two looks, and later stopped the watched peer for 6 s: the watch said "Finished" and exited 0. A look that finds the run going on in a later epoch now voids the finish, and the request waits for the next one.
