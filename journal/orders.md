# Children in batches, and orders of many

## The problem

Every child passed the peer's one event loop by itself, three times: to be bred, to be claimed and to be counted. That took about 220 µs of the loops' time, so a peer
with six evaluators was full at 10,000 evaluations a second, and one with 192 at 50 ms an evaluation. A throwaway prototype, in which workers select and insert against islands in
shared memory, took 4 µs. So the cost was our design's, and not Python's.

## How it was measured

The *ring* below is three real peers with 6, 1 and 1 evaluators, on 2, 1 and 1 cores. Evaluations cost nothing and have 100 bytes of weights. Fitness drifts upwards, so that a quarter of the results enter
the four islands of 200, and the leaderboard holds 100. The problem counts for itself, over 7 s after 4 s of warm-up. The machine was shared, with a load of 35 on 32 cores,
and single runs differ by a quarter. So variants ran in turns, and counts of calls are given too, since they do not depend on the load.

## Two designs

| | Workers select and insert, in a shared table | **The peer selects and inserts, in bulk** |
|---|---|---|
| Who writes the islands | Every worker, under a lock | The peer alone |
| A worker is killed or stopped | It may hold the lock, so the table must be rebuilt from rows | Its order goes back to the queue, as before |
| The exact budget | Needs a lease for each worker | An order is its own lease |
| Migrants, imports, changed settings, commits | Must all go through the table and its lock | Unchanged |
| Slow or uneven evaluations | A worker's batch waits behind its slowest | One shared queue; the rest of a slow order is taken back |
| The loops' CPU an evaluation | 4 µs, in a prototype without leaders' copies, history, membership or failures | 27 µs in a ring of one; 60 µs in the ring above |

We built the second, because every promise keeps its present proof, and because we guessed that it would cost 8 µs. **That guess was wrong by a factor of three to seven**; see the last section.

- A `Breed` or `Evaluate` order is columns for consecutive jobs. It is sized to last 20 ms, or a third of the work that is queued for each evaluator, or of what is left of the budget, whichever is least.
- All children that one wake-up finds share one [claim](packed-claims.md). Parents are drawn for a whole island at once, with the same two tournaments.
- A loser comes back as numbers, and is counted in bulk. It still counts for its island's age and for the share of successes.
- Job numbers of two sessions were 16 bits apart, which a quick peer passes within one commit. Results beyond that would have stayed in the spool, unreported. They are now 28 bits apart, and each saved state says which it used.

Two parts of the plan were left out:

- **Parents as indexes into a table.** The queue has to name each distinct parent anyway, and a table must be compacted whenever repeats are dropped or a batch is cut.
- **Waiting children as columns.** They are structs, which `map` makes from the columns without running Python. Blame, retries and hand-overs so keep their code, and the saved state keeps its layout.
  It is written once a second whatever the rate, which took 0.2 of the 27 µs.

## What each change gained

Medians of three runs. Each row includes those above it. The first three counts are at the widest peer, for 1,000 of its evaluations.

| Change | Results sealed | Claims | Leaders' copies taken in | All loops, µs | Workers, µs | Evaluations a second |
|---|---|---|---|---|---|---|
| Before | 1,000 | over 1,000 | | 237 | 113 | 7,600 |
| Orders, with packed claims and the history in blocks | 640 | 15 | 152 | 128 | 64 | 12,200 |
| Own results raise the islands' bar | 250 | 15 | 146 | 127 | 57 | 14,200 |
| Own results raise the floor | 270 | 15 | 152 | 111 | 54 | 15,400 |
| Children ahead follow the turnover | 240 | 6 | 96 | 95 | 52 | 18,700 |
| Leaders go in rounds | 290 | 7 | 40 | 65 | 51 | 24,500 |
| The peer waits for the rest of a claim (two later runs, against 26,300) | | | | 60 | 51 | 28,700 |

Orders alone gave far less than we expected. The profile showed why: at such rates, whatever is a second old is out of date.

- **The islands' bar** was that of the last commit, [since a crash takes migrants away](bugs/result-dropped-for-unsaved-migrants.md). The islands turn over several times a second, so most results passed it.
  But the spool brings the peer's own results back, so a whole population of those may outdo a loser too.
- **The floor** is about 2 s old. A peer now also drops what two leaderboards of its own results outdo, and counts that as overdue, as it does after a partition. By itself this gained no more than the noise.
  It is what tells a peer that it outruns the floor.
- **Leaders** filled all three loops. Each costs a call to its owner and three writes, and most were outdone before they had arrived. A peer that outruns the floor now sends its best every 0.9 s,
  which is within the 1.5 s after which a result makes ranks inexact.
- **Children ahead** were held to a quarter of the population, as if every result entered. They may now be as many as would replace a quarter of the quickest island, by the recent rate of entries.
  Small sheltered islands turn over quickly, so with the default settings this seldom adds any.
- **A claim** has an answer from each owner, and each had woken the breeder. That fell from 10 to 15 times in 1,000 evaluations to 9 to 11.

We also tried four times as many children ahead (`STALE_SHARE = 1.0`, `MAX_AHEAD_JOBS = 1024`). That gave 29,700 and 37,700 a second against 28,700, with parents four times as stale,
and was dropped: the next section shows how dear staleness is.

**These rates do not last.** After 20 s, two runs gave 19,900 and 12,300 a second. Known ids have then moved to disk, and claims wait for reads.

With slept evaluations of 1 ms, the same ring went from 54% of its evaluators' time to 88%. With 48 evaluators of 5 ms on one peer, on four cores, it went from 24% (0.3.0) to 50%.
A `breed` that waits 2 s, with 64 evaluators and a duration of 20 s, ends after 24 s with 576 children evaluated.

## Search quality

`python -m studies.widths`, on the commit before and after: one simulated peer, with the mean loss of 10 seeds and its standard error. Lower is better.

| Problem; evaluations; cost | 1 evaluator, before | After | 8, before | After | 64, before | After |
|---|---|---|---|---|---|---|
| Hills; 5,000; 1 ms | 0.394 ± 0.011 | 0.375 ± 0.011 | 0.453 ± 0.012 | 0.431 ± 0.011 | 0.560 ± 0.010 | 0.562 ± 0.007 |
| Ellipsoid; 5,000; 1 ms | 1,700 ± 180 | 1,520 ± 110 | 2,050 ± 240 | 1,650 ± 180 | 2,360 ± 200 | 2,730 ± 180 |
| Rastrigin; 5,000; 1 ms | 115 ± 7 | 123 ± 5 | 136 ± 7 | 130 ± 5 | 180 ± 5 | 181 ± 7 |
| Traps; 5,000; 1 ms | 41.9 ± 0.6 | 42.0 ± 1.0 | 46.3 ± 0.6 | 48.4 ± 0.8 | 66.7 ± 0.7 | 66.2 ± 1.6 |
| Ellipsoid, one island; 15,000; 1 ms | 218 ± 26 | 190 ± 19 | 309 ± 27 | 331 ± 50 | | |
| Ellipsoid, islands that start full; 15,000; 1 ms | 904 ± 77 | 834 ± 35 | 870 ± 53 | 896 ± 88 | | |
| Hills; 2,500; 0.8 s | 0.254 ± 0.019 | 0.253 ± 0.029 | 0.333 ± 0.016 | 0.329 ± 0.011 | 0.599 ± 0.009 | 0.601 ± 0.005 |
| Ellipsoid; 2,500; 0.8 s | 940 ± 91 | 881 ± 71 | 1,560 ± 150 | 1,540 ± 200 | 3,530 ± 210 | 3,580 ± 210 |

One of the 22 differences is over two standard errors: the traps with 8 evaluators. With 40 seeds those gave 46.9 ± 0.4 before and 47.8 ± 0.4 after, so a loss of 2% there is neither shown nor ruled out.

These searches improve throughout, so they say little about a long stall, in which the turnover lets more children ahead.

Staleness itself is dear, before as after. One evaluator of 1 ms has about 200 children under way, and finds less in 5,000 evaluations than one of 0.8 s, with 8, finds in 2,500. `islands.lookahead` buys that back with speed.

## What is left

**The target of 120,000 a second on eight cores is missed.** On eight quiet cores, before the last change above, the ring made 19,000 a second after 15 s of warm-up, and 0.3.0 made 6,800.
The target leaves the widest peer's loop 11 µs an evaluation. In a ring of one, with a core to itself and 190 children to a batch, the loop takes 27 to 31:

| Step | µs |
|---|---|
| Naming the parents and posting the orders, twice for each child | 4.1 |
| The history | 2.9 |
| Drawing parents | 2.4 |
| Reading the workers' rows | 2.3 |
| The claim | 2.3 |
| The islands, for the eighth that were kept, and counting the rest | 2.0 |
| The rest of taking results in: the outbox, the ids that were tried | 2.6 |
| Dropping repeats | 1.5 |
| Bars and columns | 1.4 |
| Settling claims, leaders, commits, the event loop | about 9 |

No step stands out, and each is a few passes over objects that the cache has lost since the last. So a loop that touches every child ends near 37,000 a second, and only selection in the workers
or native columns could pass that. In a small ring the leaders come next: each is still written by itself, and a batch of them could share its calls.

At 50 ms nothing was gained. All of the above is 75 of the widest peer's 250 µs an evaluation, and 165 of a narrow one's 1,090. The rest is its messages, commits and wake-ups.
`minimize` sets `islands.lookahead` to 1 for its [models](operators.md), so its orders hold one child.

## Testing

300 new random scenarios of up to 16 peers passed (seeds from 77410000). Their evaluations take 0.1 s or more, so only their first, random structures share orders. The scenario `quick-evaluations` and
`tests/peer/test_orders.py` therefore kill peers and workers within orders, under an exact budget.

We also ran 56 random scenarios of up to four peers with one evaluator each, at 8 ms an evaluation and with 100 bytes of weights. One failed, by [a fault of the simulator](bugs/simulated-loss-outlasts-its-fault.md) (seed 77420032, which passes as generated):
30 s after a bad network, `top` counted one peer as unreachable, though all were up. No other check was reported as broken.

The new stream of random numbers shifted every simulated test, and four that had passed by luck showed faults elsewhere. Two were fixed with this work:
[a fork's ranks](bugs/fork-is-exact-below-an-unindexed-entry.md), and a [count of lineages](bugs/lineage-counted-twice.md).
