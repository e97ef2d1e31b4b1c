# A structure could never be submitted once a migrant had outlived its weights

**Found by** a model that tested the core on real peers.

**How it showed.** With large weights, a submit got 503, "no peer in reach has the weights", at every peer. That went on after the structure had left every island.

**Cause.** A submit takes any earlier result of its structure. An island keeps a migrant's record without its weights, which the ring may since have dropped. The refused submit then kept that record for its next try.

**Fix.** An earlier result whose weights every peer in reach lacks does not count, and the structure is evaluated. If that result is a leader and a member is silent, the submit is still refused, as it is when the record is out of reach.

**Test.** `tests/peer/test_earlier_results.py`.

**Cost.** Such a structure is evaluated a second time, without parents, and may score less than its migrant shows.
