# A state that turns up after over 16 restarts is not counted

**Found by** a model that read how states are merged. It is open.

**How it showed.** In simulation, a peer worked while it was cut off, lost its disk, restarted 18 times, and then got that disk back. Its results were merged, but the count lacked their evaluations.

**Cause.** A state lists its last 16 sessions, and has only a sum of the earlier ones. Whether that sum includes an older state's work is not known.

**Tried and failed.** Counting such a state's last session, in e1c63ce3, passes the test. But it counts an ordinary old copy twice (410 for 405 in `tests/peer/test_merges.py`), which would end a budget early. It was undone.
An exact count needs a record of every session that may have been cut short, which would travel with each commit and grow without bound.

**Test.** `tests/known_issues/test_short_counts.py`.

**Cost.** None.
