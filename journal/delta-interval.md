# How often a delta is sent

A restart from a copy may lose at most 3 s of work. A longer interval should save bytes and CPU, and we wanted to know how much.
Means over 3 seeds unless stated; every run kept every promise.

| Interval | 1 s | **2 s** | 4 s | 8 s |
|---|---|---|---|---|
| Work lost from a copy, median of 83 restarts (simulated, 0.8 s an evaluation, 2 seeds) | 0.8 s | 0.8 s | 2.4 s | 4.0 s |
| The worst of them | 1.6 s | 2.4 s | 4.0 s | 8.0 s |
| `kestrel`, 40 peers, simulated: deltas, KB/s a peer | 22.2 | 21.0 | 20.8 | 20.8 |
| All bytes, KB/s a peer | 71.1 | 69.9 | 69.6 | 69.8 |
| Messages a peer a second | 24.2 | 21.3 | 19.8 | 19.1 |
| Goodput | 99.88% | 99.88% | 99.87% | 99.85% |
| `kestrel-fast`, 8 real peers, no faults, slept: CPU an evaluation, ms | 1.42 | 1.41 | 1.34 | 1.34 |
| Its range | 1.36 to 1.47 | 1.34 to 1.47 | 1.28 to 1.42 | 1.25 to 1.40 |
| Deltas, KB/s a peer | 285 | 262 | 283 | 272 |

**The interval hardly changes the bytes.** A delta is nearly all weights, and a newcomer stays on an island of 200 for minutes,
so each is sent once whatever the interval. Only the fixed part of a delta is saved. In the drills the bytes vary more between
seeds (248 to 305 KB/s) than between intervals.

CPU falls by about 5% from 2 s to 8 s, which is less than the spread between runs on our busy machine. 4 s and 8 s miss the
target for lost work. 1 s would meet it with more to spare, for 3 more messages a second; but lost work is 0.014% of
the evaluators' time in all, so there is little to gain. We keep 2 s, the longest that meets the target.

Work is lost in whole evaluations, so a problem whose evaluations take 2 s can lose two of them. Three limits on a copy's age
(`LAGGING_S`, `STALE_S` and `COPY_LAG_S`) have to grow with the interval; the study scales them.

```sh
python -m studies.tradeoffs delta-bytes --jobs 3    # also: delta-loss, delta-cpu
```

Deltas have since gone to [one holder a second, in turn](quiet-peer.md).
