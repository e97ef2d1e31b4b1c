# On a busy machine, `minimize` was still importing while its ring ran

**Found by** two tests that failed in one run of CI, at a load of about 6 a core.

**How it showed.** Ctrl-C after 30 evaluations did not say "stopped and saved". And a function that crashes in a fork had two evaluations counted as failed before the search moved to new processes.

**Cause.** The caller imported the modules for its result after it had sent the request, and meanwhile read no report and looked into no crash. The first test's traceback ended in that import. For the second it is inferred.

**Fix.** It imports them before it starts the launcher.

**Test.** `test_the_caller_makes_no_slow_import_while_its_ring_runs`.

**Cost.** The first call of a program starts later by the time of that import, 0.7 s on a loaded machine.
