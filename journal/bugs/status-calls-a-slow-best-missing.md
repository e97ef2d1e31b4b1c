# On slow disks `status` read as if there were no best

**Found by** a model that tested the core.

**How it showed.** With syncs of 1 s (slept) on all three disks, 3 of 8 calls said "Running, and healthy" and "none can be read yet". The others showed a best.

**Cause.** A new best is synced on a majority before it is shown, and `status` waits one second for that.

**Fix.** If the peer knows that there is a best, the line says that it was not read in time, and names `evoring best`. That answered 6 times of 6. The verdict stays, as the run is doing its work.

**Test.** `tests/cli/test_words.py`.

**Cost.** None. A longer wait was rejected, since the dashboard gives a request only 6 s.
