# What a former member made on an old disk was not counted

**Found by** the simulator, in seed 42000873 with changing members.

**How it showed.** A peer left with 125 evaluations, came back on a disk with 24, and made 13 more under its former id while it was cut off. The results reached the archive, but the run's count lacked the 13, and so did the budget.

**Cause.** A former member was credited with the larger of two accounts, here 125 and 37. That is right only if one state descends from the other.

**Fix.** Whoever adopts a former member's state reports its counts by session, and accounts merge session by session, as a member's own states do. A row of the progress table has only totals, and stays a lower bound.

**Test.** `tests/peer/test_former_counts.py`. Without the fix its two simulated rings count 30 evaluations and 7 failures too few. In one drill each of those faults on five real peers, the count was 1,268 of 1,301
evaluations before, and 1,314 of 1,315 after. The last one was not traced.

**Cost.** About 25 bytes in the config for each session of a former member, for the latest 2,048 sessions. Members from before those keep their totals, and the larger account wins for them. The token carries the sessions of the members that were removed last, until the next removal puts them into the config.

**Tried and failed.** Two cheaper rules were rejected on paper. Counting only sessions that began after the removal misses a peer that was retired while it was cut off. Keeping only the credited state's last session misses a process that went on after its id was moved.
