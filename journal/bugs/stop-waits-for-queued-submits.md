# `stop` waited for every queued submit

**Found by** a model that checked a record of clients' requests.

**How it showed.** With 40 submits of 2 s at one peer, the finish came 79 s after `stop`.

**Cause.** A stop withdrew only children, and a submit that was withdrawn was queued again without a look at the stop.

**Fix.** Whatever puts children off puts clients' submits off too. Each then passes the checks again, and gets 409 if the run is stopping.

**Test.** `tests/peer/test_submits.py`, `test_a_stop_refuses_the_submits_that_have_not_begun`.

**Cost.** None.
