# The dashboard's best got worse by rounding, and its chart went back

**Found by** a model that tested the dashboard.

**How it showed** Rank 1 read 1e-12, 1.000000096e-12 and 1e-12 again, and at the end all 100 rows read the same. When the majority went, the end of
the curve went back (5 of 9 pauses).

**Cause** The table chose its digits from the top ten at each refresh. The curve kept only the latest of the page's own samples, which has no best
without a majority.

**Fix** The leaderboard and the lineages have every digit, as `evoring top` does. The tile keeps six, which never go back. The curve keeps each best
that the page has shown.

**Test** `tests/web/test_dashboard_truth.py`, in Chromium: the tests of digits and of the curve.

**Cost** Wider columns.
