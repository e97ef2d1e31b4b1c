# Rechecks compared only the first objective, and nothing compared a noisy later one

**How it showed.** A running machine whose violation changed, with no file changed, went on contributing. A noisy `minimize` resumed after the mean of its second objective had moved from 0 to 1,000.

**Cause.** [Both were left out on purpose](samples-compare-only-the-first-objective.md), since such a figure may be a measured time.

**Fix for rechecks.** They now compare every figure, as the check of a new machine does. Doing only that would stop right machines: over weeks of rechecks, three repeats of a rounded time will agree by chance. So a process passes over a figure once it has seen it fail to repeat. In a run without a reference the first recheck only learns which those are, as a first evaluation is often the slowest.

**Fix for `minimize`.** On a resume or with `start_from`, a figure that varies counts as changed if in every sample its old value is out of reach of at least 13 new ones, even when scaled by a factor of up to 20. That factor is a judgement of how much busier a machine may be. A factor of 3 was weighed and rejected: an unchanged function that timed a loop under eight workers on two cores needed 3 to 4 for its median result, and 5.8 for the worst four of 25, when the calling program timed it again alone. The mean of such a figure may thus move about as far with no edit as in the known test with one. Holding the figure to the fitness's own rule would refuse every search with a measured time on a busier machine. The further evaluations are made only if the first ones all point to a change.

**What is left.**

- A smaller change to a figure that varies goes unseen (`tests/known_issues/test_later_objectives.py`).
- Machines are not compared on such a figure. The reference is one draw, and a cold first evaluation would have every machine refused.
  `f5ef1f08` refused a machine whose repeats were all over 20 times off. That passed `tests/known_issues/test_unseen_differences.py`, but refused a sound machine whose measured time is that much longer (`tests/ring/test_other_traits.py`), with no remedy. It was undone.
  A wrong unit and a slower processor can give the very same numbers. So no rule on the values can tell them apart, and the user would have to declare which objectives are measured.
- Results from between a change and the next recheck are kept. Only a wild record of the first objective waits for a check.
- A time that is rounded so coarsely that it has always repeated can stop a peer whose machine slows down.

**A peak of memory.** It depends on what its process did before, so fresh repeats agree with each other and not with the old value. The repeats of an edited function do the same, and `tests/known_issues/test_measured_memory.py` makes its peak by just such an edit. No rule on the values can resume the one and refuse the other, so both are refused, with a `version` by which the user vouches. That remedy was missing if the search had a version of its own, which it may now follow (`tests/optimize/test_unseen_edits.py`).

**Tests.** The two tests of figures in `tests/peer/test_evaluator_check.py`, and those of later objectives in `tests/optimize/test_objectives.py`.
