# A synthetic problem whose load does not fade

## The problem

The standard scenario says that 25% of new children enter their island. That share drives the size of every delta. But an
island replaces its worst member, so with any fixed distribution of fitness the share falls as 1/n, and a long run would
measure an ever easier load. The shared pool has the same trouble: once its popular structures are known, nobody races
for them.

## Options

- **A child is its parent plus noise.** The share would then depend on the ring's selection and migration, which are still
  being tuned. Not built.
- **Drift with the wall clock.** It needs the true rate of evaluation, and jumps after a pause or a power cut. Not built.
- **Drift with a logical clock**, kept in the structure: it ticks with each child, and catches up from the parents after
  a restart. Fitness is `age / tau` plus an exponential draw. The best k of such a stream are beaten with probability
  k / (arrivals in `tau`), so `tau` follows from the share that is wanted. This is the one in use.

The same clock replaces the pool every few ticks, which keeps first-time rediscoveries and races coming.

## Measured

16 peers in step, each with one island of 800, for 8,000 children each; by quarter of the run (the model in
`tests/proving/test_workload.py`):

| | 1st | 2nd | 3rd | 4th |
|---|---|---|---|---|
| Entered their island, no drift | 19.8% | 13.6% | 10.4% | 8.5% |
| Entered their island, with drift | 24.4% | 23.5% | 23.1% | 22.6% |
| Draws from the pool that were the first of their structure | 68% | 68% | 69% | 68% |
| Draws within one tick of another peer's first | 1.2% | 1.1% | 1.2% | 1.2% |

The share is a little under 25% here because `tau` assumes that 35% of the draws from the pool are new. That fits a large
ring; among 16 peers 68% are.

Breeding and both log lines cost 17 µs an evaluation outside the burnt cost. Making the weights is inside it. The cost is
burnt in CPU time and not wall time, so whatever the ring takes from a core shows as lost goodput.

## A surprise

The islands fill almost for free, so that a measurement need not wait 11 minutes for them. The first peer code learned
from that fill that evaluations are cheap, and queued about 208 children. At 0.8 s each, a 100 s drill ended before it had
bred another. The count of children in the table of measures gave it away.
