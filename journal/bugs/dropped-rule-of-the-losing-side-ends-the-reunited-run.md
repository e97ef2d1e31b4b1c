# After a mistaken `recover`, the losing side's dropped rules and settings acted on the reunited run

**Found by** a model that tested founding, recovery and upgrades.

**How it showed.** A run with no stop rule said "Finished (the run has lasted its 25 s)". A dropped `archive.size` of 5 displaced the other side's leaders.

**Cause.** The losing config was dropped, but what had been concluded from it merged by maximum: the rules' version, the rule that was met, and the floor. They came by three ways: a loser's own state, the
combined answers of a quorum round, and the floor that rides on every part of the index.

**Fix.** Nothing that was concluded in an earlier epoch is taken from another peer. Each peer carries its own conclusions over to a later config, unless that is of another branch ([even under equal rules](stall-of-the-losing-side-ends-an-improving-run.md)).
A floor from another branch, or with no epoch, counts only if the present settings would have raised it too.

**Test.** `tests/peer/test_losing_side.py`.

**Cost.** A conclusion that only a lagging peer has spreads once that peer has the config. `exact_to` still ends at the losing side's floor until the search has passed it, since that side did drop the results below. The other side's leaders stay listed, with their weights.

**Tried and failed.** Stamping each floor with its config was rejected: a config names only 32 ancestors, and a long partition passes that.
