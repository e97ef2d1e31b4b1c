# Peers left on the word of a copy that could not be read

**Found by** a campaign of random scenarios (seed 42015525, `--elastic`, on `35cc440`).

**How it showed** In simulation, three of four peers left with notice. The fourth had just started on a damaged disk. An acknowledged entry was then gone (P1).

**Cause** A holder confirms a segment by the digests of its labels, which are in memory. This entry's label was sound and its body was not. The scrub, which begins 3 s after a start,
found that only when the others had gone. Damage that comes between two scrubs, six hours apart, is the same case.

**Fix** If fewer than three holders will remain, a peer that leaves or drops its spare copies asks them to read theirs back first. An earlier confirmation does not count.
A holder that finds damage pulls the entry like any that it lacks.

**Test** `tests/peer/test_last_heir.py`.

**Cost** In that case each heir reads the leaver's segments once, which adds to the time that a leave takes. Not measured.

**Tried and failed** Reading back at every leave was rejected: a damaged copy among three is mended by repair, as without a leave.
