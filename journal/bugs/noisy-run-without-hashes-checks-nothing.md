# A noisy run without hashes checked no machine

**Found by** a model that tested upgrades.

**How it showed.** A release's run file was given `noisy = true`, as the changelog said. A machine with edited code then contributed scores.

**Cause.** Only hashes tell a noisy run's machines apart, and without any the comparison was skipped, by `reevaluate` too.

**Fix.** `launch`, `peer` and `reevaluate` refuse such a file, and say how to take the `[reference]` from a new `init`. `run` has all its peers on one machine, and records the hashes itself. `minimize` has its own comparison.

**Test.** `test_a_run_that_becomes_noisy_needs_hashes_and_then_refuses_other_code` and `test_a_local_run_that_becomes_noisy_records_its_hashes` in `tests/ring/test_upgrade_steps.py`.

**Cost.** An upgrade step. The hashes are of the code as it is at that step; nothing shows an edit from before it.

**Tried and failed.** Naming one hash to add was rejected: without the list of data files beside it, it would cover the code alone.

A model that tested the fix found that `continue` refused every noisy local run of `ec17ae2`. It now records the hashes too (`test_a_noisy_run_of_the_last_release_is_continued`).
It also found that a fork took such late hashes for those of the old results, and kept scores of data that had been corrected since. A run that an earlier release began is now scored again whatever hashes it has (`test_hashes_that_were_recorded_late_keep_no_old_score`).
