# Only the first fold of a cross-validation pruned

**Found by** a model that tried the product as a user.

**How it showed.** Three folds with optima at -2, 2 and 3 each reported epochs 1 to 9. The search ended near -2, and the true optimum is 1.

**Cause.** A step that is not the highest so far was taken for a repeat after a checkpoint, and ignored.

**Fix.** A report that goes back to the first step begins a fold (`evaluate/trials/folds.py`). Once any evaluation has done so, the search prunes only between folds, and only what the best whole evaluation beat in every fold so far (`evaluate/trials/rungs.py`). A resumed evaluation cannot tell which fold it is in, so it is not pruned by folds.

**Cost.** At least two folds are trained, so five folds save at most 60%. Two phases of one training that each count from 1 look like two folds, and are not pruned.

**Test.** `test_a_cross_validation_is_judged_by_all_its_folds`.

**Rejected by reasoning.** Counting the steps on through the folds leaves the first rungs in the first fold. Pruning by the mean of the folds so far moves the optimum to that of the first two, here 0.
