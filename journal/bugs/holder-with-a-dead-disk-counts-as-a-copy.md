# A holder whose disk had died under it still counted as a copy

**Found by** a model that checked a record of clients' requests.

**How it showed.** One file system of seven was shut down, and its peer ran on. A minute later 23 of 56 acknowledged entries had two copies, under "none is missing". When the two other holders were killed, 9 of their 9 entries were gone.

**Cause.** A holder answers an offer from the digests in its memory, which outlive its disk. It got a stand-in only when it refused a new entry, and late in a run a segment seldom gets one. The copies of a down peer's islands, and
closed files of the history, were confirmed once and never asked for again.

**Fix.** The token already tells every peer whose disk fails. Such a holder now gets a stand-in for all three kinds of copy, whether or not it lacks anything. That takes at most two laps of the token, 12 s at 600 peers. A hung disk counts as failing after 15 s.

**Test.** `tests/peer/test_dead_disks.py`, the three tests of another copy.

**Cost.** A full disk gets a stand-in at once too, since an error does not always say which it is. Its entries count as missing until then, and for as long as it lasts in a ring of three.

**Tried and failed.** Rejected: to have such a holder refuse every offer. A full disk can still be read, and a hand-over in a small ring needs its word.
