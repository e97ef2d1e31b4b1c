# Readers of `top` swamped one peer

**Found by** a model that checked a record of clients' requests.

**How it showed.** With 16 clients at each of 12 peers and `archive.size = 30000`, healthy peers were declared down.

**Cause.** Every request went to one hub, which sorted the whole ranking three times for it.

**Fix.** Each peer keeps the ranking, sorted, and answers its own readers from it. Polls are shared, and do not grow with the number of readers.

**Test.** `tests/peer/test_top_readers.py`, which was written after the fix.

**Cost.** Each peer holds the list of leaders, without their weights.

**Still open.** With all 12 peers and 192 clients on three cores of a loaded machine, 4 of 6 runs still had a `peer_down` or a `token_replaced`, up to three such events in 40 s. That was not traced.
