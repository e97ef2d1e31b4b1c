# `recover` failed if one survivor's disk was full

**Found by** a model that recorded clients' requests.

**How it showed.** Six of eleven peers were gone, and one of the other five had a full disk. `recover --confirm` failed, and advised running `recover`.

**Cause.** Every peer in reach had to sync each step.

**Fix.** A peer whose disk is known to fail need only answer, so that what it knows is kept. All others must still sync, and be a majority of those in reach. Otherwise the refusal names the disks.

**Test.** The last two tests of `tests/peer/test_recover.py`.

**Cost.** None.
