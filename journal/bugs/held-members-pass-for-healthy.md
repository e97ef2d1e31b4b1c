# A run whose members were held in their checks passed for healthy

**Found by** a model that tested the operator's tools.

**How it showed.** The data of a run of 0.4.0 was edited, and the next release resumed it. `status` said "Running, and healthy" while nothing was evaluated, and `run` had not ended after 150 s.

**Cause.** Only failed evaluations of the search counted towards "every evaluation fails". After an upgrade a peer must pass its check first, and so had none.

**Fix.** A peer reports the same while its first check keeps failing. Waiting for the usual 50 failures was tried first, and the run still had not ended after a minute, since the pauses of a check grow.

**Test.** `tests/ring/test_long_hold.py`.

**Cost.** That takes 20 failures, or about 4 s, on top of the 20 s for which `run` waits.
