# A submit replaced a better result for good while its maker was down

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** `get` gave 0.99 for the best of a lineage. Its maker was killed and restarted, and the structure was submitted in between. With all up again, every peer gave 0.49.

**Cause.** The best of a lineage that is no leader is only on its maker's islands. The [first fix](submit-replaces-a-result-with-a-worse-one.md) counted on the archive to keep the better after the heal, but nothing sent it there.

**Fix.** A peer tells the owners of its lineages' bests their scores: within 5 s of a restart or of being believed down, and then at intervals that double up to 2 minutes. An owner that holds a worse result fetches the better, and writes it to all holders at once if the entry is archived (`peer/search/better.py`).
At first repair spread it. A model that tested the core found that `get` then called it archived for 7 s while it had one copy. A write alone still left it with two copies on the smaller side of a cut, so the owner first asks all the holders. A third tester showed that a full disk then either said yes, which needs no write, or blocked the better result for good. So disks that fail are passed over. It can now be short of copies only while the write is under way, or if a holder fails just then. Saying `archived: false` meanwhile was rejected at first, and [done later](better-result-passes-for-archived.md).
For 4 minutes after its return it also tells of former bests that are still on its islands. Without that, a lineage that moved on within those 5 s left the worse result for good.

**Test.** `tests/peer/test_submits_under_strain.py`, `test_a_result_whose_maker_was_silent_during_a_submit_replaces_the_worse_one`, and `tests/peer/test_submits_and_children.py`.

**Cost.** Up to 16 small messages from each peer every 2 minutes. The submit is still acknowledged with the lower fitness, and `get` shows that until some seconds after the maker is back, or 2 minutes after a silence too short to notice.

That answer is within the promises. It is a true result of that structure, P3 allows a second evaluation, and P8 lets a result on an absent peer appear when it is back. The fitness of the entry only ever rises. A better result that is a leader wins through the outbox, and one that `get`
has shown wins as above. One that its maker no longer keeps at all cannot win, and would not have with every peer up.

**Tried and failed.** Telling every 10 s took a calm peer from 7.6 to 8.5 messages a second (simulated), past the limit of its test. Rejected: 503 while any peer is silent, since a large ring would then take no submits at all. Also rejected: sending once, at a restart, which misses a pause, a cut, and an evaluation that outlasts the restart.
