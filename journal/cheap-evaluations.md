# Towards ten times the rate of 0.3.0

**The goal is missed.** A ring of three on eight cores makes 4.5 times as many free evaluations as 0.3.0. The largest gain is that the rate now lasts: after 20 s it is twice what [orders](orders.md) left.
Selection in the workers, from which we expected most, gained 11% and was removed.

## How it was measured

```sh
python -m studies.speed.cheap free 1ms 192 --rounds 3 --warm-up 4 --seconds 4 --python OLD/bin/python NEW/bin/python
```

Three real peers have 6, 1 and 1 evaluators and cores. About a quarter of the results enter an island. The eight cores ran nothing else, but the rest of the virtual machine had a load of 8 to 160.
**Runs of one commit differ by 30%, and once by a factor of two.** So short runs cannot show a gain of a few percent, and shares of a profile are given too. That profile samples the widest peer's loop every 1.3 ms, weighted by its CPU time.

| Case | 0.3.0 | Before | `8860b841` | Target |
|---|---|---|---|---|
| `free`: thousands a second | 11.5, 9.9, 9.8 | 39.7, 30.6, 40.0 | 35.9, 44.2, 45.2 | 120 |
| The same from 20 to 60 s, one run | | 19.9 | 42.1 | |
| `large`, with 200 floats | 5.5, 5.9, 7.2 | 11.1, 12.2, 11.0 | 14.1, 16.4, 12.2 | |
| `metrics`, with eight | 9.0, 10.4, 10.1 | 26.7, 24.7, 24.2 | 38.7, 35.2, 33.5 | |
| `1ms`, burnt: goodput, % | 55.2, 58.0, 60.8 | 82.5, 83.1, 86.7 | 83.0, 85.4, 85.4 | 93 |
| `uneven`: 2 ms, log-normal, burnt | 72.9, 77.2, 73.0 | 88.5, 87.8, 87.7 | 87.8, 89.4, 88.7 | |
| `192` evaluators of 5 ms, slept, on six cores | 7.6, 7.2, 7.8 | 26.4, 26.6, 23.8 | 34.3, 35.7, 35.3 | 90 |

With 192 such evaluators, 1,000 leaders and clients, on eight cores, one run each kept 16% and 23% busy. `best` at the wide peer took up to 2.7 s before and **1.2 s** after, against a target of 50 ms.
All ranks were exact in 48 of 97 reads before, and in 118 of 122 after.

The last commit also has the hooks for objectives and large weights, and packs small messages together.

## Each change

The rates are of a like problem that meters itself, in thousands a second, from 3 to 6 s. Each row includes those above it.

| Change | Commit | Rates | What shows its own gain |
|---|---|---|---|
| Before | | 25.7, 31.4, 41.3 | |
| Workers share one ring of the doorbell, and a pass collects only whole orders | `7b02b617` | 28.2, 37.0, 35.8 | Collecting fell from 11.6% of the loop to 9.7% |
| What a copy lacks is summed once for each version | `b1d02a8d` | 40.2, 37.3, 42.0 | It had taken 3.6% of the wide loop, and 5.9% of a narrow one |
| The results of all orders are taken in together | `c08808af` | 38.5, 33.0, 40.2 | Nothing here. It is for orders of three, as in `192`, where it was not timed alone |
| A parent's name and lineage are found without decoding | `d5c83dbb` | 36.3, 35.1, 32.7 | Under 1% of the loop |
| A flood of ids is sampled | `9635f188` | 33.2, 44.8, 34.6 | After 20 s, in pairs: 16.2 to 34.5, 22.3 to 38.0, 19.8 to 25.2, and once **23.1 to 23.4**, for no reason that we found |
| Repeats are counted in bulk, and breeding orders last 3 ms or more | `5d117330` | 40.5, 40.2, 42.0 | Within the noise |
| A parent's structure is copied, and not decoded again | `0bbcd0b5` | 46.0, 40.4, 33.8 | With 200 floats, 15.1 against 17.5 in one pair. Small structures lost up to 10 µs, so those under 300 bytes are decoded as before |
| The small leaders of a round share their writes | `f0fda65d` | 64.5, 33.1, 38.8 | Leaders' tasks fell from 10% of each loop's core to under 3% |

**The flood.** The table of known ids prevented no repeat in these runs: the grants catch them all, since a structure comes again within milliseconds or never. Yet the table grew, moved to disk, and made claims wait for reads.
Now, once claims outrun [their ration](packed-claims.md) and under 0.05% are for a known id, one bucket in 16 takes ids. A find there counts 16 times and ends the sampling, so a finite space still runs out.
The price is that the other ids of that time may be evaluated once more. `status` shows `forgetting`. This replaces "the owner alone remembers".

**The leaders.** A write carries up to 16 KB of lower leaders of the same segment, through the same coordinator, hedges and rules for zones. Only a peer that outruns the floor does so.

## Designs that lost

**Selection in the workers** is `f5ce90af`. Each round the peer publishes a view of its islands, with only the changed members. An order is a seed and a count. The worker draws the parents and returns their slots.
The peer makes no `Child`, filters whole columns by the verdicts, and writes the history from the view. It saves no waiting child and retries none, so a whole version would be slower. It takes orders in one by one, which a whole version need not.

| | The peer selects | Workers select |
|---|---|---|
| `free`, thousands a second | 41.5, 40.0, 42.0, 38.8, 40.3 | 48.3, 44.1, 45.3, 40.4, 44.8 |
| `stalled`, where few results enter | 54.5, 46.4, 59.6, 49.8, 54.0 | 57.3, 56.9, 62.0, 52.8, 59.8 |
| `1ms`, % | 84.0, 84.6 | 81.9, 85.1 |
| `192`, % | 29.9, 32.2 | 20.9, 23.9 |

We had guessed a factor of two. But drawing and naming parents, and the objects, were only a fifth of the loop. With a quarter of the results entering, keeping the view up to date takes a third of that back.
Eleven percent does not pay for a second form of every waiting child. Structures and rows still passed through the peer as lists; packing those too was not built.

| Also tried | Thousands a second | Why not |
|---|---|---|
| 17 modules of the peer's path compiled with mypyc | 39.4, 40.5, 57.3, 54.6 against 45.4, 43.4, 40.2, 48.1 | About 8%, for a wheel for each Python |
| Four times as many children ahead | 47.0 against 35.8; later 51.3, and 47.7 with selection in the workers | [Stale parents are dear](orders.md#search-quality) |
| Larger orders: 1.5 or 2 ahead for each evaluator | 40.8 against 35.8; 28.8 against 33.2 | No gain shown |
| A core for the loop alone | No gain seen | The kernel had moved it only 99 times in 10 s |

## The roofline, and what is left

With the guards on user code, a bare prototype's worker takes 31 µs and its loops 5, which allows about 190,000 a second on eight cores. We take 57 µs in workers and threads, and 42 in the three loops.
That would allow 80,000. We reach 44,000, since the widest loop is 83% busy and waits for claims during the rest.

| That loop, after 24 s | % |
|---|---|
| Taking results in: islands, history, outbox | 21 |
| Posting orders, of which waking the workers is 6 | 17 |
| Collecting from workers | 12 |
| Dropping repeats, and claiming | 11 |
| Drawing parents, and making orders | 11 |
| Verdicts, settling, and answering claims | 7 |
| Other messages, commits, copies, leaders | 21 |

No part is large, so no one change doubles it. Ten times probably needs the claims, the islands and the queue in native code, or several peers on one machine. Neither was timed.

## Quality and faults

`python -m studies.widths --cost-s 0.001 --evaluations 5000` printed the same twelve figures before and after, for 10 seeds at 1, 8 and 64 evaluators. It runs one peer, so it does not cover shared writes or a sampled flood.

One real ring of three ran 700,000 free evaluations while five workers were killed, seven were stopped for 0.4 s, and two peers were killed. It ended at exactly 700,000.
The problem's own log had 700,053, of which 86 were repeats.
