# A restart dated its state after results that it lacked

**Found by** seed 440302012 with `--zones --peers 4-9` on `9b110506`. A peer said that it had recovered its state as of 31 s, but that lacked nine results from 14 s on.

**Cause.** A result with large weights counts only once they are synced, and this peer's disk was full. Its state still changed, and went to its holders with the time of each commit. The waiting children were in it, and were evaluated again, but the report hid that work had been lost.

**Fix.** A state is dated no later than the oldest result that waits for its sync.

**Test.** `tests/peer/test_refused_weights.py`.
