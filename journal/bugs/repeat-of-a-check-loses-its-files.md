# The repeat of a check lost its files

**Found by** `test_a_sample_outlasts_its_parent_and_reaches_a_newcomer_and_repeats_leave_nothing`, before any release.

**Cause.** One function was changed to make no bundles, for the simulator. A worker's check used it too, and a check's repeat may be kept in place of the first result.

**Fix.** The worker scores and seals a repeat as it does any other result.
