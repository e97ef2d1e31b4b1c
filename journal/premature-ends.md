# Conclusions that cannot be taken back

## The problem

Facts only grow, so one peer's wrong conclusion becomes the ring's. A review that read the code for what random scenarios cannot reach
found two such conclusions, and proved both in the simulator. Its workload never changes the rules, and its `random` never repeats.

1. A run was extended while one peer of eight was cut off. That peer met the old `duration_s`, and its stop spread at the heal: the run
   ended for good in 5 of 5 seeds, and in 2 of 5 when the peer had only been restarted.
2. With a `random` that gives one minimal structure, as in NEAT, one peer got the claim. The other seven bred 2,000 repeats in two
   seconds, and reported done because "the search space has run out". The ring made 39 evaluations where it now makes 298.

## Outdated rules

| Option | Verdict |
|---|---|
| Let a rule fire only after a ballot has carried | Not built. A smaller side could never report done, and would evolve past any limit |
| A met rule and done reports count only beside the rules that they came from | Chosen. The merge is a lexicographic product, so the facts still merge in any order |

Our first version voided every done report at each change, and an existing test failed: peers that were done woke up. The change now
carries over the reports that it read, so only a peer that missed it starts again. Such a peer still idles from the old limit until it hears.

## Running out

We first sketched a local rule: give up after several rounds in which no claim was in progress and the ring's count did not move. One
evaluation of ten minutes elsewhere defeats it. Only the whole ring knows, so each peer's row in the ledger says whether it is stuck,
and the run ends when all do. A peer that is down keeps its last row. A restarted one keeps its flag, or at 18 restarts a minute the 600
rows would never agree.

## The opposite: a child that is never given up

Waiting children are saved so that none is dropped. One whose evaluation kills the whole peer, as a memory limit on the job does, was
therefore evaluated first at every start: 9 crashes in 50 s on real processes, and on a replacement machine too.

Counting restarts on every waiting child would drop the innocent ones behind it. So only the first in line is counted, from its second
restart it runs alone, and at the sixth it is logged as failed. The count is committed before evaluating begins, which adds a sync to
each restart. At first the structure was merely dropped, so every peer that bred it again died six times too: 36 deaths in a ring of 6.
It is now claimed once more, and so becomes known.
