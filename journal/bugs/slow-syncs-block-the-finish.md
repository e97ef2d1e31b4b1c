# With syncs of 3 s, a ring never finished

**Found by** a model that tested restarts and the finish, as a lead: with 3 s syncs SIGTERM exited 1 though nothing was lost. The simulator then showed the rest.

**How it showed.** With every sync taking about 3 s, no simulated ring of 3 or 5 finished within 280 s of `stop` (6 of 6).

**Cause.** A vote and a copy each wait for a sync, but their timeouts grew only with the network's delay. A quorum round gave up after about 4 s, and a change of config after 12 s. At its exit, a peer gave a disk that was merely slow no longer than one that had failed.

**Fix.** A peer lets its own disk stand for the others'. The last wave of a poll, a change of config and the copying of a leader each allow twice its recent time for a write, up to 20 s. The last commit waits 8 s instead of 3, unless the disk has failed.

| Simulated, 3 seeds each of 1, 3 and 5 peers | From `stopping` to the finish |
|---|---|
| Before, 3 s syncs | 37 to 71 s alone; never in a ring |
| Before, 5 s syncs | Never |
| Only polls and changes wait longer, 3 s | 29 to 96 s |
| Only those, 5 s | 79 to 144 s alone; 245 s or never in a ring |
| Copies too, 3 s | 22 to 38 s |
| Copies too, 5 s | 39 to 69 s. In 1 run of 9 the `stop` did not get through until the disks were quick again |

**Test.** `tests/peer/test_slow_disks.py`.

**Cost.** After a stall of its own disk, a peer without a majority takes longer to give up a poll, for its next few dozen writes.

## Commands that never got through

**How it showed.** With 5 s syncs, `stop` did not get through in 6 of 16 simulated runs. On five real peers with slept syncs, `stop` and `stop-rules` both failed with "no answer in time", and the rules stayed as they were.

**Cause.** `stop` began with a read that writes back, and so with one or two syncs. Its client gave up first, and a command whose client has gone is dropped. A change of config takes at least four syncs, against the client's 15 s.

**Fix.** `stop` reads from a majority without waiting for a disk, takes effect, and is answered after one round of syncs. A client waits for any command while its peer answers on the side, for up to 8 timeouts. A frozen peer still gets only one.

| 5 peers, 5 s syncs | Afterwards |
|---|---|
| Simulated `stop`, 16 seeds | In effect within a second, answered after 7 to 27 s, finished after 56 to 75 s |
| Real `stop`, one run | Answered after 10 s |
| Real `stop-rules`, one run | Answered after 61 s |

**Test.** `tests/peer/test_slow_stop.py` and `tests/web/test_slow_commands.py`.

**Cost.** A peer that answers on the side and never ends a command holds its client for 2 minutes. A `stop` that is refused because most disks are full has still taken effect.
