# A submitted structure was evaluated again when it came up as a child

**Found by** a model that worked on the code.

**How it showed.** Ten structures were submitted and later bred. They took 20 evaluations.

**Cause.** An id becomes known through its claim, and a submit makes none.

**Fix.** Once it is acknowledged, the peer tells the id's three replicas, and notes it among the recent results that it tells again after a restart (`peer/submits.py`).

**Test.** `test_a_structure_that_was_submitted_is_not_evaluated_again_as_a_child` in `tests/peer/test_submits_and_children.py`.

**Cost.** Three small calls for each submit. A child that is bred while the submit is still under way, or after it has failed, is evaluated as before.
