# A fork that scored large weights again never ended

**Found by** forking a ring of three after a change to its data. Its results had files of 1 to 8 MB, and its evaluations read a parent's. The fork stood at 59 evaluations for over two minutes, through several restarts. `status` called it healthy, and advised waiting for the import.

**Cause.** Whoever reads an old result sends it, with its parents, to the owner of its id to be scored. Those records only name their large weights, and the owner never fetched them. Its evaluator gave the job back when the problem asked for them, and the import offered it again for ever. The existing test passed since its ring was so small that every peer read every result from its own old folder.

**Fix.** The owner fetches the weights first, and keeps them until it has a verdict. If it cannot, it drops the request, and the reader sends it again. With the fix, the stalled fork finished in 18 s.

**Test.** `test_a_fork_scores_them_again_on_peers_that_read_no_old_folder` in `tests/ring/test_large_weights.py`.
