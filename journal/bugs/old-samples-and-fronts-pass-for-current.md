# An old sample and an old front passed for current

**Found by** a model that tested the dashboard in a browser.

**How it showed.** After a run of 200, the page said "The sample is all 130 rows". After a pause of its peer, the old front was unmarked for 0.3 s.

**Cause.** The peer kept its sample across the finish. The page marked these cards by its last status, and not by when they were read.

**Fix.** The peer draws the sample anew at the finish, and dates it. The page remembers for which state it read the sample, the front and the niches, and marks each until it is read again. Counts of failures that lag are dated too.

**Test.** `test_the_front_stays_marked_after_a_pause_until_it_is_read_again` and the two tests after it in `tests/web/test_explore.py`.

**Cost.** None.
