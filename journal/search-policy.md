# The search policy

## The problem

More machines and more time bought little. At 600 peers with 4 islands of 200, the first 480,000 evaluations were random. One family then took every
open island, and a sheltered island that had stalled went on for ever. After 2 million evaluations Rastrigin in 30 dimensions stood at 8.3.

## Method

`studies/policy` runs the peers' own `Islands` in a model of the ring, with children bred six evaluations ahead, the floor, owners and draws.
All choices were made on four problems; Rosenbrock, NK and the two funnels were fixed beforehand, and
their results were read only after the last choice. The first trials used a throwaway prototype with 1 to 5 seeds, so only large differences count.

## What the prototype showed

| Trial | Result |
|---|---|
| Parents from the best 8, growing with the stall; always from the best 8; growing five times as fast (32 peers, the ridge) | 0.0007; 0.004; 0.003. 0.2.0 has 1.5, and 0.05 with islands of 20 |
| 8 founders; 24 (the same, after a tenth of the run) | 12; 25 |
| Sheltered islands get children as the open one stalls; as the run ages (100 peers) | The ridge 0.0009; 0.03. The hills 0.35; 0.22 |
| Draws that come faster after a success; one in 50 (600 peers, Rastrigin after 400,000) | 2.3; 5.4. At 8 peers there was no difference |
| First judgement after 6 children a member; 24; 72; never (16 peers, the hills, the real policy) | 0.34; 0.32; 0.19; 0.34 |

We expected early restarts to try more hills and so do better. They killed lineages before these had shown their worth, and 70% of the children then
entered an island, against 44% with patience. Each of those is copied three times. We took 48.

## The alternatives at 600 peers

`python -m studies.policy large PROBLEM --evaluations 6000000 --seeds 3 --policies NAME`. Median losses after 600,000 evaluations; after 6 million.
This table was run after the choice, to check it.

| Policy | Ridge | Rastrigin | Spin glass | Hills |
|---|---|---|---|---|
| 0.2.0 | 55; 0.07 | 180; 3e-4 | 161; 79.0 | 0.46; 0.15 |
| 0.2.0, islands of 20 | 2.9; 1e-5 | 4.7; 2e-9 | 85; 76.5 | 0.34; 0.32 |
| **today** | 0.84; 2e-9 | 0.02; 2e-10 | 79; 78.1 | 0.09; 0.08 |
| no restarts | 0.84; 1e-9 | 0.02; 2e-10 | 79; 77.6 | 0.09; 0.09 |
| no sheltered islands | 0.90; 1e-9 | 0.03; 1e-10 | 80; 75.8 | 0.49; 0.49 |
| equal shares | 8.4; 4e-5 | 7.2; 3e-9 | 91; 79.5 | 0.19; 0.15 |
| steady draws | 0.78; 8e-9 | 0.03; 4e-10 | 86; 75.2 | 0.29; 0.13 |
| local migration | 13; 6e-4 | 16; 7e-9 | 91; 74.3 | 0.41; 0.11 |
| own stall | 1.1; 2e-8 | 0.04; 4e-9 | 83; 75.3 | 0.23; 0.05 |

Growth and the share of children carry the gain, and sheltered islands carry the hills. Restarts show no gain at this length, when an island has had only
a few thousand children; in a run of weeks it has hundreds of thousands. Slower mixing ends better on the spin glass. We did not build age layers.

## Where it misses

We tuned against 0.2.0 and not against isolated peers, and found only at the end that these now often win on problems with many optima. On the
tuning problems the ring needs 0.26, 0.13, 0.82 and 0.30 of their evaluations, and on the reported ones it never gets there. Our reading is that a migrant's
tiny gain shortens every peer's stall, so that a ring explores less than a lone peer. "Own stall" ignores migrants: it ends better on both rugged tuning problems and
a little later on the smooth ones. It came after the reported problems had been read. With more seeds it did not hold up, and [groups](groups.md) took its place.

## Pitch

Real rings of 8 peers for 180 s on nine flights, in three folds with two seeds each. The mean held-out error, 10 rows ahead:

| Islands | Best network | Average |
|---|---|---|
| 0.2.0's policy | 5.02 | 4.78 |
| **200 founders, equal turns, and each lineage's best offered to the average** | 5.01 | 4.73 |
| 199 founders, so that turns follow the stall | 5.01 | 4.79 |
| 40 founders | 4.96 | 4.80 |

All are within the noise, and the row in bold was already the default. On the test flights its average has 4.30 and 0.356, against 4.27 and 0.354 before,
with overlapping ranges. We did not repeat the run of 1,800 s, so we do not know whether lineages cure its rising error.

## Why it has this shape

- **Growth is a window on a full ranking.** An island of w members is the best w of all that it was offered. So the open island keeps 200 and
  breeds from the best few. Growing then costs nothing, and brings back members that a small island would have dropped.
- **What a sheltered island drops goes to the open one.** A result is still either on an island or outdone by a whole population, which is
  what the checker holds a restart report to. Its rule for P2 did not change.
- **A restart compares differences of scores only:** the last gain with the lag behind the open island. A count of children without a new best never
  ends on a continuous problem, where tiny gains go on.
- **A lineage's best stays in the state of the peer that made it.** The best of a leading lineage leads on that peer too, so 16 for each peer
  are exact for the ring's first 16. It is noted as the result arrives, so a restart has nothing to wait for. Archiving it would have spent
  a budget that is never given back on thousands of poor lineages, and a place on the leaderboard would have needed a second tombstone beside the floor.
- **The stop rule is judged after a quorum round.** A side that is cut off cannot raise the best, would see a stall, and would stop everybody at the heal.

## What failed

- With most children on one island, fewer entered: `kestrel` sent 16 KB/s of deltas in place of 24.5, and had become an easier test. Islands that start
  full now take equal turns, and it sends 24.9 (16 simulated peers).
- Founding all four islands first cost `minimize` 72 more random evaluations, and 0.5 of the figure below at 900. Sheltered islands are now founded as their turns come.

## `minimize`

The mean log10 of the best loss on its tuning functions, with 2 to 5 seeds (`studies/optimize/operators.py`). Differences under 0.4 or so are noise.

| Islands | 200 evaluations | 900 | 2,000 |
|---|---|---|---|
| One that starts full, sized by the budget | 0.65 | -3.8 | -4.9 |
| One that grows from 24 (at 2,000, from 32) to 96 | 0.09 | -4.5 | -5.3 |
| Four that do | 0.11 | -4.0 | -5.4 |

We took four, as one that has converged wastes the rest of a long run. The islands no longer depend on the budget.
