# A restart on a smaller side waited 5 s for the holders on the other

**Found by** a model that ran real peers on busy cores.

**How it showed.** With a launch of over 4 s, the peer idled for over 10 s (P7).

**Cause.** A new process cannot tell a partition from neighbours that are still launching, and those must be waited for (P2).

**Fix.** A peer that has run for 10 s and reaches no majority says so in its answer. If its news of the restarting peer shows nothing newer than was found, the wait is 2 s. Whatever turns up later is merged, as before.

**Tried and failed.** In 29ef556b, a peer that heard nobody also waited only 2 s. But with an old disk, and holders that came up 3.5 s after it, it then began from a state that was 30 s old, and merged the newer one afterwards. P2 promises the newer one, so that was undone.

**Test.** `tests/peer/test_slow_launch.py`. A peer that is cut off alone gets no such answer, and still waits 5 s: `tests/known_issues/test_slow_launch.py`.

**Cost.** If the partition ends 2 to 5 s after the start, the peer reports `recovered` before it reports `resumed`.
