# An export from disks passed over a damaged best in silence

**Found by** a model that tested the operator's tools.

**How it showed** One bit was flipped in the best's weights, in a ring of one peer. The export led with the second best, called all five ranks exact
and gave no note (3 of 3 runs).

**Cause** Rows whose checksum fails are skipped as they are read, but `exact_to` came from the labels, which still listed the row.

**Fix** `exact_to` comes from the records that were really read. An entry that is listed and not read is looked for in the copy of the best that every
peer keeps, and among the islands' members. If it is not there either, ranks are exact only above it, and a note gives its fitness. A damaged label,
register or index is noted too.

**Test** `tests/results/test_incomplete.py`: the three tests of damaged entries and labels.

**Cost** One more pass over the disks, only when an entry is lacking.
