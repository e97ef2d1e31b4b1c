# Where the ring's CPU goes, and the beat

## The problem

At 50 ms an evaluation the ring may spend 1.5 ms of CPU on each, all peers summed. The first working version spent 1.29 ms
on 7 pinned peers with almost no clients, and 2.36 ms with 44 requests a second. At 0.8 s an evaluation, 99% goodput leaves
the ring less than 8 ms a second.

## What the profiles said

A sampling profiler that reads Python stacks put half of all samples in the idle event loop, since the ring process runs in
bursts of 100 µs. It was of no use. `perf` showed a flat profile: 52% in the interpreter, 25% in the kernel, 6% in SQLite and
2% in the cipher, with no symbol but the interpreter's loop above 5%. The scheduler's counts were more telling: 60 wake-ups a
second, at 260 µs each. Code that takes 20 µs in a loop takes several times that when an evaluation has just had the core.
So there is no hot spot for a native module. The number of wake-ups is the cost.

## Options

One run of each, 25 s, 7 pinned peers on an 8-core AMD EPYC virtual machine, cost burnt, no faults. Each row includes those
above it.

| Change | CPU, 1 request/s | CPU, 44 requests/s | Goodput, 1 request/s |
|---|---|---|---|
| `v0.1.0` | 1.29 ms | 2.36 ms | 97.34% |
| Commits and deltas cost what changed, not the population | 1.38 ms | 2.39 ms | 97.06% |
| Archive writes share the next sync; summaries cached; a read asks 60% of the peers; no task for a claim | 1.17 ms | 2.11 ms | 97.62% |
| The beat | 0.92 ms | 1.86 ms | 98.15% |

**The beat.** Every routine timer ends on a multiple of 0.25 s by the wall clock. Claims, heartbeats and deltas then leave
all peers at the same moment, and arrive while their receivers are awake for their own batch of results. Nothing but the
saving depends on the clocks.

The alternative was a second UDP socket on the same port, steered by a BPF program and read only four times a second. It needs
no clocks, but adds up to half a second to each claim and ties the transport to a Linux trick. It was not built.

## Wrong guesses

- `perf` gave about 12% to set and dict operations over 800 members, so removing them should have shown. It did not, in single
  runs that differ by about that much. The change stayed because the cost no longer grows with the population.
- Reads of the best were expected to dominate at 600 peers, and `top` to be minor. But `top` polled *every* peer four times a
  second, against 60% of them eight times. A large ring's hub now serves its last list for N/300 s. Submits are sent to it
  meanwhile, and the head of the list still comes from the register.
- On 600 real cores, about an eighth of the Python samples were in looking host names up again, and a few percent in
  recounting hosts after each piece of news. Neither shows in a small ring on loopback.
- With the beat a ring process at 600 peers still ran 125 times a second, as claims arrive milliseconds apart. `SCHED_BATCH`, which
  stops a waking process from preempting the evaluator, should have merged those. On 32 peers it gave 1.18 ms, between two runs
  without it at 1.16 and 1.23 ms.
- Separate runs differ by more than such changes, so we later switched them on and off every 1.5 to 2 s inside one run, on 48 peers on
  six machines. Sleeping through the first 8 to 24 ms of each beat, to take all claims in one go, cut wake-ups from 76 to 63 a second and
  CPU from 18.8 to 18.0–18.5 ms a second on one machine, and nothing on another. `SCHED_BATCH` seemed to save 7 to 9%. With the order
  shuffled, that and a timer slack of 5 ms were within the gap between two identical settings at 50 ms, and saved 1 to 11% of the ring's
  CPU at 0.8 s, at most 0.12% of a core. None was kept.
- In those runs the evaluator had 97.2 to 98.1% of its core at 0.8 s, while the ring took 0.9 to 1.2%. The rest went to the machine.
- Putting reads of the best wholly on the beat would save about 0.1% of a core and put their p99 near 280 ms, against a target
  of 300. They run on half beats.
