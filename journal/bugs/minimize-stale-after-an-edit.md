# `minimize` returned an old answer after a module or a data file was edited

**Found by** a model that reviewed the release.

**How it showed.** The call gave a full progress bar and the old best. With `noisy=True` it mixed the two functions, and its result was the luckiest draw.

**Cause.** A search's fingerprint left out imported modules, data files and the function in a `partial`.

**Fix.** The fingerprint follows the user's modules and files, and a resume evaluates a few old results again. A noisy `best` is the winner of repeats.

**Test.** `test_an_edited_file_begins_a_new_search_even_if_no_old_score_changes`, `test_a_change_that_no_hash_sees_is_refused_and_nothing_is_mixed` and `test_the_leaders_of_a_noisy_function_are_evaluated_again_once`.

More is in [Searching the function that the caller wrote](../the-callers-function.md#an-old-answer-as-new) and [A winner that was not just lucky](../noisy-winner.md).
