# Batches

## The problem

A vectorised function of 100 floats made 102,400 evaluations a second in a plain numpy loop on one core, and 170 to 420 under `minimize` on four. On a GPU the gap is the whole point of the device.

## What a batch is to the ring

| Option | Result |
|---|---|
| A batch is one child, whose structure is a seed and whose result is its best point | Not built. The peer would do a thousandth of the work. But budgets, the history, `top` and claims would count batches, and a problem's own `breed` could not feed it |
| Each point is a child, and an order is one call | Chosen. The peer only sizes its orders differently, and every promise holds for each point. The peer's cost for each result is then the limit |

The peer keeps a batch under way for each evaluator and one more, and holds a part of a batch back while more children are coming or no evaluator is idle.
The first version sent that part in orders of one, through the path for retries, so a third of the points came in batches.

## Doubts and failures

A call is guarded once, like one evaluation. All that can follow an evaluation, such as new inputs, a shared scratch file or a baseline that must come first, already has its logic for one result.
So a batch in any doubt is thrown away, its first job is done alone, and the rest are tried again. That costs a call when a worker first reads a file.

A call that raises, crashes or times out goes back into the queue in eight parts, and a part of one is an ordinary evaluation. Bisecting inside the worker would save its replacements, but would keep scores from a process in which user code has failed, and would not serve for crashes.
One bad point in 1,000 costs about 30 calls and five workers. A function with many bad points should return NaN or an exception in their places, which costs nothing.

## Repeats

A repeat or a draw has a call to itself, and may take as long as a whole batch. So a noisy search earns them by its calls, but gets no fewer than a short search does. Putting repeats into batches was not built: a function that gives one seed to a whole call would make copies of one draw.
Records are still repeated singly. With calls of 1 s and a record in every batch, those took about half of all calls.

## What it gains

`python -m studies.speed.functions batch`: a sphere of 100 floats for 10 s, on 4 idle cores, three runs in turn.

| | Points a second | The best |
|---|---|---|
| One at a time, at `6fd57fa5` | 298 to 338 | 3e-11 to 6e-9 |
| `batch=1000`, at `f2b04cbf` | 9,311 to 11,375 | 18 to 32 |

Three earlier runs gave 11,430 to 15,000. **The aim of 50,000 is missed,** and this design cannot reach it on four cores, which allow 80 µs for a point. A profile on busy cores gave about 90 µs in the peer and 55 in the workers.
Of the peer's, a fifth compressed the history's rows of 1 KB, a fifth saved the waiting children and leaders, and a tenth named 98 parents for each child. The last is now done once for each order, and was not timed by itself.

A later profile agreed. The peer's main thread was busy all the time, with 46 µs for each point, and the workers were idle for four fifths. About a fifth of that thread each went to reading results and to counting them, and a tenth each to saving the waiting children,
to records and to posting orders. No part is large enough to give five times. On four busy cores, a function that never improves made 13,300 a second against 7,900, so leaders are not the main cost either, and a second peer gained nothing (7,000).
Only a batch that is one child to the peer could reach the aim.

We also tried CMA-ES with a whole batch as its generation. It made 16 to 32 generations in 10 s, and never caught up with the islands. With 5, 2 and 1 batches under way, those ended at 25, 14 and 8, and made 12,100, 9,400 and 9,600 points a second.

**More points are not a sooner answer.** The model fits a sphere exactly, and 5,000 children of one population of 96 are a poor use of 5,000 evaluations. Batches pay where a call is dear, and a method that suits large generations is the next step.
