# `minimize` failed on what works in a plain call

**Found by** a model that reviewed the release.

**How it showed.** The script's classes could not be pickled, and its logging vanished. Numpy options and 2,000 named floats failed. `timeout_s` could not change on a resume.

**Cause.** Evaluators were [new interpreters](minimize-searches-another-function.md). A structure is JSON of at most 64 KiB. `timeout_s` was a part of the search's identity.

**Fix.** Evaluators are forks. Options are held by label, and a large dict without its keys. How a search runs may change.

**Test.** `test_all_that_a_script_has_set_up_holds`, `test_no_draw_is_repeated_and_no_line_is_lost_or_doubled`, `test_the_most_named_floats_fit_in_a_structure` and `test_how_a_search_runs_may_change`.

More is in [Searching the function that the caller wrote](../the-callers-function.md).
