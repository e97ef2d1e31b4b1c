# Columns that changed within a log were misread

**Found by** a model that reviewed the release.

**How it showed.** A recorder dropped a sensor in mid-file and wrote no new header. Roll was read as Pitch without a word. Other such logs were refused with the wrong cause.

**Cause.** The CSV reader pads short rows.

**Fix.** The reader takes each row's true width, and looks for series that go on in another column. Rows after a change are left out with a note. Where the width stays, a change can be missed.

**Test.** `tests/pitch/test_shifts.py`.

More is in [Columns that change within a log](../changing-columns.md).
