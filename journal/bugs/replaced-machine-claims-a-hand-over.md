# The peers of a replaced machine counted each other as copies

**Found by** a model that tested restarts and the finish.

**How it showed.** A machine with 3 of 8 peers was cut off and replaced. Its processes said that they had handed over, while about 95% of what their islands had gained was on no live peer.

**Cause.** Any fresh copy counted, and those were on the machine's other processes, which exited too. A later change took the words away, so the script passed, but the islands were still lost.

**Fix.** A [courier](replaced-peer-cannot-hand-over-after-a-cut.md) starts with no confirmations, and confirms nothing to others. Whatever it took before it knew that it was replaced, it hands over itself.

**Test.** `tests/peer/test_replaced.py`, with three peers that are cut off together.

**Cost.** None beyond the courier's.
