# With only TCP cut, the smaller side had no token until the heal

**Found by** a model that tested restarts and the finish.

**How it showed.** TCP was dropped between two and five real peers for 50 s. The two never held the token, against the 20 s of P6.

**Cause.** A token with its table needs a stream, so it went round the larger side alone. Its heartbeats are datagrams, and kept the others from making one.

**Fix.** A peer that does not take the token is also sent a bare copy, as a datagram. If the token goes on without the table, that is passed to the next peer that takes it. Each side so circulates a copy with its own counts, and a copy that is behind is dropped as before.

**Test.** `tests/peer/test_token_without_streams.py`, for sides of one, two and three. On real peers the longest gap was then 1.6 s.

**Cost.** One datagram for each pass that fails, and at times one more table. The peer after one that cannot send streams gets only bare copies, and fetches its table every two laps.

**Tried and failed.** With the bare copy alone, counts did not get round the smaller side: a holder gave way to the other side's heartbeats before it had reached its own. A new token for a side that is passed by was rejected on paper. The higher token ends the lower, so the sides would take turns.

**Since then** the token [fits in a datagram](../census.md), and this fix is gone. The test stays.
