# One fitness for the whole run

## The problem

0.2.0 compared peers only by a declared `identity`, which few problems have. An `evaluate` that was edited between two starts, or one
machine that computed differently, mixed its scores with the rest. P4 then keeps a false best for ever.

## What was weighed

| Option | Why not, or why |
|---|---|
| Refuse another hash of the code | A comment or a fix to `breed` takes peers down, and the same code on a broken machine passes. |
| `init` evaluates a few structures and puts them in the run file | It needs no protocol. But `init` would take as long as those evaluations, on a login node; random structures say little about the region of the best; and old run files have none. |
| Score known results before each start | A slow evaluation misses the 2 s to the first evaluation at every restart. |
| Another machine confirms every record | The only option that lets no false best through. But a search that improves steadily sets records with a large share of its results, and repeats may be 0.1%. |
| **Doubt, hold, and check** | Chosen. Only this one was built. |

## The design

The evaluator fingerprints its *inputs*: the machine, the environment, and the size and time of each file that the problem opens
(an audit hook sees those) or names. A fingerprint decides only *when* to check. What decides is always a second evaluation.

The gate is on results, not on starting. So one rule covers a restart, a recycled evaluator and a data file that changes between
two evaluations, and no evaluator idles during a slow check.

- A peer with results of its own must reproduce its first and its best. They are saved with their parents, as part of the island state. That
  needs nobody else, so it holds when the whole ring restarts on edited code. The accepted fingerprints are copied with them, so an
  unchanged peer with an empty disk pays nothing.
- A peer with none sends its first result to its successors, other machines first. Being a voter counts as a vote for the voter too,
  and one verified voter is enough. On real processes that cost 3 evaluations with 3 peers, and 8 with 6.
- A record by a wide margin goes to the same vote. So does any record after the ring has made 1,000 evaluations without one.
  At 600 peers that is nearly every record, and it cannot cost more than 0.1% of repeats.

The tolerance is 1e-4. The pitch problem, with OpenBLAS held to its Nehalem and Sandy Bridge kernels and numpy's AVX2 off, moved 24 results by
at most 5e-8 of their fitness (`python -m studies.rounding`). Longer training may amplify that, so two results also agree if `rescore` confirms each.

## What failed

- A check's result was first counted but thrown away. The checker saw at once that a restart report then counts a result which the
  islands lack. A check is now an ordinary result.
- A voter that disagreed doubted itself by dropping its fingerprints, and so abstained for the next asker. Two wrong peers of five then
  won a vote. Doubt is now a flag of its own.
- With slow evaluations the first results were held for three of them, as each check queued behind a second child. Until a peer is
  verified it now leaves one evaluator without a queue, which makes it two.
- A file that is newer than the evaluation that read it was taken for that evaluation's output. An edit within 10 ms of the start got one wrong
  result through, seen on a busy machine. A file that is known as an input now always counts.

## What is left

A machine that goes wrong while it runs, with no file changed, is found by its first rare or wide record or within 5,000 evaluations. Its scores count
until then. Of two peers that differ from the start, neither can be believed, and both stop. The majority at the start defines the
run's fitness, not the code that `init` saw.
