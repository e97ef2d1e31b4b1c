# A short outage emptied the fork of a noisy problem

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** The data was away for 10 s while results were scored again. 270 of 300 archived entries were left out, and the fork logged `imported` and finished.

**Cause.** [The wait for an outage](outage-fails-results-that-a-fork-scores-again.md) repeats the reference or a sample. A noisy problem has neither, so evaluation was taken to work. Failures are instant, and both tries of nearly every result fell into the outage.

**Fix.** The evaluator keeps its latest result, and repeats that if it has nothing else. Until a process has a result, a failure counts against nothing. The failed results then take turns to try again, with growing pauses. The search's own retries use the same test, so they now outlast an outage of a noisy problem too.

**Test.** `test_an_outage_fails_no_result_of_a_noisy_problem` in `tests/ring/test_troubled_forks.py`.

**Cost.** A failed result of a noisy problem costs two more evaluations, as with other problems. If nothing at all evaluates and the run has no reference, the import waits and logs `import_waits`.

**Tried and failed.** A pause between the two tries was rejected, as any longer outage would have the same effect.
