# The search policy

## The problem

More machines and more time bought little. At 600 peers with 4 islands of 200, the first 480,000 evaluations were random. One family then took every
open island, and a sheltered island that had stalled went on for ever. After 2 million evaluations Rastrigin in 30 dimensions stood at 8.3.

## Method

`studies/policy` runs the peers' own `Islands` in a model of the ring, with children bred six evaluations ahead, the floor, owners and draws.
All choices were made on four problems (`TUNING`); the three of [Search quality](../docs/search-quality.md) were fixed beforehand, and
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
