# On slow disks, a leave and a finish waited for syncs that they did not need

**Found by** models that simulated [slow disks](../slow-disks.md).

**How it showed.** With syncs of 2 to 3 s, peers missed 30 s of notice while others joined, a drain took up to 34 s, and a finish 37 s.

**Cause.** Traces of the rounds showed these waits, of 2 to 10 s each.

| Wait | **Fix.** |
|---|---|
| A wish to leave counted only if that peer's vote in the same round said so too. A vote that was early or late cost a whole epoch | The wish of a peer that is up is enough |
| A holder that was storing an owner's next change did not confirm the version that it had. On a slow disk it always is | It confirms, unless it is discarding that copy |
| A leaver offered a segment again whenever the floor dropped a leader from it | What has only shrunk stays confirmed |
| A leaver waited for its own pin of each leader that others had archived | It waits only for new entries, and for writes that began before the hand-over |
| No round goes to a removed peer, so it learned of that from its next request but one | The hub answers as soon as it has decided |
| The joint round wrote the hub's early promise back, and its proposer then waited for the next change too | The promise goes with *transferred*, and a change ends with its own transfer |
| A peer that was ready to be done synced the newest run state, for the sake of a reason that it had synced long before | It looks at what it has saved |
| The finish began its promise only after the leaders were archived | On slow disks it promises meanwhile |

The last two took the finish from 37.5 s to 31.8 s, and then to 26.8 s. Three other seeds take 28.5 to 29.1 s.
Not waiting a second for the leaver's note that it is going gained nothing, since the next vote fell into the same sync.

**Test.** `tests/peer/test_slow_drain.py` and `tests/peer/test_slow_finish.py`.

**Cost.** If the peer that has promised dies, the others give way to it for about five syncs before they finish the run. Both still take about ten syncs, so slower disks take over 30 s (`tests/known_issues/test_many_syncs.py`).
