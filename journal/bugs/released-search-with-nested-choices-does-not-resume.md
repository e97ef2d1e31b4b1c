# A released search with nested choices no longer resumed

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** One option had `Choice([0.1, 1])` and another `Choice([0.5, 1.0])`. The folder was said to hold another search.

**Cause.** [An earlier fix](options-with-like-named-objects-never-tried.md) never told options apart if one held a choice, so it gave 1.0 a new label.

**Fix.** The keys and constants outside the inner choices are compared.

**Test.** `tests/optimize/test_namesakes.py`: `test_so_do_options_that_hold_a_choice`.

**Cost.** Options that only their inner choices tell apart still get new labels for like-named constants, and begin anew.
