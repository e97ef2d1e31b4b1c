# A short outage fails, for good, the results that a fork is scoring again

**Found by** a model that tested the operator's tools, by reading.

**How it showed** In a simulation with evaluations failing for 8 s, every result that was tried meanwhile was left out.

**Cause** The importer took one failure as final.

**Fix** After a failure the peer evaluates the run's reference, and waits while that fails too. A result is left out only if it is infeasible, or fails twice in a row while the reference evaluates.

**Test** `test_an_outage_while_results_are_scored_again_fails_none` in `tests/peer/test_imports.py`.

**Cost** A result that really fails costs two evaluations, and two of the reference. A noisy problem has no reference. The second try alone proved [no protection](short-outage-empties-a-fork.md).
