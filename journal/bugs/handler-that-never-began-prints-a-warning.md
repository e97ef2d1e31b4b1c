# A peer that stopped could print that a coroutine was never awaited

**Found by** a model that read the test suite's warnings.

**How it showed.** The stored scenario `random-5209` warned that `_vote_once_synced` was never awaited. Python 3.13 and later also warned of databases that were never closed.

**Cause.** A request's handler gives a coroutine, and a new task awaits it. A node that stops in between cancels that task before its first step. No vote is lost that a stop a moment sooner would not lose, so only the warning was wrong.
The databases were the simulator's discarded disks, those of a few tests, and in the product the empty one that stands in on a full disk. Python freed each, so nothing leaked.

**Fix.** `Rpc.close` closes the work that has not begun, and each of those databases is closed.

**Test.** `tests/peer/test_stopped_handlers.py` and `tests/host/test_closed_connections.py`.

**Cost.** None. The scenario's fingerprint did not change.
