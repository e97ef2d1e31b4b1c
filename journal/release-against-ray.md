# 0.4.0 against 0.3.0 and Ray

The aims were ten times the rate of 0.3.0, and half of Ray's waste. **The rate is five times, and the waste has not fallen.**
All runs were on a machine of 32 virtual AMD EPYC cores that ran nothing else, with the two releases in turn. Every run is listed, in order. Costs are burnt unless marked.

## Waste

`python -m studies.speed.versus`, in points, net of what the host took. No ring breached a promise. The first two rows ran side by side on `96d9bc5c`, for 40 s. The others are of `3ede3d66`, for 24 s, and the host took 0.3 to 3.7%.

| Case | 0.4.0 | 0.3.0 | Ray | The ring's CPU an evaluation, ms: 0.4.0 | 0.3.0 |
|---|---|---|---|---|---|
| 50 ms, 3 peers of 5, no faults | 1.99, 1.79, 1.91 | 2.16, 2.02, 2.08 | 1.07, 1.04, 1.13 | 1.12, 0.99, 1.04 | 1.23, 1.10, 1.09 |
| 50 ms, 15 peers, 4 or 5 crashes | 4.42, 4.30, 4.36 | 4.98, 4.18, 3.86 | 1.59, 1.59, 1.88 | 2.30, 2.31, 2.21 | 2.55, 2.17, 2.00 |
| 50 ms, 24 peers, no faults | 3.48, 3.30, 3.62 | 3.06, 3.32, 3.06 | | 1.94, 1.81, 2.03 | 1.73, 1.84, 1.71 |
| 0.8 s, 24 peers, no faults | 1.08, 1.17, 1.03 | 0.96, 1.06, 1.08 | | 9.3, 9.6, 8.5 | 8.6, 8.6, 9.0 |

Wide peers gained 8%, and one-core peers lost up to 14%. Ray saved every 0.25 s under crashes, and every 2 s without.

The early commit `02d99af`, which has the version 0.1.0, ran in turn with `007469eb`, on 15 peers for 16 s without faults. It wastes no more than the release:

| Case | 0.4.0 | `02d99af` | CPU an evaluation, ms: 0.4.0 | `02d99af` |
|---|---|---|---|---|
| 50 ms | 2.78, 2.78, 2.54 | 2.96, 2.28, 2.35 | 1.53, 1.56, 1.43 | 1.63, 1.26, 1.27 |
| 0.8 s | 0.93, 0.91, 1.01 | 0.95, 0.90, 0.89 | 7.6, 7.5, 8.1 | 7.4, 7.2, 7.1 |

Our mistake was to tune on three peers with tiny weights, and to run this comparison only at the end. [Orders](orders.md) removed the peer's cost for each child, but this load pays for each second and each leader.
[The profile](standard-load-profile.md) has the roofline and the attempts that followed.

## Cheap evaluations

`python -m studies.speed.cheap` on `54b449c2`, with the four cases side by side on 8 cores each. The host took 7 to 31% in the first series, so it was repeated. In the second it took under 1%.

| Case | Second series: 0.4.0 | 0.3.0 | First series: 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| No cost, a second | 34,916, 34,833, 37,730 | 6,679, 6,525, 7,385 | 19,807, 10,662, 25,240 | 5,485, 1,895, 4,913 |
| 1 ms, goodput in % | 81.8, 81.5, 82.6 | 49.6, 50.6, 52.5 | 73.9, 56.3, 78.9 | 43.3, 24.7, 37.3 |
| Uneven, the same | 89.3, 89.0, 89.8 | 71.3, 70.6, 73.3 | 81.8, 65.3, 86.0 | 63.6, 35.6, 57.8 |
| 192 slept evaluators, the same | 30.2, 30.7, 32.4 | 6.7, 6.4, 6.6 | 14.1, 6.0, 21.4 | 5.6, 1.8, 4.1 |

With no cost, the peers' loops now take 47 µs an evaluation against 333, and the workers and other threads 99 against 252.

## Through the other interfaces

On `9b110506`, at sizes that nothing was tuned on. `studies/optimize/overhead.py` has 16 workers and a function that costs nothing:

| `minimize`, seconds | 0.4.0 | 0.3.0 |
|---|---|---|
| 150 evaluations, 2 dimensions | 2.3, 1.9, 1.8 | 1.8, 1.6, 1.5 |
| 5,000 in 6 | 6.8, 6.7, 5.5 | 5.6, 5.1, 5.4 |
| 4,000 in 120 | 7.1, 8.8, 7.8 | 7.7, 7.0, 6.9 |
| 120,000 in 8 | 53.6, 48.8, 48.1 | 55.7, 52.2, 51.4 |

**`minimize` is no faster, and a short call takes 0.3 s longer.** In one profile of 30,000 evaluations, its workers spent five times as long breeding as evaluating. Nearly half of that was with the files that hold [CMA-ES](cma-es.md#where-the-state-lives). Nothing was changed for it.

`studies/speed/commands.py` checks every answer. Its ring keeps evaluating during the submits, so that of 0.4.0 has five times the rows.

| | 3 KB weights, 150 leaders: 0.4.0 | 0.3.0 | 16 KB, 3,000 leaders: 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| Submits a second, from one client | 19, 17, 21 | 20, 22, 21 | **5, 6, 6** | 16, 17, 18 |
| From 16 | 76, 70, 82 | 69, 67, 70 | 49, 51, 61 | 61, 59, 70 |
| Rows, thousands | 433, 464, 438 | 81, 90, 86 | 1,177, 1,067, 1,085 | 222, 221, 222 |
| `history` of the serving ring, s | 3.3, 3.1, 2.9 | 1.5, 1.2, 1.2 | 6.4, 5.7, 6.5 | 2.6, 2.3, 2.1 |
| From its stopped disks | 4.3, 4.4, 3.9 | 1.5, 1.1, 1.0 | 8.3, 8.1, 8.7 | 2.3, 2.0, 2.1 |
| `export` of the serving ring, s | 1.0, 0.9, 0.8 | 0.8, 0.5, 0.6 | 2.2, 2.0, 1.9 | 2.4, 2.1, 1.9 |
| From its stopped disks | 1.8, 1.5, 1.5 | 0.7, 0.6, 0.6 | 3.0, 3.2, 3.5 | 1.7, 1.6, 1.6 |

Why one client's submits are slower on the larger ring was not traced.
