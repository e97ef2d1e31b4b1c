# Peers that stayed done after their limit was raised idled under "healthy"

**Found by** a model that checked a record of clients' requests.

**How it showed.** Three peers of four had made their `evaluations_per_peer` of 100 when `stop-rules` raised it to 200. The run ended with 100, 100, 100 and 200, as "every peer has made its evaluations". With the rule removed,
the three idled under "Running, and healthy".

**Cause.** A change of the rules [carries the done reports over](../premature-ends.md#outdated-rules), on purpose: P5 says that no evaluation follows `done`, and both releases document it. The sentence was lost when the manual
was shortened, and nothing in the ring said it either.

**Fix.** `status` names such peers, with the remedy of `stop` and `continue`. The reason for such a finish says that some were done under earlier rules. The manual has the sentence again.

**Test.** `tests/peer/test_done_early.py`, which also follows the remedy.

**Cost.** None.

**Tried and failed.** Waking those peers was not built. It would take back a report that programs may have acted on, and an existing test demands that they stay done. So the finder's script, which demands 200 of each, still says that it shows.
