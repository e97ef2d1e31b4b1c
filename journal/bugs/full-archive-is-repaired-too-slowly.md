# The last holder of a segment sent every entry twice before it had sent all once

**Found by** a model that checked a record of clients' requests.

**How it showed.** Seven peers had nearly full archives, and uplinks of 20 Mbit/s. Two neighbours died, and the third holder 35 s later. 58 of the 124 entries that only it held were lost, though they could have crossed its link once in 25 s.

**Cause.** Both new holders pulled the same entries in the same order. Segments that still had two copies took as much of the link as the one that had one.

**Fix.** Every second holder pulls the acknowledged entries from the other end, so the two meet in the middle. For up to 30 s, the last holder of a large segment leaves its other segments to their other suppliers. It still offers them, marked as put off,
so that no newcomer believes itself caught up.

Machines that wait to join made the same mistake, and a model that tested the core lost 32 of 131 entries by adding two. Each now asks the holder for its place. The second begins at the other end, and any later one waits 25 s.

**Test.** `tests/peer/test_shelter.py`, and `tests/peer/test_narrow_uplinks.py`, `test_the_last_holder_gives_every_entry_a_second_copy_before_a_third`.

**Cost.** The third copy of those other segments comes from one supplier, and not two.

**What is left.** No protocol moves a segment through a link in less than its size over the link's speed. A segment takes at most a third of `archive.disk_mb`, unless finishes have added to it. The guarantee now says so.

**Tried and failed.** Rejected: to supply only the first new holder, which would pass the entries on. If that one is on a poor link, the second gets nothing either.
