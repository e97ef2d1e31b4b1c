# After a mistaken `recover`, the losing side's finish turned the running time back

**Found by** a model that tested the fixes to the core.

**How it showed.** At the heal `elapsed_s` of a running ring fell from 60 to 27. A run with `duration_s = 85` ended after 127 s.

**Cause.** The count that had allowed for more finishes [overruled the other](time-after-the-finish-counts-as-running.md). It did not say which finishes, so it outlived the branch that had them.

**Fix.** The running time at the finish is now part of the config that finishes the run, so it is agreed and dropped with that config. Every count names the finish that it goes on from, and a peer ignores one that names another.

**Test.** `tests/peer/test_losing_verdicts.py`, also for a losing side that was continued, and for winners that finished too.

**Cost.** One more field in the config. A peer that has missed both a finish and its `continue` shows the time of that finish until it hears from the ring, within a lap of the token.

**Tried and failed.** Accepting only as many finishes as the config has had was rejected on paper. Both branches may have had one.
