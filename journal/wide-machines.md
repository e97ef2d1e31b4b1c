# Several peers on a wide machine

**Problem.** A launcher ran one peer, whatever the machine. One event loop cannot feed 192 quick evaluators: at 5 ms they were busy for a quarter of the time.

**Measured** on an idle machine, with slept evaluations on 30 cores, beside two peers of one evaluator. The problem meters itself. Results of 50 ms have 25 KB of weights, and the archive has 1,000 leaders. These are three runs of 4 s each, before this release's work on workers and on the loop.

| Peers × evaluators | Busy at 50 ms, % | First loop, % | Busy at 5 ms, % | Loops' µs a result at 5 ms |
|---|---|---|---|---|
| 1 × 192 | 71, 97, 93 | 67–82 | 25, 27, 28 | 153–165 |
| 3 × 64 | 98, 98, 98 | 36 | 38, 39, 28 | 232–307 |
| 6 × 32 | | | 32, 44, 33 | 364–500 |
| 12 × 16 | | | 56, 56, 60 | 287–305 |
| 6 × 64 | 97, 97, 97 | 43 | | |
| 12 × 32 | 97, 97, 97 | 22 | | |

At 50 ms a loop takes about 380 µs a result, so 1,280 results a second keep it under half busy. More peers gain nothing.

At 5 ms that table points to 16 evaluators a peer. Once the workers were cheaper it no longer did (`studies.speed.cheap 192 --peers N`):

| Peers | Busy, % | With the wide island | Loops' µs a result |
|---|---|---|---|
| 3 | 56, 69, 66 | | 112–138 |
| 6 | 61, 69, 69 | 72, 72, 77 | 175–197 |
| 12 | 51, 61, 61 | 57, 57, 63 | 308–360 |
| 24 | 37, 44, 40 | | 632–705 |

A result costs the loops about twice as much with twice the peers. The likely cause is that each batch of claims is split among more owners; that was not profiled.

**Rule** (`launch/width.py`). A peer gets as many evaluators as make 1,280 results a second, and at least 32. So a machine of up to 32 cores, or one of 384 with evaluations of 0.3 s, still runs one peer.

**Options.**

| Option | Why not |
|---|---|
| A peer for each 32 or 64 cores, whatever the problem | It needs no estimate. But each peer has its own archive on disk and its own ports, which slow evaluations would pay for and gain nothing from |
| Add peers while a loop is busy | It would follow a cost that changes, where `init`'s time is that of a random structure. But a passing load would add members, which only a drain removes |
| Several loops in one peer | It needs one port and one vote. But islands, claims and the outbox each have one writer, so it is a rewrite |
| The next free names, such as `m1` | In a shared folder those belong to other machines. `m0-1` moves with `m0` to whichever machine takes that over |

A sibling is an ordinary newcomer, so an old folder with one peer needs no migration. Copies already went by the machine's name. [Votes](votes-by-machine.md) did not.

`run` is unchanged, as it has a peer for each core.

## With all of this release's changes

`studies.speed.cheap`, on an idle machine of 32 cores, with the launcher's own choice of peers and the wide island on. Weights are of 100 bytes. These are three runs of 4 s.

| Case | Peers | Busy, % | Target | Repeats, % |
|---|---|---|---|---|
| `192`, of 5 ms | 6 | 79, 77, 78; 73 in one run without the wide island | 70 | 0.03 |
| `192-50ms` | 3 | 97, 98, 98 | 97 | 0.06–0.08 |
| `384-50ms` | 6 | 91, 91, 91 | 90 | 0.07–0.09 |

A result of 5 ms costs about 580 µs outside the loops, and 150 µs in them. So those runs use 22 of the 30 cores, and a machine with 8 could not meet that target.

**One peer that is told to take them all** is still short. With 25 KB of weights, `evoring peer --evaluators 192` was 85% and 95% busy in two runs of 10 s, where the target is 90%. With 384 it was 32% busy, with its loop at 87%.

**Repeats.** One peer of 384 once made 13% repeats, on 6 cores and with trial patches. On 30 cores it made 0.02%. A late claim is granted, so a starved loop is the likely cause, but that was not reproduced.

**`minimize` keeps one peer.** With 192 workers of 50 ms, 15,000 evaluations took 11.8 s on one peer, 15.5 s on three and 12.6 s on six, with equal bests. That is one run each, start included. Longer searches and quicker functions were not tried.
