# The average took networks that were good only on the training flights

**Found by** an earlier fix, as its limit.

**How it showed.** Where channels gave the answer away on those flights alone, the average had 17% more test error than the best network.

**Cause.** A retrained network needed only half of the best one's validation skill, and the training flights then favoured it.

**Fix.** One that is worse than the best on the validation flights is also kept out if its error grows, from training to validation, over twice as much as the best one's.

**Test.** `test_networks_that_are_good_only_on_the_training_flights_cannot_ruin_the_average` in `tests/pitch/test_problem.py`.

**Cost.** None in six searches of 400 evaluations on real flights, whose averages kept their test errors. A bound of 1.5 also kept a sound network out in the test of leaders that lack inputs. An average can still be worse than the best by chance.
