# A fork emptied the weights of every result if `rescore` gave only a score

**Found by** a model that tested the operator's tools.

**How it showed.** `rescore` returned `Result(fitness)`, as its documentation allowed. A fork that scored again imported every entry with empty weights, and said that the old folders could go. Seeds lost theirs likewise.

**Cause.** Its result was taken for the whole record.

**Fix.** Forks and seeds call it through one function, which keeps the weights, files and metrics that it leaves out. Missing objectives or a missing niche still fail the evaluation, since those of the new run may be others.

**Test.** `tests/ring/test_rescoring_keeps_the_rest.py`.

**Cost.** Kept metrics are those of the old evaluation. A result that broke a constraint is evaluated afresh if `rescore` gives neither weights nor a violation, since it may have left the violation out or found none. At first the old violation was kept, and a model that tested the fix showed that a fork with a looser limit then never listed its true best. Next the fresh evaluation got the structure that `rescore` had changed in place, and scored 156 instead of 78. It now gets a copy.
