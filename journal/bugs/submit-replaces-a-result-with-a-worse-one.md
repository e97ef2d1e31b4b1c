# Submitting a known result replaced it with a worse one

**Found by** a model that checked a record of clients' requests.

**How it showed.** With a problem that inherits weights, `get` showed 0.93 for the best of a lineage. After that structure was submitted, every peer showed 0.47, with other weights.

**Cause.** A submit looked only at the three peers that should hold the id, while the result was on its maker's islands. So it was evaluated without parents, and the archived copy hid the better one. A result that was found but could not be fetched was evaluated again too.

**Fix.** Unless it is archived already, a submit polls the ring for the best result in any archive, outbox, island or lineage, and archives that (`peer/search/earlier.py`). If one is known of and cannot be fetched, the submit gets 503.

**Test.** `tests/peer/test_submits.py`, `test_a_known_structure_keeps_its_result_wherever_that_is_kept`.

**Cost.** One poll of the ring for each new submit, which waits for silent peers. A large ring sheds it under overload, with 503. On 96 simulated peers with the `kestrel` load and churn, the median of 33 submits went from 1.13 to 1.22 s. That includes the reservation of room and other changes of the same time.

**Tried and failed.** Rejected: the lookup of `get`, which does not see islands, and refuses on the smaller side of a partition. There a result that is out of reach and no leader is evaluated again. At first the worse one then [stayed for good](submit-during-a-restart-replaces-a-result.md).
