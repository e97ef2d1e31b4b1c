# What batches gained over 0.3.0, on a machine that ran nothing else

The figures of [orders](orders.md) come from a shared machine. These check them. The machine had 32 virtual AMD EPYC cores. Two commits ran in turns, three times each, with the cases side by side on cores of their own.
Each case is a ring of three pinned peers without faults, measured for 10 s after a warm-up, with a problem that meters itself. *Wide* has 6, 1 and 1 evaluators, and *narrow* 1, 1 and 1. Costs are burnt.
Weights are 25 KB at 50 ms and more, and otherwise 100 bytes. The harness is not part of this repository yet.

## The last series

The host took 3 to 7% of the cores' time in these runs, from both commits alike. So their goodput at 50 ms and 0.8 s says nothing, and the table gives the ring's CPU there.

| Case | 0.3.0 | `70a6c388` | Target |
|---|---|---|---|
| Wide, no cost: evaluations a second | 5,620, 5,838, 5,279 | 18,326, 17,958, 18,638 | 120,000 |
| Wide, 1 ms: goodput, % | 38.9, 40.6, 38.7 | 78.4, 79.4, 78.5 | 93 |
| Wide, 50 ms: the ring's CPU an evaluation, µs | 902, 895, 837 | 866, 933, 878 | a third of 0.3.0's |
| Narrow, 50 ms: the same | 1,255, 1,109, 1,055 | 1,198, 1,206, 1,179 | half of 0.3.0's |
| Narrow, 0.8 s: the same | 6,399, 6,108, 6,314 | 7,260, 7,485, 6,712 | half of 0.3.0's |
| 192 evaluators of 5 ms, slept, on 28 cores: busy, % | 6, 6, 7 | 25, 23, 28 | 90 |

So cheap evaluations are 3.3 times as fast, 50 ms gained nothing, and **at 0.8 s the ring costs 15% more than 0.3.0**, probably for the census, the catalogue and admission.

## Each step

Two earlier series lost almost nothing to the host. The first compared the first two rows, and the second the last two.

| Commit | Wide, no cost, a second | Wide, 1 ms, % |
|---|---|---|
| 0.3.0 | 6,745, 6,662, 7,015 | 51.7, 51.8, 51.6 |
| `32ef2030`: orders, packed claims, the history in blocks | 9,007, 8,976, 12,599; and later 12,740, 6,116, 8,411 | 76.7, 77.8, 79.3 |
| `62818f86`: own results raise the bars, leaders go in rounds, more children ahead | 18,449, 19,185, 19,983 | 79.6, 78.2, 78.6 |

## After sampled ids, shared writes and the beat

A later series on the same kind of machine lost almost nothing to the host.

| Case | 0.3.0 | `eebe99da` |
|---|---|---|
| Wide, no cost: evaluations a second | 6,144, 6,947, 7,785 | 34,745, 36,162, 39,985 |
| Wide, 1 ms: goodput, % | 50.7, 51.0, 52.1 | 82.2, 82.5, 84.8 |
| Wide, 50 ms: waste, points | 2.00, 1.70, 1.71 | 1.76, 1.61, 1.41 |
| Narrow, 50 ms: the same | 2.40, 2.16, 1.97 | 2.14, 1.98, 1.61 |
| Narrow, 0.8 s: the same | 0.84, 0.69, 0.73 | 0.74, 0.73, 0.72 |

Cheap evaluations are 5.2 times as fast. The waste at 50 ms fell by about a tenth, and at 0.8 s it is back to that of 0.3.0.

A series on `c8032ed2` did not confirm the gain at 50 ms. The host took 18% of the cores' time from that commit's first run, and 6% from the first two of 0.3.0.

| Case | 0.3.0 | `c8032ed2` |
|---|---|---|
| Wide, no cost: evaluations a second | 5,861, 5,766, 7,237 | 9,923, 32,151, 29,257 |
| Wide, 1 ms: goodput, % | 45.9, 42.9, 49.3 | 43.0, 81.5, 81.3 |
| Wide, 50 ms: the ring's CPU an evaluation, µs | 892, 922, 839 | 1,040, 861, 926 |
| Narrow, 50 ms: the same | 1,236, 1,236, 1,093 | 1,608, 1,116, 1,223 |
| Narrow, 0.8 s: the same | 7,013, 6,944, 5,822 | 7,413, 5,443, 6,025 |
| 192 evaluators of 50 ms, slept: busy, % | 35, 62, 77 | 69, 98, 98 |
| The same at 5 ms | 5, 7, 6 | 17, 46, 40 |

## What we got wrong

We kept selection in the peer because we reckoned that bulk operations would cost it 8 µs a child. We had added up the costs of warm loops, and left out all that a real peer does beside: leaders, commits and reads of known ids.
We also tuned on a machine whose load was twice its cores, where a profile shows who waits for a core more than who uses one.

At 50 ms the cost was never for each child. It is the messages, commits and wake-ups of each second, which batches do not touch. The next designs to try are therefore selection in the workers, for cheap evaluations, and one
message and one commit a tick for everything, for dear ones.
