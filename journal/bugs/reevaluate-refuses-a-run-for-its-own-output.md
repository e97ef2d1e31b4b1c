# reevaluate refused a run over the run's own output

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** A noisy problem replaced `best.json` at each record. After the run, `reevaluate` said that the code or data was not the run's.

**Cause.** [An earlier fix](reevaluate-ranks-by-other-code.md) learnt the outputs from one evaluation, which set no record.

**Fix.** It also takes the outputs that peers have noted, from the folders under `--dir` or `--data`.

**Test.** `tests/ring/test_noisy_outputs.py`: `test_reevaluate_knows_the_outputs_that_peers_have_noted`.

**Cost.** With only `--at` it has no folder, and still refuses until the run file has the hash that it names.

That could be fixed by having the peers tell a client their outputs. It was not built, since it adds to the HTTP interface, and the refusal loses nothing and names its remedy.
