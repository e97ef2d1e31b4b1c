# Groups: a large ring as many small searches

## The problem

All open islands followed one leader. In the model, 128 peers ended at 31 on Rosenbrock's valley and in the wrong one of two funnels on every seed, where the same
peers as 16 rings of 8 ended at 1.3 and nearly always in the right one. On real flights one lineage took a ring of 320 cores and fitted the validation flights.
The test we set: a ring ends no worse than its cores as independent small rings, and gets there sooner.

## Method

The model in Python was too slow for the CPU at hand, so the alternatives are settings of a copy in C++: `prototype.cpp` in the commit "Weigh groups, shared islands and
mixing in a native prototype". All seven earlier problems were used for tuning. Three new ones were fixed beforehand, and first run after the last choice.
Tables give the final loss, as a mean over the seeds (geometric for the ridge and Rosenbrock). On the problems with many optima, sets of seeds differ by about as much as
the rows that we call equal.

## The alternatives

128 peers, 10,000 evaluations each, 8 seeds. The ridge also after 700 each.

| Policy | Ridge | Rosenbrock | Two funnels | Spin glass | NK | Hills |
|---|---|---|---|---|---|---|
| 0.2.0 | 104; 0.3 | 38 | 33.8 | 77.9 | 0.223 | 0.46 |
| No groups | 8.7; 8e-7 | 19 | 33.8 | 80.9 | 0.220 | 0.16 |
| Isolated peers | 65; 5.3 | 5.5 | 17 | 81.5 | 0.221 | 0.18 |
| *Independent rings of 8* | 33; 0.07 | 0.75 | 9.5 | 80.5 | 0.215 | 0.15 |
| A migrant does not shorten the stall that sets the turns | 8.8; 2e-6 | 31 | 33.8 | 79.5 | 0.222 | 0.15 |
| and groups of 8 only, mixing with a neighbour every 50 evaluations | 8.3; 5e-6 | 27 | 29.5 | 78.4 | 0.221 | 0.16 |
| and the same every 500 | 25; 1e-3 | 10 | 8.4 | 79.1 | 0.216 | 0.13 |
| and sheltered islands shared by 8 peers | 8.7; 2e-6 | 41 | 30.5 | 77.5 | 0.215 | 0.35 |
| and sheltered islands shared ever more widely as they age | 8.8; 9e-7 | 31 | 26 | 78.7 | 0.217 | 0.18 |
| and a second open island, shared by 8 peers, that gets the turns of a stall | 7.8; 1e-6 | 17 | 1e-7 | 78.4 | 0.216 | 0.21 |
| **A quarter of the groups open, the others sheltered** | 22; 4e-3 | 0.69 | 8.5 | 76.2 | 0.217 | 0.15 |

The last two went on to 12 new seeds, the second island now with a share that grows to 60% whatever the stall:

| Policy | Ridge | Rosenbrock | Two funnels | Spin glass | NK | Hills |
|---|---|---|---|---|---|---|
| *Independent rings of 8* | 33; 0.08 | 1.3 | 0.9 | 80.4 | 0.214 | 0.17 |
| No groups | 9.5; 8e-7 | 31 | 33.8 | 81.5 | 0.223 | 0.15 |
| A second open island | 13; 8e-5 | 3.2 | 5.6 | 79.1 | 0.221 | 0.22 |
| A quarter of the groups open | 23; 4e-3 | 1.4 | 5.7 | 79.2 | 0.215 | 0.15 |
| Half of them | 17; 1e-4 | 1.5 | 11 | 79.6 | 0.220 | 0.16 |

Splitting the peers beat splitting each peer's time on the rugged problems, and lost on the ridge. It also needs no new state, and a sheltered group is a small ring by
construction. We took a third, as two adjacent groups of six, so that a ring of up to 16 cores is unchanged.

## Wrong guesses

- **That a migrant must not shorten a stall.** This was the fix that [the earlier study](search-policy.md) left. In a valley a peer's own children beat its stale best all the time, so the
  stall stays short anyway. At 16 peers and 31 seeds it was slower on the ridge (0.039 against 0.023) and equal elsewhere; with groups it was no better. We left it out.
- **That rare mixing on a timer keeps groups apart.** Any fixed rate ends in one family, and a three-week run makes 2 million children a peer. Every 2,000 evaluations already
  cost Rosenbrock 17 against 2.1. So only a group that has stalled mixes. At 96 peers and 25,000 evaluations each, that gave 0.16 against 0.19 on the hills and
  nothing clear elsewhere. It mixes only with sheltered neighbours, so four groups are the most that one family can take. That was a choice for long runs, not a measured gain.
- **That groups should follow the ring's positions.** Each departure would move a peer across every later boundary, and the leader's family with it. Ids stay.

Smaller groups would do better against isolated peers: 16 peers as one open half and pairs needed 0.38 to 0.74 of their evaluations on five problems of six. But the ridge ended at
0.35 in place of 0.02, and small rings were to get no worse.

## The result

600 peers, 20 million evaluations, medians of 5 seeds, on tuning problems (`python -m studies.policy large PROBLEM --native`). In brackets, the share of 0.2.0's first 2 million.

| Policy | Rosenbrock | Two funnels, after 2 million | Spin glass | NK | Hills |
|---|---|---|---|---|---|
| 0.2.0 | 9.2 | 37.6 | 76.9 | 0.211 | 0.22 |
| No groups | 12.4 (0.12) | 33.8 (0.15) | 76.4 (0.11) | 0.213 (0.10) | 0.049 (0.23) |
| **Groups** | 0.015 (0.18) | 2e-5 (0.23) | 76.4 (0.15) | 0.205 (0.16) | 0.058 (0.54) |
| Independent rings of 8 | 0.008 | 6.0 | 76.5 | 0.207 | 0.052 |

The price is a slower start. The three new problems ([Search quality](search-quality.md#a-large-ring)) show that price and little of the gain: on them the ring without groups was
already level with independent rings. They also show two misses that the earlier problems had hidden. On the traps 0.2.0 ends better, we think as its 480,000 random structures hold
blocks that small islands lose. And on the ellipsoid a small ring needs four times the evaluations of a population of 10 without stale parents. We changed nothing after reading them.

## The average

The export chose its members on the validation flights, and then chose between the average and the best network on them again. Both favour the family that has fitted those flights.
We tried other rules on two rings, neither with the reported test flights: 3 peers with islands of 8 for 240 s on nine real flights, 10 rows ahead, and the short search on generated flights
in [the guide](../docs/flights.md). Held-out errors, in units of the target's usual change:

| Members | Real | Generated |
|---|---|---|
| The best alone | 5.29 | 0.0427 |
| Forward selection on validation, as before | 5.03 | 0.0421 |
| The best of each of 8 lineages; of 16 | 5.11; 5.27 | 0.048; 0.053 |
| Lineages and founders within 1 standard error of the best; within 2 | 5.15; 5.12 | 0.0424; 0.048 |
| **16 by forward selection on the training flights** | 5.10 | 0.0424 |

The plain average of the winners, our first plan, fails where one lineage really is better. The training flights can tell that from luck in validation. On these small rings the new
rule gains nothing, and may cost 1%; it is there for long runs, and two rings are little evidence.
After the choice we ran one ring for each horizon on the test flights. At 10 rows its average has 4.28, where the earlier rule gives 4.31 from the same ring.

The ring of 320 cores had no average at all. We found that a machine without `onnx` lost the whole average with the one file, which probably was the cause.
