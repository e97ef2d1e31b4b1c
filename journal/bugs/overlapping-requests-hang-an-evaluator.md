# Two requests at once hung an evaluator for ever

**Found by** the test suite on a loaded machine, and at the same time by a model that tested the latest fixes. Two of those had collided.

**How it showed.** A fork of a noisy problem met an outage of its data. After the first failure it evaluated nothing more, and seven minutes later `status` still advised waiting.

**Cause.** A slot had room for one outstanding request to its worker, and relied on the check's lock for that. Telling a worker the run's inputs was done outside the lock. When the
import asked at that moment whether evaluation works, one request took the other's place and was never answered. A dump of the worker's stack showed it waiting for a verdict, after a `Hash`.

**Fix.** A slot keeps a queue of awaited answers, as a worker answers in order. No caller needs a lock for that any more.

**Test.** `test_requests_that_overlap_each_get_their_own_answer` in `tests/host/test_evaluator.py`, and `test_the_fork_of_a_noisy_search_goes_on_after_a_result_has_failed` in `tests/ring/test_troubled_forks.py`.

**Cost.** None.

**Left open then.** `status` called that ring healthy: it does not judge the progress of an import while the run is finishing. And the model that reviewed this fix found that a request
is never answered if its worker dies, unless the check itself made it. So `reevaluate` waits for ever on an edited problem that crashes. [That wait](reevaluate-waits-for-a-dead-worker.md) has since been fixed, and `status` [names a hung evaluator](hung-import-is-called-healthy.md).
