# After an upgrade from 0.2.0, `top` called ranks exact at which that release had dropped results

**Found by** a model that tested founding, recovery and upgrades.

**How it showed.** After a peer had been cut off under 0.2.0, `exact_to` was 900 and 1,000 while results from ranks 824 and 725 on were missing. After two upgrades, by way of format 2, it was 1,000 with results missing from rank 859, in plain use.

**Cause.** Only results below 0.2.0's bar were taken to be dropped. But its outbox kept only the best 256, whatever the bar. And format 2 did not keep the bar, which was read as "nothing was dropped".

**Fix.** A dropped result has 256 better ones, so the gap is raised to the 256th of the whole ranking, at the first complete poll. Where the bar is lost, no more than half of `archive.size` is exact either: the bar was estimated from 64 samples.

**Test.** `tests/peer/test_ranks_of_the_first_release.py`.

**Cost.** Every run that 0.2.0 began has at most 256 exact ranks until its search passes them, even if nothing was dropped: no disk shows whether anything was. The index has one more field.

**Tried and failed.** One disk's own 256th entry will not do, since it is lower than the ring's.
