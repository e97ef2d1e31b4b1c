# Retiring part of a group that was down dropped the counts of the rest

**Found by** a model that read the census. The simulator confirmed it, with small groups.

**How it showed.** Nine of 20 peers were down, and one of them was retired. `status` then lacked 184 evaluations until the others returned. If they were retired too, it lacked 68.

**Cause.** A silent group's last sum names its members by a digest. It was [set apart](newcomer-hides-a-group-that-is-down.md) only if that digest matched the members that were left.

**Fix.** The latest former members are added, one by one, until the digest matches. Their credits are taken off the sum, with whatever has turned up since the config was decided. If the rest are retired later, the earlier ones share the sum with them, so a state that turns up then is not counted twice.

**Test.** The two tests of a group that is retired in steps, in `tests/peer/test_census.py`.

**Cost.** One digest for each group in each census.

**What is left.** A ring that shrinks to one group counts only by rows. It lacks those of such peers until they return or are retired. That was not staged.
