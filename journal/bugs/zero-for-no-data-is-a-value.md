# 0 and -1 for no data were read as values

**Found by** the fix of [other marks](no-data-marker-is-a-value.md), as its limit.

**How it showed.** A roll of about 30 degrees that was 0 for 50 rows was trained on as it stood, with no note.

**Cause.** A mark had to be an unusual number, and was then taken out of the whole column. 0 is also a value of most columns.

**Fix.** Each run of 0 or -1 is judged by itself (`small_marks` in `pitch/logs/marks.py`). The column must leap at each end by ten times its largest usual step, or by three times if it then stands still as it never does otherwise. An aircraft's pitch or roll cannot do that, so those rows are missing, and that is said. Any other column can, as when a pump is switched off. There the value is kept, and named with the remedy if the column goes on where it left off.

No value of the 17 real logs has changed. Seven PA-28 logs are named for their wind, which does drop to 0 between readings of 6 to 14 kt.

**Test.** `tests/pitch/test_unstated.py`, with real zeros in six kinds of column.

**Without a leap.** In real flights pitch and roll stay near 0, so most marks show no leap. An attitude that stands still at 0 or -1 in mid-flight, for ten rows and ten times as long as at any other value, is now missing too (`held_marks`; `tests/pitch/test_angles_and_sections.py`). A shorter dropout that is near its neighbours has the very cells of a level flight, so nothing can tell them apart. This rule was not tried on the real logs.

**Cost.** A run of an earlier release on logs with such a pitch or roll is refused, with the cause.

**Tried and failed.** This was taken for a whole fix. A model that tested the fix put dropouts of 40 rows into four PA-28 logs, and `predict` scored 1,800 of the 1,880 dead rows.

By reasoning: taking every such leap for a mark would lose real zeros, since a pump that is off and a sensor that is silent write the same cells.
