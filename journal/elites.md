# Which results a front and a map of niches keep

**Problem.** The archive kept the best of one number, so a small network that was less accurate was evicted. Everything that decides what stays (outboxes, the index, stores, seals) sees results in its own order, and more than once. So the rule must obey `keep(keep(A) ∪ B) = keep(A ∪ B)`. The best of each niche does. A front must also be bounded, and nobody knows the objectives' scales beforehand.

## Options for the front

| Rule | Merges in any order | Why not |
|---|---|---|
| Cut to N by crowding distance | No | A later result can dominate those that were kept, and the dropped ones are then missed |
| The finest grid that leaves N | No | The same: the grid would have to become finer again |
| A grid that only ever gets coarser | Only at its final step | Which step that is depends on the order |
| The best under N fixed weightings | Yes | Weights need the scales |
| The whole front | Yes | It grows with the run |
| **A fixed grid of relative steps** | Yes | Chosen. Its size follows the objectives' range, and is no fixed number |

Only the last was built. The rest were ruled out by these arguments.

A step is the top bits of a float, so it costs a shift. The first objective is not rounded at all. The front is then a map of niches over the other objectives, less the cells that another covers. So its head is the best of P4, and with ties broken by the exact objectives, no result dominates a member.

## How fine

`python -m studies.front_grid SEED` offers all 25,000 evaluations of a pymoo run to the front: NSGA-II with two objectives and NSGA-III with more, each with a population of 100. The problems are ZDT 1 to 4 and 6, DTLZ 1, 2, 5 and 7, and WFG 1, 2, 4 and 9, with seeds 1 to 3. The grids were chosen on seed 1. Hypervolume is a share of that of all evaluations.

| Objectives | Bits | Beats the population | Median, least hypervolume | The population's median | Members | µs to add one, in the worst run |
|---|---|---|---|---|---|---|
| 2 | 6 | 30 of 39 | 0.9956, 0.9464 | 0.9940 | 15 to 458 | 19 |
| 2 | 8 | 36 of 39 | 0.9993, 0.9867 | | 56 to 848 | 22 |
| 2 | **10** | 38 of 39, and one tie at 1.0000 | 0.9999, 0.9969 | | 68 to 1,876 | 23 |
| 3 | 4 | 21 of 24 | 0.9853, 0.9390 | 0.9546 | 119 to 1,681 | 47 |
| 3 | **5** | 24 of 24 | 0.9947, 0.9686 | | 204 to 3,004 | 64 |
| 3 | 6 | 24 of 24 | 0.9984, 0.9852 | | 339 to 4,719 | 90 |
| 4 | **3** | 24 of 24 | 0.9863, 0.9339 | 0.9112 | 261 to 3,973 | 90 |
| 4 | 4 | 24 of 24 | 0.9961, 0.9676 | | 644 to 5,432 | 146 |

The first guess for two objectives was 8 bits. It lost on DTLZ7, whose last objective lies far from zero. Every member has three copies of its weights, so the coarsest grid that never lost was taken.

Relative steps have two weak cases. A cost from 1000.0 to 1000.5 has two steps, and no grid of affordable size mends that. The answer names such an objective in `coarse`, and `problem.steps` gives it steps of one size, which also merge in any order. Near zero the steps have no end. DTLZ4 crowds its results there, yet kept 1,759, 2,859 and 3,402 members with seed 1, against DTLZ2's 1,762, 2,971 and 2,801. Longer runs were not measured.

## Two results of one structure

A noisy function, or inherited weights, can put two results of one id into different niches. P3 lets the id name only one, and replacing the other makes its niche worse. Keying the store by evaluation would have changed every lookup and repair. Instead, whoever meets both keeps the worse as a *repeat*, under an id that follows from its content and has the same holders. A repeat can be an elite and nothing else. With repeats switched off, the checker finds complete lists that lack a niche.

## Wrong guesses

- **A result that beats a waiting one can take over its waiting time.** In a search that improves quickly that chain never ends, and 7 of the first 60 random scenarios called lists incomplete in a calm ring. A beaten result is now still sent, unless it is overdue.
- **A label can be made from a score and an id.** The copying of large weights did that in three places. Such a label has no traits, so an elite below the floor passed for displaced, and the run never finished. Random scenarios with both found it. `label_of` makes them all.

## What it costs

With objectives or niches a worker drops no weights, since only the peer has the index. A copy of the elites in each worker would save those writes, and was not built.

Three real peers, each of which holds everything, filled 92,291 of 100,000 niches with a function that costs nothing, on eight cores that other jobs overloaded. This is one run.

| Measure | Result |
|---|---|
| Evaluations a second | About 1,000, of which two thirds were new elites. The limit is the write of each to its holders |
| The longest that one piece of work held a loop, sampled, up to 78,000 niches | 0.2 s of CPU |
| Loading 78,000 at a restart | 2.1 s in one piece at first. It now goes in slices |
| A read of all niches over HTTP | 1.3 to 9.1 s. None was worse than the one before, while a wiped peer was being filled again |
| Lists called complete | None while the search ran, since elites waited over 1.5 s for their copies. The last one was |
| From the stop until all were archived | Under 60 s |
| A peer's memory, at most | 372 MB |

A search with one objective made 100,000 free evaluations on three real peers, before and after `ab2fc8c8`, in turn. It took 21.9, 29.0 and 28.0 s of CPU before, and 26.3, 29.9 and 25.3 s after. The cores were shared, so a difference under a tenth would not show.

With objectives, niches or violations in every one, 240 random scenarios of up to 12 peers passed at `23868586` or just after it. A third had changes of members, and some had large weights.
