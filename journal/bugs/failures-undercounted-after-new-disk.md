# `failures` said 1 where `status` said 55, after a new disk

**Found by** a model that tested the clients.

**How it showed.** A peer was stopped in good order, and came back on an empty disk. Its cause of failure then had a count of 1, without a warning.

**Cause.** Its table of causes was copied only every 8 s, and not at its exit. Nothing compared the tables with the ring's count.

**Fix.** A peer that exits brings its history's copies up to date. The answer has `uncounted`, which is the ring's count of failures less the causes', and the command and the dashboard show it.

**Test.** `tests/peer/test_what_outlives_a_peer.py`, `tests/ring/test_incomplete_history.py`.

**Cost.** An exit may wait up to 1 s for that copy, while it waits for its islands' copies.
