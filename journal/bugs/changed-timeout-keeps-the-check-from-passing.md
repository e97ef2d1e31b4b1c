# A timeout that `configure` had changed kept the check from passing

**Found by** a model that tested the core.

**How it showed.** The timeout was lowered below what the reference takes. A wildly good result was then computed 6 to 14 times and never listed, and its finder could not restart. With a raised timeout, newcomers logged "timed out after 1 s" for ever.

**Cause.** The check's repeats ran under `problem.timeout_s`. A sample may be slower than today's timeout, and an applicant knows only the run file's.

**Fix.** A repeat gets at least five times what a typical evaluation took, and twice as long after each that overran.

**Test.** `tests/host/test_check_timeouts.py`.

**Cost.** A check that hangs is noticed later. One that overruns all the same costs a worker, and a held result another evaluation.

**Tried and failed.** No timeout at all was rejected: a repeat that hangs once, say on a lost lock, would keep the machine out for good.
