# Two new holders copied a segment from the same end

**Found by** running [a test](../changed-tests.md#a-test-that-passes-by-its-seed) on other seeds.

**How it showed.** Two holders were lost, and the last one's link needed 21 s for the entries that only it had. After 30 s, 6 to 14 of them still had one copy, on 5 of 24 simulated seeds.

**Cause.** A new holder began at one end of the segment or the other by its place among the holders. The two deaths are found out one by one, so each newcomer could be the third holder when it began.
Both then fetched the same entries first. The earlier guess, that other segments' third copies took the link, was wrong: in a trace they had about a sixth of it.

**Fix.** The sender remembers the end of each offer under way, and gives the next new holder the other one. None of the 24 seeds fails.

**Test.** `tests/peer/test_narrow_uplinks.py`, where the two die 2 s apart.
