# With one disk full, entries had all three copies on one machine

**Found by** a model that checked a record of clients' requests.

**How it showed.** Five of eight peers shared a machine, and one of the others had a full disk. 11 of 50 acknowledged submits named holders on the large machine only. Nothing repaired that, and its loss took them, though two machines with room were up.

**Cause.** The list of holders prefers another machine once, near its head. When that peer refused, the next on the list stood in, whatever its machine. The same held for islands.

**Fix.** If those that take a copy share a machine, and one that was asked does not, the next peer on another machine is asked too. Writes, repair, islands and hand-overs all go by `Members.stand_ins`.

**Test.** `tests/peer/test_two_machines.py`.

**Cost.** Such entries have four copies. A write waits for the fourth for about a second at most, and repair makes it otherwise.
