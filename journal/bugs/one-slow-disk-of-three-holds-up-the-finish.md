# One slow disk in a ring of three held up the finish for minutes

**Found by** a model that tested the core.

**How it showed.** One of three real peers had syncs of 1 s (slept), and nearly every result was a leader of 50 KB. The two others had 116 and 111 results waiting at `stop`, and 79 and 74 after 80 s (P5).

**Cause.** In a ring of three every entry waits for every disk, but a writer took its own disk for a measure of the others'.

1. The wait for a holder's disk passed for a full link, so the window of deliveries shrank to one entry.
2. Even a full window had only 32 entries for each sync or two.
3. With syncs of 2 s or more, most writes timed out and were sent again.

**Fix.** A holder says how long it waited for its disk. The window leaves that time out, and takes up to 128 entries while disks are slow, if they fit in 2 MB. A write's timeout follows the holders' latest waits too.

Seconds from `stop` to the finish, on real peers of a loaded machine, one run each:

| Sync | Weights | Before | With 1 | With 1 and 2 | With all three |
|---|---|---|---|---|---|
| 1 s | 50 KB | over 80 | 23 | 18 | 15 |
| 1 s | 2 KB | | 51 | 24 | |
| 2 s | 50 KB | | | over 60 | 41 |
| 3 s | 50 KB | | | over 80 | over 60 |

**Test.** `tests/peer/test_stalled_deliveries.py`.

**Cost.** The replies to `Keep` and `Coordinate` have changed. After a slow sync a lost write is waited for up to 20 s longer, which shrinks with each later write.

## What is left

With syncs of 3 s the simulated finish still took 42 s, and 96 s without the third change. [A wider window](../slow-disks.md) has since halved that.
