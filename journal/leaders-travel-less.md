# Leaders in a search that gains

This continues [leaders on the beat](leaders-on-the-beat.md), which found that sending a leader's weights once would gain nothing in a search that has settled.

## The problem

While a search gains, nearly every result is above the floor, which is a poll old. It then crosses the network nine times: to the three holders of its island, to the three of its id, and to the three of its owner's island, as a migrant.

## What sending weights once could still gain

| Case | Leaders' copies | Measured |
|---|---|---|
| 15 one-core peers, 50 ms, 4 crashes in 24 s | 36 of 1,270 KB/s, and 3 of 81 messages a second | Real peers, counted by kind |
| The same, calm | 26 of 330 KB/s, and 2 of 42 messages | Likewise |
| `nk` with 25 KB, 0.8 s, 160 cores and 270 leaders | 700 of 1,930 KB/s; migrants about 400 more | Simulated |
| The same at 50 ms | 8.6 of 13 MB/s, and 660 of 1,500 messages | Simulated |

Only a young search has bytes to save. At 0.8 s on 600 real cores, all of a peer's own work is then 2.5 points, so the gain is about one point, for a minute. At 50 ms the cost is in the messages, and nine in ten of those leaders are never listed. Sending fewer is then worth more than sending each more cheaply.
So weights still travel twice, and `get`, export, backup and repair are unchanged.

## What was tried

These are simulated, with one seed each.

| Design | Gain | Verdict |
|---|---|---|
| An owner takes in a migrant only if it is still a leader after 4 s, while the wide island leads. "Take in only migrants that last while the wide island leads, and always share small writes" | 12% of all bytes at 0.8 s. None at 50 ms, where an island turns over within one round anyway. The same time to the target on eight seeds, 67 s against 65 | Removed. Leaving migrants out altogether saved no measurable CPU on 600 real cores |
| A peer sends twice its share of the leaders, or twice what it has among them, once rises of the floor have passed twice as many again | 38% of the leaders' bytes at 64 cores | Removed. In a ring of mixed widths one peer took the lead, and only 7 of 20 ranks were exact (P8) |
| A peer estimates the next floor from the entries that it holds, which are a fair sample, and sends nothing below that. "Try sending no leader below an estimate of the next floor" | 7% at 64 cores, and 30% at 160 | Removed. One run in 18 had 16 of 20 ranks exact |
| Small leaders of one segment always share a write, and not only in rounds | Not timed alone. At 1 ms, leaders had been 169 of a loop's 260 messages a second in its first 10 s | Kept, since it removes a case |

The estimate itself was never wrong in the run that we traced. A result that had been passed over for one round was dropped for the peer's own newer ones, which then waited for the next beat. It could be mended, but a sample is only safe at twice a leaderboard, so it can save half at best.

What stayed is simpler than either: while the wide island gives all peers the same parents, each sends twice its share. Ten runs of the rings that had broken the two designs above kept every rank exact with it.
