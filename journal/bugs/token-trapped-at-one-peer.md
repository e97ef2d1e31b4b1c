# A peer that could not send over TCP trapped the token

**Found by** a model that tested the documented limits.

**How it showed.** With an egress rule on one peer of seven, the other six had no token for 80 s, while `status` said "Token seen 0 s ago".

**Cause.** When every pass had failed, the holder passed the token to itself, and its heartbeats kept the others from replacing it.

**Fix.** A holder that has not got rid of the token in 6 s, while other peers are up, drops it. It then refuses tokens, and leaves the making of one to others, until a void token of its own has got through.

**Test.** `tests/peer/test_no_progress.py`.

**Cost.** The ring is without a moving token once, for about 13 s (simulated).

**Tried and failed.** The first version took any exchange of progress tables as proof that the peer could send again. A small table fits in a datagram where the token does not, so the peer trapped each new token, and those after it still saw none for 50 s.

**Since then** the token [fits in a datagram](../census.md), and this fix is gone. The test stays.
