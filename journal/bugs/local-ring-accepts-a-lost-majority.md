# A ring of `run` went on by itself after most of its folders were lost

**Found by** a model that audited the exceptions to the guarantees.

**How it showed.** With two of three peers' folders deleted, `run` resumed at once, and its best could fall.

**Cause.** A ring on one machine skipped the wait for an operator, so that a moved folder would resume. That also covered empty folders.

**Fix.** Only a folder that has a config is exempt. Otherwise the ring waits for `recover`, and `run` and `minimize` say so.

**Test.** `tests/ring/test_run.py`.

**Cost.** One command after such a loss.

**What is left.** With two of three folders put back from older copies, a real ring went on and kept its best, since it hears every peer first. With all three put back, it went on with the older best.
Such a folder has the same bytes as one that was moved when it was the newest, so refusing it would refuse every moved or copied folder too.
