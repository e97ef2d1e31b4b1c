# Each new evaluator wiped the table that the constructor begins

**Found by** a model that tested plain use.

**How it showed.** A constructor had `open("table", "w")`, and evaluations added rows. Every failure, restart or `export` loaded the problem again, and emptied the file. Evaluators also wrote over each other's rows. `export` wiped a log of `logging` with `filemode="w"` too.

**Cause.** A plain program loads its problem once, and evoring loads it many times.

**Fix.** Only for the log: an export now appends to it, as evaluators do. The table is [a condition](../what-cannot-be-seen.md).
Commit 1b34dbeb tried a fix, and lost. It remembered each file that a load had begun and a later call had only extended, and made later loads append to it. That kept the rows in 12 of 12 cases. But a settings file that a compiled program reads looks the same, and a model that tested it had a new run scored with the old run's settings.
Remembering the file for one run only mended that case. A program then still saw the settings once for each load, which a plain call never does. So the mechanism was removed.

**Test.** `tests/host/test_like_separate_programs.py`. `tests/ring/test_snapshots.py` has the log, and the settings that the fix broke.

**Cost.** None.
