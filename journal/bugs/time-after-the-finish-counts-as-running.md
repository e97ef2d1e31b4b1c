# A peer that missed the finish added its time to the finished run

**Found by** a model that tested the core under load.

**How it showed.** A peer was cut off after it was done. At the heal the finished run grew from 13 s to 54 s, and `continue` to 33 s was refused.

**Cause.** That peer's clock ran on, and the highest count always won.

**Fix.** The config that finishes the run holds the count, and one that does not go on from that finish is ignored. At first a fixed count overruled any other, which [went wrong after a fork](finish-of-the-losing-side-turns-the-clock-back.md).

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** At the finish `elapsed_s` steps back by the time that the agreement took.

**Tried and failed.** Taking the lowest count of a finished run was rejected, since a peer that was down has too low a one.
