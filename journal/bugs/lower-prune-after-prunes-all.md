# A lower `prune_after` pruned every evaluation

**Found by** a model that tested whether answers are true.

**How it showed.** A search with `prune_after=9` was resumed with 3. All 100 further evaluations were pruned, and 7 to 19 would have beaten the best.

**Cause.** A rung's file is named by its number, so step 3 was compared with step 9.

**Fix.** Each line names the `prune_after` that wrote it, and only those of the present one are rivals. An older line counts if its step is the first of that rung. Comparing equal steps only was rejected, since evaluations may report at different steps.

**Test.** `tests/host/test_trial.py`.

**Cost.** After a change, the rungs fill anew.
