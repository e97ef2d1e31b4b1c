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
