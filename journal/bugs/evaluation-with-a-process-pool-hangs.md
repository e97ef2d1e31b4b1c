# An evaluation that uses a process pool sometimes hangs until its timeout

**Found by** a model that tested the clients.

**How it showed** With `multiprocessing.Pool` and quick tasks, 4 and 11 of 1,500 evaluations timed out. A child that was terminated just after its start lived on 90 times in 100.

**Cause** A worker catches SIGTERM, and its forks got the default back only in `after_in_child`. A signal that came before was caught and dropped.

**Fix** SIGTERM and SIGINT are blocked from before the fork until the default is back. A handler that the user's code has set now passes to its forks, as in a plain call.

**Test** `tests/host/test_terminated_forks.py`.

**Cost** Two system calls for each fork.
