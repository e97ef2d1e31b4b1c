# A resumed ring evaluated saved results again

**Found by** a model that tried inputs from public bug reports, and again through `minimize` by a model that tested the clients.

**How it showed.** After one Ctrl-C, 20 of a budget of 250 went on repeats, and 10 of 240 points were never tried. A simulated ring that was killed in its first half minute repeated 743 of 800.

**Cause.** An id became known to its owner a lap after its result was saved, and reached that disk up to 30 s later. Grants were not saved at all.

**Fix.** Once a second a peer writes the ids of the results that it has committed, and keeps the last 48 such batches. It tells their replicas as it exits, and again when it has started.

**Test.** `tests/peer/test_recent_results.py`. An orderly restart repeats nothing, and a crash of the whole ring only its last seconds.

**Cost.** One small write a second while a peer evaluates. It shares the sync of the next commit.

**Tried and failed.** Saving the grants at the exit was rejected. It does nothing for a crash, and the owner cannot tell which grants have results, so it would drop children or repeat them.
