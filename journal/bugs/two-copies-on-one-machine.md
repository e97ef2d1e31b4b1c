# With 2 copies, some segments were on one machine although it had only four fifths of the peers

**Found by** a model that tested the core, by computing placements.

**How it showed.** On machines of 8, 1 and 1 peers, or of 11, 2 and 1, both holders of some segments were on the large one. Among 20,000 random rings it began at a share of 77%.

**Cause.** A peer held less than three times its share, which with 2 copies is at most 5 segments. The small machines need one copy of every segment, and both copies of their own if they sit side by side.

**Fix.** A peer may always hold 6. That is enough up to exactly four fifths. Placement with 3 or more copies is unchanged.

**Test.** `tests/peer/test_two_copies.py`.

**Cost.** With 2 copies, a peer on a small machine may hold three times its share, where it held two and a half.

**Tried and failed.** Five sixths, as with 3 copies, took 7 segments in those rings. That is over the three shares that the checker allows a disk.
