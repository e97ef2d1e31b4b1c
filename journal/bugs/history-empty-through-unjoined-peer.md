# Through a peer that had not joined, `history` and `failures` gave an empty answer as whole

**Found by** a model that tested the clients.

**How it showed.** The first address was a new machine that had not found the ring. Both commands exited 0 with nothing, while the other addresses were healthy members.

**Cause.** They took the members from `status` and `ring`, which such a peer answers with what it knows: nobody. `plot`, `drain --host`, and `stop-rules` and `configure` without a change, did the same.

**Fix.** Both requests take `member=true`, which such a peer refuses, so the client goes on to the next. All of those commands set it. `status` itself still answers, as it says what the peer waits for.

**Test.** `tests/ring/test_incomplete_history.py`.

**Cost.** Before `start`, those commands fail and say that the run has not begun.
