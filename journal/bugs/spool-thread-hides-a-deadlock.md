# The spool's thread hid a deadlock from minimize

**Found by** the test suite.

**How it showed.** A function that used its module's thread pool deadlocked in each fork. Every evaluation timed out, where the search should have moved to new processes.

**Cause.** A fork is deadlocked if all its threads wait without a timeout. The thread that writes the spool always waited with one, to remove the mark of a stalled disk.

**Fix.** It has a timeout only after a stall.

**Test.** `tests/optimize/test_callers.py`: `test_what_a_fork_cannot_run_goes_to_new_processes_with_no_failure`.

**Cost.** None.
