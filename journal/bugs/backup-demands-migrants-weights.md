# With large weights and a peer down, no backup was whole

**Found by** a model that tested large weights on real peers, and had written none of the code.

**How it showed.** One or two of five peers had been down for 25 s. `backup` said that 8 members of islands had no intact copy, and exited with 1, in both of two runs. With weights of 200 KB in place of 300 KB it exited with 0.

**Cause.** A copy of a peer's islands names its migrants, but by design lacks their bundles. Once the archive and their makers have let them go, no live peer has the bytes. The backup wanted every member, and a dead peer's islands never turn over.

**Fix.** A manifest's head lists its borrowed members. A backup needs none of those that is not also an entry, or some peer's own.

**Test.** `tests/peer/test_bundle_readers.py`.

**Cost.** A ref in the head for each migrant with a bundle. A live backup leaves such a migrant out even if a peer happens to have fetched it, since asking for one that is gone takes a client's whole patience.
