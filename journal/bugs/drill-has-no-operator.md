# A drill failed a ring that rightly waited for `recover`

**Found by** `test_faults_are_inflicted_and_one_that_cannot_be_is_named`, once, on a loaded machine.

**How it showed.** All five peers were done, the run never finished, and each refused the best: "most peers' disks are empty, damaged or copies".

**Cause.** The scenario takes three of five disks, 7 s and 5 s apart. The first peer took 12.4 s from its launch to listening, so none had caught up when the third disk went. The ring then waits for `recover`, as it must. The simulator's operator follows that advice, and the drill's did not.

**Fix.** From 8 s after the faults, the drill runs `recover` if the scenario has lost most disks, the status asks for it, and no member is absent. The checker is unchanged.

**Test.** `tests/proving/drill/test_operator.py`. On real peers, with all three disks back at one moment, the old drill breached P5 and `progress`, and the new one ran `recover` once and kept both. With the third disk damaged instead of emptied, one such run passed on the old drill too.

**Cost.** A few more reads of the status, in drills that lose most disks.
