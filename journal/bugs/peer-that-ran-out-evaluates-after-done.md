# A peer that was done for an exhausted space went back to work after a crash

**Found by** a campaign of random scenarios (seeds 42523432 and 42026704 on `35cc440`).

**How it showed** In simulation, a peer with a full or stalled disk logged `done`, and the whole ring went down within a second. After the restart that peer evaluated again (P5).

**Cause** A peer logs `done` once some disk knows why it stops, and saves the report itself a moment later. For an exhausted space only half of the reason was on a disk: that the ring had run out.
That this peer was stuck was in memory. It came back without its report, and without the ids that it knew, so it found structures that seemed new.

**Fix** Before it is done for this reason, and with its results saved, a peer adds itself to `ran_out` in the run state. That is synced like any other reason, and lapses when a done report would.

**Test** `tests/peer/test_done_for_good.py`.

**Cost** One more field in the run state, and one more sync at such an end.

**Tried and failed** Logging `done` only after the report is saved was rejected: the run could finish before the event. So was a mark in the peer's own state: one holder may be all that has it.
