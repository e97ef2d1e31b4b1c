# A peer that missed the finish added its time to the finished run

**Found by** a model that tested the core under load.

**How it showed.** A peer was cut off after it was done. At the heal the finished run grew from 13 s to 54 s, and `continue` to 33 s was refused.

**Cause.** That peer's clock ran on, and the highest count always won.

**Fix.** The peer that declares the finish fixes its count, and a fixed count overrules one that is not.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** At the finish another peer's `elapsed_s` can step back by a fraction of a second. If the declarer's disk is lost before it has told anybody, the highest count wins as before.

**Tried and failed.** Taking the lowest count of a finished run was rejected, since a peer that was down has too low a one.
