# An update changed the fitness of structures that were no leaders

**Found by** a model that tested the snapshot.

**How it showed.** The cost of one option was edited, and none of the three best results had that option. `evoring update` accepted the edit. The history then had 56 scores of the old function for that option, and 73 of the new.

**Cause.** Four repeated results were taken as proof that no score changes.

**Fix.** They are now only a net. An update needs `--same-fitness` unless the syntax trees of the edited files differ only in the bodies of `random` and `breed`.

**Test.** `test_an_edit_reaches_a_live_run_only_by_an_update_that_changes_no_score`.

**Rejected by reasoning.** More samples, spread over the ranks, still miss an option that no kept result has.
