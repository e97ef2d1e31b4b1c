# The wide island

## The problem

0.5.0 kept 600 cores busy, and found an answer no sooner than a plain GA on 8. On an NK landscape with evaluations of 0.8 s it took 366, 230 and 139 s on 8, 64 and 600 cores. A central steady-state GA took 112, 47 and 22 s.
Goodput could not show that, so `studies.answer` now measures the time until a client reads a target. It charges 1 ms for breeding, crashes 3% of the peers a minute, and judges a noisy run by its winner's true loss.

There were two causes. A peer bred about five evaluations ahead, so every parent was stale. And a gain reached other peers through the archive and random draws, which takes seconds, while at 600 cores the best changes many times a second.

The central GA pays for its speed on deceptive problems. In the model below it needs 2,373 s for symbolic regression (`formula`) on 64 cores, where 0.5.0's islands need 428. So the aim was its speed with our islands' breadth, and no setting to choose between them.

## The design

| Part | Rule |
|---|---|
| Replica | Each peer holds the best 16 results that it has made or heard of |
| Parents | Two tournaments of 8 among those |
| Pushes | A result is pushed to all if its rank is below the credit, which grows by at most 28 pushes or 36 KB a second ([more](where-the-time-goes.md#what-was-changed) if every peer makes many results) and falls with every push of any peer. A lead over the best is a negative rank |
| Share | m² / (m² + 0.15²), where the momentum m sums the gains of the best score. Each is divided by a failed child's median loss, counts at most 1, and fades with the fifth power of the run's age |
| Queue | None while the share is high, unless claims are slow. 0.5.0's queue returns as (1 − share)⁴ |
| Separation | Own wide results are saved on the open island. The second island takes over the open one's former job, and sees nothing of the wide line |

## What was tried

Most options were first run in a C++ model of the policy, with the same problems, since it is a thousand times as fast as the simulator. Its figures are geometric means of seconds, over 12 to 32 seeds, and four times as many on `formula` and traps.
On those two, a difference under 25% means little. The model, with every option as a switch, is in `studies/answer/model` at 695d1163. It shares no code with the peers, so the simulator's figures below are the ones that count.

### Where the wide results are saved

They must be on a saved island, or a restart would lack results that it claims to have. The simplest place is the open island, beside everything else.

| In the model | `formula`, 64 | 600 | Traps, 64 | 600 |
|---|---|---|---|---|
| 0.5.0 | 428 | 79 | 779 | 258 |
| On every peer's open island | 1,048 | 126 | 913 | 198 |
| Only on those of the open groups | 518 | 55 | 1,026 | 208 |
| Kept apart | 388 | 42 | 852 | 144 |

Once the wide line is on the open island, the sheltered islands are judged against it, and are restarted before they have had their chance. So it is kept apart.
A fifth saved island would have changed the stored shape, and the memory by a quarter. Instead the islands moved up by one role, which leaves two sheltered ones of the default four. That cost nothing that the model could show.

### Who gets the children

| In the model, 64 cores | `maxsat` | `route` | `formula` | Traps |
|---|---|---|---|---|
| 0.5.0 | 234 | 722 | 432 | 782 |
| Always the wide island | 50 | 166 | 2,362 | 4,679 |
| Others get 0.75 × 2h / (2h + p), for the median loss h and the progress p of the last third | 71 | 272 | 388 | 852 |
| 0.9 / (1 + (p / 0.3 h)²) | 58 | 188 | 290 | 652 |
| The same, with p against the progress of the last 70% in place of h | 54 | 185 | 287 | 627 |
| Momentum | 55 | 193 | 316 | 754 |

The first rule was too gentle in both directions. On `route` nearly every child is much worse, so p / h stays near 0.5 while the search does well; on `formula` it falls to 0.1. A steep rule between those serves both.
Comparing progress with earlier progress needs no h, but a loss that shrinks by a steady factor would look like a stall. Both need the history of the best score. Momentum is three numbers, which are saved with the island.
A newcomer starts with none, or it would take its own first results for gains, and a fleet of spot machines would never leave a plateau.

Taking half of the second parents from the other islands during a stall changed nothing (373 against 290 on `formula`, 647 against 652 on traps).

### The queue

Stale children are an accident that helps on deceptive problems: with no queue at all, `formula` on 8 cores took 5,911 s, against 3,889 with one. Two queues, one for each kind of child, would have needed a dispatcher in the peer.
One queue that returns with the stall took 4,618 s. It also makes a plateau of weeks as cheap as it was.

A worker breeds as well as evaluates, so a child cannot be bred "shortly before" a worker comes free. Either the worker waits for the claim, or two spare children go round. It waits while that idles under a twentieth of one evaluator, by Little's law on the measured time of a claim.
The first claims of a ring take 0.13 s, as their owners are still starting, and kept the spares for the first 10 s of a 25 s search. They are not counted.
A mean is too slow for a zone that vanishes: a third of the claims then hang for half a second, and the others' goodput fell by 7 points. So a child whose claim is late no longer holds its evaluator, and another is bred.

### Forgetting

An earlier prototype let entries expire after 128 children, but for the best. Without expiry the model took 164 s on `route` against 193, 939 against 1,118 on a long `maxsat`, and 295 against 249 on a long `nk`.
That is a tie, and a replica without expiry merges in any order, so nothing expires. A record that fails its repeat is taken off every replica by the news of that. A timer for bests that were never listed seemed to do the same job, and was removed.
That was wrong: on real peers, one that was cut off missed the news, bred from the fluke for good, and never gained momentum again. So what stays above the listed best is dropped after all.
That news is sent once, though. On real peers, one that was cut off for 4 s bred from a fluke for 46 s more, until it was restarted, and the fluke's score stayed in its saved trend, so that no gain counted. The same befalls every peer if the finder dies. So each time the listed best rises, a peer also drops what has stayed above it for longer than a true record could.

With noise it is no tie. These are the real peers on 64 simulated cores, with the winner's true loss, and one to three seeds each.

| Noise | No wide island | Nothing expires | 128 children, half of all | 32, half | 128, 90% |
|---|---|---|---|---|---|
| `nk`, 1: seconds to 375 | 383 | 109 | 109 | 110 | 109 |
| `nk`, 5: seconds to 420 | over 400 | over 400 | over 250 | 108 | 165 |
| `ellipsoid`, 300: the loss after 400 s; 250 s in the last three | 1,669 | 2,327 | 2,693 | 1,625 | 1,430 |

Without expiry the wide island sat on its lucky draws, and was worse than none. So a noisy run's entries live for 32 children. The equal 109 s are the time of the second contest for the winner, and no property of the search.

### Which results are pushed

| In the model, 600 cores | `nk` | `ellipsoid` | `maxsat` | `route` |
|---|---|---|---|---|
| Small results | 22 | 19 | 26 | 56 |
| The same, with no rank for a lead | 23 | 21 | 26 | 60 |
| 25 KB, with no rank for a lead | 79 | 80 | 68 | 135 |
| 25 KB, 4 ranks for a usual gain | 40 | 32 | 43 | 68 |
| 25 KB, 12 ranks | 39 | 30 | 33 | 68 |

After the first two rows the lead looked useless, and was taken out. That was wrong: with 1.5 pushes a second, the first new best to arrive takes the credit, and it is seldom a large one. Half as many pushes of small results cost 10 to 25%. A replica of 16 was as good as one of 32, or better.

Evaluations of equal length end together, so 34 peers each pushed before they had heard any other, and then had no credit for 10 s. A push now waits for about a twentieth of the time between two, and less the better it ranks.

### Saving a wide child

Its parents are other peers' results, so saving them with each commit would send them to three successors: 75 KB/s from a peer of one core, at 25 KB. The first version left young wide children out of the saved state.
That lost finished results, since a restart takes a spooled job for counted if the state does not name it. The checker caught it at once, in a dozen tests. Now the child is always named, and its parents follow if it outlasts one commit.

A child that takes its machine down in its first seconds is therefore mostly dropped, where it used to be tried six times and then barred for good. That is worse if it is bred again and again, and is a known issue. Its owner could count the grants of it that lapse.

## Results

Real peers in the simulator, at `9ea31f20`, with seeds 2001 to 2006. [Performance](../docs/performance.md#time-to-the-answer) has the medians.

| Seconds | 8 cores | 64 | 600 |
|---|---|---|---|
| `nk` | 142 146 147 153 154 171 | 49 51 55 55 56 56 | 23 24 25 28 28 28 |
| `ellipsoid` | 144 182 267 292 307 352 | 55 57 59 62 82 83 | 13 16 21 22 25 25 |
| `maxsat` | 231 281 285 313 333 456 | 38 50 57 58 58 86 | 22 23 24 25 25 27 |
| `route` | 593 665 690 807 919 923 | 126 127 146 156 159 199 | 50 52 53 54 55 56 |
| `colouring` | 375 385 390 405 427 444 | 94 98 103 105 110 115 | 41 44 44 45; two ran out of real time |
| `flowshop` | 389 548 576 613 781 2,171 | 60 76 76 147 160 225 | 24 28 29 36 40, and over 75 |
| `cluster` | 294 332 454 499 659 783 | 77 99 108 115 156 169 | 38 41 48 48 52 56 |
| `nk`, with 25 KB inherited | | | 33 40 |

Pushes took up to 31 KB/s. With 25 KB at 600 cores they took 44 and 46, which is over the budget of 40. The idle share at 600 cores is not traced; these runs are so short that their first second is 4% of them.

These are `nk` on 64 cores unless it says otherwise, as medians of three seeds, on an earlier commit.

| Case | With the wide island | Without |
|---|---|---|
| 25 KB inherited | 66 s; 1,900 KB/s a peer beside the pushes | 243 s; 1,420 KB/s |
| Peers of one core | 58 s | Not run |
| Evaluations of 50 ms | 5 s, with cores 84% busy | 47 s, 98% |
| 2 ms, on 8 cores | 3 s | 4 s |
| Three zones 60 ms apart, 72 cores | 63 s | 236 s |
| 40% cut off for 30 s | 66 s | 233 s |

### Deceptive problems

| 64 cores, seeds 101 to 121, ended at 1,200 s | 0.5.0 | The first version |
|---|---|---|
| `formula`: the median; misses | 202 s; 3 | 446 s; 5 |
| Traps | 830 s; 8 | Over 1,200 s; 11 |

Single runs range from 22 s to over 1,200, so a median of 21 is good only to about 30%. A larger sample of fresh seeds ran on `10e0cb96`, in turn with 0.5.0.

| 64 cores, seeds from 3001 | 0.5.0 | Now | Aim |
|---|---|---|---|
| `formula`, 54 seeds, ended at 800 s: the median; misses | 249 s; 12 | 240 s; 13 | At most 1.25 times |
| Traps, 42 seeds, ended at 1,200 s | 648 s; 16 | **Over 1,200 s; 22** | At most 1.5 times |

So `formula` is level, and traps miss the aim. The model had the wide island at 0.9 times on traps, and was wrong. [Other rings](#deceptive-problems-on-other-rings) are below.
A sixth of the runs on traps end within 100 s, where 0.5.0 never did. But 0.5.0 solves 18 of 42 between 300 and 600 s, and the wide island 3. That is more than the first 200 s can explain, in which the other islands get no children.
A cap on the momentum, faster fading, more founders for the local islands, fewer draws and other shares of open groups each changed the model's figures by less than their error.

The model was wrong about founders too. One random structure in 50 has a solved block, and mutation almost never makes one. 0.5.0's queue began each open island with about 45 founders, by accident, and a local island got about 8.

| Traps on 64 cores: founders of a local island | Seeds | Solved within 100 s | From then until 950 s | The median, s |
|---|---|---|---|---|
| 64 | 3001 to 3030 | 6 | 9 of 24 | Over 1,000 |
| **200, its whole population** | The same | 6 | 15 of 24 | 813 |
| The same, on later code | 5001 to 5021, fresh | 4 | 6 of 17 | Over 950 |

So the local island now begins full, which costs a peer of 8 cores 20 s once the wide island has stalled. Of all 51 runs, 31 end within 950 s, and their median is 853 s: 1.3 times 0.5.0's 648. **The fresh seeds alone just miss the aim.** What is left is mostly the 200 s before the local islands begin.

On the same 21 fresh seeds, `formula` had a median of **492 s**, with 5 misses. The earlier samples had 446 and 240 s, and 0.5.0's 202 and 249. I suspected the founders, and ran 96 more fresh seeds before and after that change, in turn, ended at 600 s. Without them the median was 288 s with 36 misses, and with them **264 s with 25**. So they cost nothing there. Batches of 32 had medians from 176 to over 600 s, which shows how little 21 seeds can tell.

### Larger rings and longer searches

| `nk`, seeds 2001 and 2002 | Seconds | Aim |
|---|---|---|
| 4,096 cores | 18 and 19, against 27 at 600. The cores were 89% busy | 1.4 times as fast |
| 600 cores, to a loss of 270.2 | 270, and **over 420** | 320 |

On [600 real cores](where-the-time-goes.md) the loss was 275.7 after 290 s. The wide island still had 99% of the children, and its parents were the best there were, but only one child in a thousand gained.
The central search needs 144 to 303 s, and misses too if it keeps only 4 members. So this row depends on which hill the first minute chose.

The pitch search has [an entry of its own](wide-island-on-flights.md).

### Deceptive problems on other rings

These are seeds 6001 to 6021 on 8 cores, ended at 4,000 s. 0.5.0 ran the study as it was at `b9e5e468`, which has the same problems, and `286aeb5f` its own.

| 8 cores | Seconds, of the runs that ended | Misses |
|---|---|---|
| `formula`, 0.5.0 | 162 848 1,011 1,449 1,931 1,955 2,497 3,079 3,568 3,781 | 11 |
| Now | 524 697 701 993 1,327 1,409 1,525 1,988 3,226 3,698 3,845 | 10 |
| Traps, 0.5.0 | 1,319 1,489 1,637 1,646 1,817 1,895 2,873 3,082 3,618 3,637 | 11 |
| Now | 300 334 347 428 1,246 1,470 1,877 2,060 2,374 3,996 | 11 |

Both are level. `formula` meets its aim, with a median of 3,845 s against over 4,000. On traps neither has a median, so the limit was too short to judge the aim.

| 600 cores, the first eight of those seeds, ended at 200 s (`02a3c5ff`) | Seconds | Misses | Median |
|---|---|---|---|
| `formula`, 0.5.0 | 47 53 59 67 91 110 143 168 | 0 | 79 |
| Now | 8 14 37 109 122 123 161 | 1 | **115** |
| Traps, 0.5.0 | 182 187 195 | 5 | Over 200 |
| Now | 27 28 29 29 32 | 3 | 30 |

`formula` takes 1.46 times as long, and misses its aim of 1.25, though eight seeds that differ so much say little. Traps meet theirs: a run ended in about 30 s, or not within the limit.

### A plateau

Three simulated peers of 4 cores searched `maxsat` with no target, under the usual crashes, on one seed. Repeats were counted in the fitness function, and include those that a crash causes.

| Ended at | Evaluations; the last gain came at | Busy | Repeats since that gain | Pushes; other traffic, KB/s a peer |
|---|---|---|---|---|
| 30 minutes | 25,529; 6,749 | 94.8% | 0.09% | 0.16; 17 |
| Two hours | 102,445; 58,474 | 94.9% | 0.08% | 0.06; 13 |

So the last 51 minutes had no gain, and the ring was as busy as one on `nk`, which gained until its last ten minutes: 94.9%, with 0.46 KB/s of pushes. A crashed peer is down for 60 s, and counts as idle. A plateau of several hours was still not reached.
