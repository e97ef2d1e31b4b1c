# Keys that changed places scrambled large arrays

**Found by** a model that tested whether answers are true, and one that tested the operator's tools.

**How it showed.** A noisy search was resumed with two keys of its space swapped. `best` said 0.31, and its arrays scored 7.9. A rescore after such an edit took the best loss from 1.8 to 12.3, under the same id.

**Cause.** Weights were cut up in the order of the dict's keys, while the run's identity ignored that order. So was a distribution's mean.

**Fix.** The run keeps [one layout](../layout-of-arrays.md). A fork whose arrays have traded sizes is refused.

**Test.** `tests/optimize/test_layout.py`.

**Cost.** A space whose order has changed is compiled twice in each evaluator.

**What is left.** Arrays that are both renamed and moved cannot be recognised.
