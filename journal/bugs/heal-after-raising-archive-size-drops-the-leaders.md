# If `archive.size` was raised during a partition, the heal dropped the majority's leaders

**Found by** a model that tested the core under load.

**How it showed.** Three of seven peers were cut off, and the size went from 10 to 1,000 at the rest. Those listed 347 exact ranks. After the heal 299 of them were gone, though all were among the best 1,000.

**Cause.** The smaller side had gone on raising its floor to its tenth result. Floors merge by maximum, and a peer's own was checked against new settings only after a fork. More `archive.disk_mb` did the same.

**Fix.** A peer that follows a config with other settings keeps its floor only if those would have raised it too. Otherwise it takes the ring's, and its own marks where the exact ranks end. The peer that decides the config hands its floor on with it.

**Test.** `tests/peer/test_raised_size.py`, for both settings. On real peers none of 364 leaders was gone afterwards.

**Cost.** `exact_to` ends at the smaller side's floor until the search has passed it, since that side did drop the results below. In that real run it was 62 of 869 listed.
