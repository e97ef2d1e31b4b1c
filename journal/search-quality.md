# Search quality

| Target | Result |
|---|---|
| [600 peers](#a-large-ring): 0.2.0's result at 2 million evaluations in a fifth of them | Met on two problems, **missed** on the continuous one (0.26) |
| After 20 million: no worse on any, and clearly better on the deceptive problem | Better on two. **Missed** on the deceptive one, where 0.2.0 ends better |
| No worse than the same cores as independent rings of 8 | Met in the median at 600 peers. **Missed** on the rugged problem at 64 |
| And there sooner | Met on the deceptive problem, barely on the continuous one, **missed** on the rugged one |
| [8 peers](#a-small-ring): at most 1.5 times the evaluations of a tuned single population | **Missed:** 1.6 to 3.9 times |
| [The isolated peers' final best](#against-isolated-peers) in half the evaluations | At 600 peers 32%, **52%** and 7%. Met at 64 peers, and **missed** on two problems at 16 |
| Churn costs nothing beyond the spread between seeds | Met |

## Pitch on real flights

These rings ran the trainer in numpy. [Overfitting](overfitting.md#a-faster-trainer-overfits-sooner) has the figures of the native kernel.

The target is a test error below that of tuned gradient boosting, on 8 cores in 180 s. **It is met at 1 row ahead, and missed by 2% at 10.**
It takes the [average](../src/evoring/pitch/README.md#the-average) to get there. A quarter of the CPU time is enough to beat 0.2.0.

The data is twelve Piper PA-28 flights of about one row a second, from the US National General Aviation Flight Information Database, as
published with [EXAMM](https://github.com/travisdesell/exact). It is not part of this project. The default split has seven flights for training, two
for validation and three for the test. A ring has 8 peers and the default settings, on its own virtual machine with 8 AMD EPYC cores, and its training is real.
Figures are mean squared test errors in square degrees: the median of 5 seeds (least to most).

    python -m studies.flights LOGS --horizon 10 --seconds 180
    python -m studies.boosting LOGS --horizon 10 --test

| Forecast | 1 row ahead | 10 rows ahead |
|---|---|---|
| Ridge regression | 0.397 | 5.04 |
| LightGBM, the best of 80 settings in validation | 0.368 (0.368 to 0.368) | 4.21 (4.19 to 4.23) |
| 0.2.0, 180 s | 0.372 (0.371 to 0.384) | 4.84 (4.77 to 5.05) |
| 45 s, the best network | 0.373 (0.364 to 0.377) | 4.50 (4.44 to 4.77) |
| 45 s, the average | 0.359 (0.357 to 0.364) | 4.32 (4.25 to 4.33) |
| 180 s, the best network | 0.365 (0.360 to 0.377) | 4.58 (4.57 to 4.73) |
| 180 s, the average | 0.356 (0.354 to 0.358) | 4.30 (4.27 to 4.37) |
| Today's average, one ring each | 0.358 | 4.28 |

The last row is from 8 peers that shared 3 cores for about 24 minutes of CPU time. All other averages on this page had their members chosen on the
validation flights. The rows for 45 s, and the rings below, also ran under 0.2.0's search policy. No ring with groups has been measured on flights.

**Ten times the CPU time lowers the error at 1 row ahead, and raises it at 10.** There the search goes on to fit the two validation flights: the
best network's validation error falls from 6.07 to 5.66, and at most three lineages are left among the best 96. More flights help at both horizons. These
rings ran the trainer before its gain on levels, so compare them with each other:

| Training flights | Time | Average, 1 row ahead | Average, 10 rows ahead |
|---|---|---|---|
| 4, another choice for each seed | 180 s | 0.366 (0.361 to 0.370) | 4.51 (4.33 to 4.56) |
| 7 | 180 s | 0.356 (0.354 to 0.357) | 4.30 (4.25 to 4.33) |
| 7 | 1,800 s | 0.351 (0.345 to 0.356) | 4.41 (4.31 to 4.50) |

**With one flight to train on, the search gains little.** On three Cirrus SR22 flights from [roznet/flightlogstats](https://github.com/roznet/flightlogstats) (MIT),
each the test flight once, the error 1 row ahead is 1.6% below ridge regression's on average, and 0.2.0's is 1.7% below. That is one run each, of 4 peers for 100 s.

The settings were chosen on the other nine PA-28 flights; the [journal](pitch-training.md) says how, and when the test flights were read.

## The policy

A peer's first island is *open*: it takes in migrants. The others are *sheltered*: each raises a lineage of its own.
`peer/search/islands.py` holds all of this, and what it remembers is part of the island state.

Peers with adjacent ids form *groups* of 8 to 16 cores, and a peer with 8 evaluators or more is a group by itself. The first two groups of every six are
open, and together follow the ring's best line. The other four are sheltered: each searches as a small ring of its own. Its results reach the leaderboard, and
so the open groups, and it takes in none of theirs. A ring of at most two groups is all open.

| Step | Rule |
|---|---|
| Start | An island breeds once it has `islands.founders` members |
| Parents | Two winners of tournaments of `islands.tournament` on one island, the better first |
| Growth | The open island holds up to `islands.population`. One parent comes from its best `founders`, and from one more for each 10 children that it has stalled |
| Replacement | A newcomer replaces the island's worst member if it is no worse. Whatever a sheltered island drops is offered to the open one |
| Migrants, in an open group | The owner of a new leader takes it into its open island. A peer also asks a random peer for a leader better than its own: 4 evaluations after it got one, and then ever more rarely, down to one in `islands.draw_every` |
| Migrants, in a sheltered group | A peer asks as often, but only a peer of its group, for the best of its open island. After a stall of 1,000 children it also asks the sheltered groups next to it. A peer that can breed nothing new draws from the leaderboard |
| Turns | The open island gets nearly all children while it improves. The sheltered ones get 38% after a stall of 200 children, and at most 75% |
| Restart | A sheltered island is judged after 48 children a member, and again whenever its age has grown by half. It starts again if it has overtaken the open island, or if four times its latest gain would not catch up |
| Size | A restarted island has `founders` members or more, up to `population`. Each doubling is half as likely |

Islands that start full (`founders` is `population`) take equal turns. That is the default for pitch, whose random networks are cheap and whose average
needs variety.

### Lineages

A candidate without parents founds a lineage, and a child belongs to that of its first parent (`origin.lineage`). All results of 0.2.0 and their
descendants count as one. Crossover on an open island mixes lineages, so only those of sheltered islands, and of groups that have not mixed, are independent.

Each peer keeps the best of its own results in each of 16 lineages. `evoring top --lineages` is therefore exact for the leading 16 while every peer answers,
and `evoring get ID --weights FILE` reads any that it lists. These results are island state: [P2](../docs/guarantees.md) covers them, and P1 does only if they
are also `archived`. Pitch's export considers them for its average.

### Is it still improving?

| In `status` | Means |
|---|---|
| `since_improvement_s`, `evaluations_since_improvement` | Since the best last improved, to within a few seconds |
| `lineages` | How many head an island of a live peer |
| `success_share` | Of each peer's last 200 children or so: those that beat their better parent |

`stop.evaluations_without_improvement` ends a run that has stalled. To go on, give `continue` a larger value or remove the rule.

## In a model of the ring

`python -m studies.policy` runs the peers' own policy in one process, with stale parents, the floor, owners and draws, and no crashes. With `--native` it runs a
copy of the model in C++, in which 20 million evaluations take under two minutes. The problems are a rotated ellipsoid (continuous), weighted MAX-3SAT (rugged) and
twenty traps of ten bits (deceptive); none was used in tuning. Losses are medians of 5 seeds (least to most), and lower is better. A *share* is the part of a rival's
evaluations that it takes to reach the rival's result, seed by seed.

`python -m studies.policy check --peers 48 --evaluations 48000` compares both with the real peer code in the [simulator](../src/evoring/proving/README.md). Their final losses:

| Problem | Model | Native | Simulator |
|---|---|---|---|
| Ellipsoid | 360 (145 to 668) | 352 (326 to 468) | 438 (364 to 569) |
| Traps | 21 (20 to 22) | 21 (19 to 22) | 21 (19 to 22) |
| Rastrigin | 27 (20 to 32) | 23 (16 to 30) | 28 (27 to 30) |

### A large ring

`python -m studies.policy large --native`: 600 peers and 20 million evaluations. "No groups" is today's policy with every peer open.

| Problem | Policy | After 2 million | After 20 million | Share of 0.2.0's 2 million | Share of the rings' 20 million |
|---|---|---|---|---|---|
| Ellipsoid | 0.2.0 | 237 (211 to 357) | 11.6 (9.1 to 27.3) | | never |
| | No groups | 43 (19 to 73) | 0.07 (0.001 to 0.22) | 0.23 | 0.86 |
| | **Today** | 58 (22 to 95) | 0.14 (0.02 to 0.26) | 0.26 (0.13 to 0.30) | 0.94 (0.70 to never) |
| | 75 rings of 8 | 62 (48 to 73) | 0.16 (0.15 to 0.35) | 0.27 | |
| MAX-3SAT | 0.2.0 | 37.6 (32.1 to 40.4) | 16.7 (14.4 to 18.7) | | never |
| | No groups | 20.6 (14.6 to 21.7) | 14.6 (13.4 to 16.3) | 0.09 | 1.0 |
| | **Today** | 19.0 (16.7 to 21.0) | 14.8 (14.0 to 16.8) | 0.11 (0.11 to 0.15) | never (0.23 to never) |
| | 75 rings of 8 | 18.1 (14.5 to 21.1) | 15.0 (11.9 to 16.7) | 0.12 | |
| Traps | 0.2.0 | 19 (17 to 20) | 9 (3 to 11) | | 0.11 |
| | No groups | 17 (15 to 18) | 14 (12 to 16) | 0.11 | 0.43 |
| | **Today** | 16 (16 to 18) | 12 (10 to 14) | 0.18 (0.15 to 2.2) | 0.07 (0.02 to 0.72) |
| | 75 rings of 8 | 18 (18 to 18) | 16 (15 to 16) | 0.28 | |

Groups change little on these three. They pay where the start decides which optimum a population finds: the [journal](groups.md) has such problems, on which they were tuned.

### A small ring

`python -m studies.policy small`, and with `--peers 3`: the evaluations that a ring needs for the result of one population after 50,000, as a multiple of those.
That population has no stale parents, and is the best of eight settings for each problem. "Never" is more than 6.

| Problem | 8 peers: 0.2.0 | Today | 3 peers: 0.2.0 | Today |
|---|---|---|---|---|
| Ellipsoid | never | 3.9 (3.3 to 5.3) | never | 2.8 (1.2 to 3.5) |
| MAX-3SAT | never (3.7 to never) | 2.3 (0.4 to never) | 2.6 (0.9 to 4.3) | 1.7 (0.9 to never) |
| Traps | 1.0 (0.9 to never) | 1.6 (0.25 to 3.2) | 0.6 (0.5 to never) | 1.0 (0.13 to 5.1) |

## Against isolated peers

`python -m studies.policy large --native --apart 1`, with `--peers` and `--evaluations`. The final losses of the ring and of as many rings of one, and the ring's share:

| Problem | 16 peers, 160,000 evaluations | 64 peers, 640,000 | 600 peers, 20 million |
|---|---|---|---|
| Ellipsoid | 15.6; 71; 0.49 | 13.8; 61; 0.41 | 0.14; 4.0; 0.32 |
| MAX-3SAT | 23.4; 23.8; 0.60 | 20.0; 20.7; 0.34 | 14.8; 15.6; 0.52 |
| Traps | 20; 19; 0.78 | 19; 19; 0.27 | 12; 17; 0.07 |

Eight rings of 8 (`--apart 8`) end at 19.6, 19.5 and 19 in the middle column.

`python -m studies.quality` runs the real peer code in the simulator, on `Hills` (64 optima) or on generated flights with 0.05 s of real training. With *churn*, the crashes of `kestrel`
are sped up until a peer crashes 3 to 4 times in a run. Figures are the final fitness, higher being better: the mean and standard deviation of 5 seeds, and the
median share. Unless the options say otherwise, 16 peers with 4 islands of 10 make 6,400 evaluations.

| Options | Ring | Churn | Isolated | Share |
|---|---|---|---|---|
| `--flights 2` | 0.8040 ± 0.0022 | 0.8044 ± 0.0010 | 0.8029 ± 0.0017 | 0.75 |
| `--flights 3` | 0.7909 ± 0.0013 | 0.7896 ± 0.0020 | 0.7883 ± 0.0017 | 0.38 |
| `--peers 8 --population 200 --archive-size 1000 --evaluations 48000` | 0.91 ± 0.05 | 0.91 ± 0.05 | 0.90 ± 0.04 | 0.42 |

The median share of the ten pitch runs is 0.50.

## Limits

- With one island none is sheltered, and nothing is restarted.
- Any gain, however small, keeps the children on the open islands. A group that polishes a poor optimum explores little until that ends.
- Where nothing has to be explored, the sheltered groups add little, and a ring is about as fast as its open third.
- A group never splits a peer, so one with 64 evaluators is still a single search. Groups thin out as members leave, since ids are not used again.
- Islands start small, which loses parts of a solution that only a wide start holds, as on the traps.
- The longest run here is a sixtieth of three weeks at 600 peers, and the model was checked only at 48 peers.
- All generated flights have the same physics, and the operators were tuned on it.
