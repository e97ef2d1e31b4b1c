# A client that a fork inherited returned another candidate's weights

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** After `top()`, a pool of forks fetched weights. About 1 call in 250 got another's.

**Cause.** The forks shared their parent's idle connection, so any of them could read any reply.

**Fix.** Idle connections are kept by process id.

**Test.** `tests/ring/test_forked_client.py`.

**Cost.** None.
