# A retired peer that returned said that the run took no more submits

**Found by** a model that checked a record of clients' requests.

**How it showed.** Until it had its new id, it answered submits with 409 and "After the finish, `continue` takes it up". The ring was running, and a client does not try another peer after a 409.

**Cause.** Being retired was one of its reasons to stop, and every such reason was a conflict.

**Fix.** It answers 503.

**Test.** `tests/peer/test_submits_at_a_retired_peer.py`.

**Cost.** None.
