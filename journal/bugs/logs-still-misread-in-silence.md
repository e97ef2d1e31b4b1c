# Marks, units and copies of other shapes were still misread in silence

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** On real PA-28 flights, a pitch of -3276.8 in 10 rows took the error of persistence from 0.48 to 3,992. A log in rad trained beside logs in deg if most of its other columns were in lbf. A copy whose pitch was corrected by 0.5, or rounded to whole numbers, trained while its original was the test flight.

**Cause.** A [mark](no-data-marker-is-a-value.md) had to be listed or whole. A [row of units](units-row-is-ignored.md) was ignored unless most of them were listed. A [copy](partial-copy-lands-in-test.md) needed the same target, and coarse rounding moves the steps that are hashed.

**Fix.** The limits of integers count at any decimal scale, and a number that is far from all others need not be whole. Unlisted units count if they repeat, and listed ones count in any row that is as wide as the header. The target is compared with its offset taken out, and each flight also has the landmarks of its target in whole numbers.

**Test.** `tests/pitch/test_more_misreadings.py`. `data check` of the 17 real logs says what it said before.

**Cost.** Landmarks are computed twice. A copy whose target is rounded more coarsely than to whole numbers is still missed.
