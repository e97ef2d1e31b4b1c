# `status` counted a lineage twice

**Found by** `tests/peer/test_lineages.py`, when [orders](../orders.md) shifted its random numbers.

**How it showed** In simulation, `status` said that 10 lineages were alive, and the islands had 9 at their heads.

**Cause** Peers named the lineage of their open island, but only counted those of their sheltered ones, since each of those was founded there. Its leaders go out, though, and may head another peer's open island.

**Fix** A peer's row names all of its heads' lineages, by 28 bits each, and the census counts the distinct ones.

**Cost** About 5 bytes of a row for each sheltered island.
