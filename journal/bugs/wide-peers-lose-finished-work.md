# A peer with many evaluators lost finished work on an intact disk

**Found by** a model that reviewed the design.

**How it showed.** Of 48 simulated kills, none said `recovered` with one evaluator, and 5 did with 64.

**Cause.** All but one went away with [the vote on results](held-results-are-not-saved.md) switched off. The last was probably the salvage of the spool, which wanted an unbroken order of jobs. The simulator had one evaluator a peer, and so showed neither.

**Fix.** Each spool entry names the job that its worker had finished before, so results may end in any order. The simulator has wide peers, and the checker demands every finished result after a kill.

**Test.** The scenario `wide-peers-killed`, and `test_all_results_after_the_commit_are_salvaged_or_none`.

More is in [Scenarios that could not fail](../harder-scenarios.md).
