# A new island copy: at once, or after a wait

## The problem

A peer keeps 20 MB of islands on three successors. Each crash takes a copy from three peers, so replacing them at once sends
60 MB, and the holder is back with its own copies after 60 s on average. That alone put `kestrel` over its 80 KB/s.

## Bytes

`kestrel` at real sizes, simulated, after a warm-up of 40 s. KB/s a peer: the mean, and the range over the seeds. While it
waits a peer has two holders; it never waits with one.

| Wait | 40 peers, 3 seeds | of which repair | 100 peers, 2 seeds | of which repair |
|---|---|---|---|---|
| None | 100 (90 to 109) | 73 | 92 (80 to 104) | 65 |
| 30 s | 91 (86 to 100) | 65 | | |
| 60 s | 77 (71 to 83) | 50 | | |
| 135 s | 70 (64 to 77) | 44 | 62 (52 to 72) | 35 |
| 300 s | 67 (63 to 73) | 41 | | |
| **135 s, if one holder is far** | | | **73 (63 to 82)** | 46 |

Goodput was 99.87% or 99.88% on every row. A wait pays only once it is longer than the usual outage, and little more is gained
past twice that. Small rings overstate repair: the three neighbours are a larger share of them, and so is each peer's part of
the archive.

At 600 peers real sizes do not fit in memory. The last row sent 12.2 KB/s with weights of 2,500 bytes (one seed, 5 requests a
second), where 40-byte weights, too small for a wait, send 6.8. A straight line through those gives about 62 KB/s at 25 KB. That is an estimate.

On 8 real peers with one of them away for 15 s (slept, 2 seeds), the last row sent 287 KB/s where no wait sent 463, for 9.4 ms of
CPU an evaluation against 10.1.

## What the wait costs

Once a second we looked into every vault, and counted each state's copies on other live peers that were at most 15 s old.
100 simulated peers with small islands, 600 s, 2 seeds, `kestrel`'s faults. The figures are shares of all states' time. A state
is *exposed* if no copy would outlive its peer and the next two dying together.

| Crashes a minute | Wait | Two copies | One | None | Exposed |
|---|---|---|---|---|---|
| 3% | None | 0.6% | 0.02% | 0.008% | 0.19% |
| | 30 s | 4.6% | 0.05% | 0.008% | 1.5% |
| | 135 s | 8.8% | 0.06% | 0.008% | 2.8% |
| | **135 s, if one holder is far** | 6.2% | 0.05% | 0.008% | **0.21%** |
| 10% | None | 1.5% | 0.04% | 0.013% | 0.44% |
| | 135 s | 20.6% | 0.22% | 0.013% | 6.4% |
| | **135 s, if one holder is far** | 14.7% | 0.17% | 0.016% | **0.52%** |

No state was lost or stale on any row: of 29 restarts from a copy at 3% and 87 at 10%, the worst lost 2.4 s. So few restarts
cannot tell the rows apart, which is why we counted copies. The time with none is about the same on all rows; every run kills
three neighbours at once, and the peer before them needs a few seconds for new copies.

## The plain wait was wrong

Against independent crashes two copies are nearly as good as three, and the first version waited whichever holder had gone. A
test on real processes then killed a peer's third holder, and 40 s later the peer and the next two. Three neighbours dying
together is a fault that the ring is meant to bear, and the peer had to report `lost`.

Bounding the wait to 30 s would halve that exposure and give up two thirds of the saving. But only one holder in three
matters: the farthest. So a peer now waits only while one of its two holders is at least three places away. That brings the
exposure back to that of no wait, and keeps about two thirds of the saving.

The wait is 1 s for each 150 KB of islands, and at most 150 s, so small states are replaced at once. The scenario `holder-away`
goes through each case.

```sh
python -m studies.tradeoffs wait-bytes --jobs 3    # also: wait-100, wait-600, wait-risk, wait-cpu
```
