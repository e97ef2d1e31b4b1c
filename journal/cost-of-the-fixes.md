# What the fixes of 0.3.0 cost

Many [fixes](bugs/README.md) add a write, a wait or a field to the peer's ordinary work. The rule was to measure the cost and keep the fix.

The two commits ran in turn, three times each, on an idle machine with 32 EPYC cores. Evaluations were burnt:

```sh
evoring drill kestrel-fast --peers 16 --cost burnt --pin --warm-up-s 15 --duration-s 30 --requests-per-second 20
```

| | Before, `3d17761` | After, `cb95074` |
|---|---|---|
| Goodput, % | 94.99, 94.57, 95.96 | 94.23, 94.53, 94.38 |
| Sent, KB/s | 790, 802, 781 | 780, 799, 804 |
| Messages a second | 68.4, 66.7, 65.0 | 69.4, 71.0, 70.1 |
| `best`, 99th percentile, ms | 11.9, 13.9, 13.6 | 28.5, 16.5, 17.5 |
| `get`, 99th percentile, ms | 8, 253, 5 | 83, 19, 83 |
| From launch to evaluating, 95th percentile, s | 1.23, 1.08, 0.83 | 1.26, 1.11, 1.22 |

The median goodput fell by 0.6 points, and every later run is below every earlier one. Peers send about 5% more messages, and the slowest reads of the best take about 4 ms longer. The
other rows differ by less than their runs do.

Only all the fixes together were timed, so no cost is known for any one of them. The earlier commit already has the fixes of the first 30 [bugs](bugs/README.md).

## The later fixes

The same command, in the same way. These fixes add a field to every message, a look at the socket for each large payload, and more looks at files for each evaluation.

| | Before, `5e82435` | After, `daa0d7a` |
|---|---|---|
| Goodput, % | 94.15, 94.61, 94.28 | 94.51, 95.02, 95.70 |
| Sent, KB/s | 807, 795, 811 | 824, 796, 818 |
| Messages a second | 70.7, 68.3, 70.7 | 67.8, 72.8, 71.6 |
| `best`, 99th percentile, ms | 12.5, 17.7, 20.4 | 29.6, 13.2, 21.2 |
| `get`, 99th percentile, ms | 254, 84, 9 | 82, 258, 82 |
| From launch to evaluating, 95th percentile, s | 1.25, 1.38, 1.23 | 1.32, 1.20, 1.08 |

No cost shows: the ranges overlap in every row. This problem reads no files, so the cost of watching them is not measured.

## The fixes after those

The same again, twice, since the first round showed a breach that the second was to name. These fixes add stand-ins for failing disks, a collection of garbage each minute, a longer switch interval for threads, and a look at each file that an evaluation writes.

| | `4d32dd1` | `c32c1ed` | `4d32dd1` again | `c7c440a` |
|---|---|---|---|---|
| Goodput, % | 92.54, 92.44, 93.40 | 93.13, 93.02, 92.90 | 94.57, 94.94, 95.27 | 95.20, 94.80, 95.14 |
| The ring's CPU for each evaluation, ms | 3.91, 3.73, 3.50 | 3.58, 3.47, 3.77 | 2.86, 2.64, 2.47 | 2.47, 2.73, 2.50 |
| Sent, KB/s | 791, 792, 785 | 797, 796, 796 | 849, 797, 827 | 795, 817, 801 |
| `best`, 99th percentile, ms | 38, 23, 31 | 26, 39, 19 | 20, 39, 27 | 13, 12, 12 |
| `get`, 99th percentile, ms | 83, 30, 83 | 257, 15, 279 | 81, 42, 256 | 82, 83, 15 |

No cost shows within either pair. The host was busier during the first. Three of the 12 runs [breached P2's check](bugs/kill-finds-a-result-between-its-log-line-and-the-spool.md), which was too strict.

## The last fixes

The same again. These fixes read ahead in repair, widen the window on slow disks, merge old versions, and note shared files.

| | `c7c440a` | `3dac19c` |
|---|---|---|
| Goodput, % | 93.71, 94.77, 94.40 | 94.04, 94.74, 94.87 |
| The ring's CPU for each evaluation, ms | 3.29, 2.73, 2.94 | 3.15, 2.75, 2.72 |
| Sent, KB/s | 790, 873, 838 | 808, 859, 813 |
| `best`, 99th percentile, ms | 21, 35, 44 | 22, 18, 35 |
| `get`, 99th percentile, ms | 83, 24, 10 | 83, 82, 368 |
| `top` called exact under churn, % of about 45 reads | 89, 100, 100 | 96, 100, 70 |

No cost shows in the first four rows. The last two vary too much to tell. A round before this one gave 68, 74 and 79% exact on `7334a86`, and 76, 70 and 100% on `3dac19c`, so this short drill often misses the target of 95%.
All 12 runs kept every promise.
