# Two refusals that pass were given as final

**Found by** a model that tested the clients.

**How it showed.** A peer at its `evaluations_per_peer` answered a submit with 409 while others took submits. `best` exited 2 before the first result.

**Cause.** The peer's own reason to stop was taken for the run's. `best` did not ask whether the run goes on.

**Fix.** The submit gets 503 until the run itself stops. `best` exits 1 until the finish.

**Test.** `tests/ring/test_passing_refusals.py`.

**Cost.** None.
