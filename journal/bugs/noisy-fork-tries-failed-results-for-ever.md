# The fork of a noisy search tried failed results for ever, and was called healthy

**Found by** a model that tested the fixes for forks.

**How it showed.** Every old result failed under the new code, and the budget was spent before a child succeeded. The import never ended, and `status` said "healthy".

**Cause.** The importer [tells a failure from an outage](short-outage-empties-a-fork.md) by repeating a result, and a noisy run has none until one succeeds. The repeat also called `rescore` to compare scores, which no test of an outage needs. `status` called any import routine.

**Fix.** With nothing to repeat, the evaluator tries a new random structure as a check, which needs no budget. Such a test compares no scores. An import that waits for evaluations to work is an obstacle that needs attention.

**Test.** `tests/ring/test_fork_that_fails.py`.

**Cost.** One more field in the progress row of a fork's peer. If nothing at all evaluates, the import still waits, until the problem is mended or the run is stopped.
