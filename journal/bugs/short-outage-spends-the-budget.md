# A short outage spent the budget, and a slow `breed` the duration

**Found by** a model that used the product as a newcomer would.

**How it showed.** A service was away for 2 s. The instant failures used up the rest of 40 evaluations, and `minimize` returned as if it had finished.

**Cause.** Every failure counted, and a peer backed off only after 50.

**Fix.** [A failure counts only if its slot can evaluate something else](../failing-fast.md). A search in which almost everything failed ends with an error.

## A slow `breed`

**How it showed.** With 2 s for each child and 64 evaluators, a run of 20 s took minutes, and often evaluated no child.

**Cause.** The peer sized its queue by the time of an evaluation alone, and breeding goes first. Children were also bred in batches sized by the time of `random`, and a batch cannot be withdrawn.

**Fix.** The two times are kept apart. At most one child, or half a second of breeding, is asked of each evaluator, and a worker gives back the rest of a batch after 0.1 s. That run now ends after 22 s, with 569 children evaluated.

## A check that fails by chance

A machine that failed half its evaluations waited 27 s after five failed checks, and so missed the start once in 32 runs. The pauses now begin at 6 ms and grow by 30%, so twenty tries take about 4 s.

**Test.** `tests/ring/test_failing_fast.py`, `tests/host/test_outages.py` and `tests/peer/test_vain_tries.py`.
