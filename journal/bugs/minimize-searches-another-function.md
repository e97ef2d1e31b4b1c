# `minimize` searched another function than the caller's

**Found by** a model that reviewed the release.

**How it showed.** After `model.configure(7.0)`, it reported a loss of 5e-25 at a point where the loss is 49. Evaluators also replayed one random stream: 21 distinct draws in 320.

**Cause.** The evaluators were new interpreters, which imported the script's modules afresh and got copies of its generators.

**Fix.** Evaluators are forks of the caller, and reseed their generators. The function is shipped only if the fork is proved at fault.

**Test.** `test_all_that_a_script_has_set_up_holds` and `test_no_draw_is_repeated_and_no_line_is_lost_or_doubled`.

More is in [Searching the function that the caller wrote](../the-callers-function.md).
