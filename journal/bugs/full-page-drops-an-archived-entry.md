# A full page dropped an archived entry, and called nobody unreachable

**Found by** a model that checked a record of clients' requests, by reading.

**How it showed.** In the simulator, on machines of 5, 2 and 2 peers, the three holders of a submit were killed between a page's listing and its reads. The page left the entry out, with `unreachable` 0. Eight kills at random moments on real peers had not shown it.

**Cause.** An entry below the floor that nobody had was taken for a displaced leader. The search refuses only if the segment's three neighbours are all down, and holders are often not those, since copies go to other machines.

**Fix.** An archived entry is never displaced, so a page that cannot read one is refused. The next try lists what is in reach, and counts the silent peers.

**Test.** `tests/peer/test_pages_beside_crashes.py`.

**Cost.** None.
