# Tied elites depended on their order of arrival

**Found by** Hypothesis, with two structures that each had the same fitness in the same two niches.

**Cause.** A tie went first to a repeat, and then by id. So a result gained on a third one by becoming a repeat, and was lost if that third one had beaten it earlier. Two indexes with the same results then had different elites.

**Fix.** Ties go first by what a result shares with its repeat: the start of its id, and its traits.

**Test.** `test_ties_in_a_niche_do_not_depend_on_which_result_became_a_repeat_first` tries all 24 orders.
