# A flight in other units, or at another rate, was in training and test at once

**Found by** the fix of [near copies](partial-copy-lands-in-test.md), as its limit.

**How it showed.** Five logs without a clock, and a sixth that was one of them in radians or with every second row: all six were used, with no note.

**Cause.** Flights that shared a landmark were compared in their own units, and resampling moves every landmark.

**Fix.** `pitch/logs/conversions.py` compares such flights after scaling each column. Where a clock is lacking, it also looks for the landmarks of every 2nd to 10th row and of the means of as many, and lays flights, or parts of at least a tenth of them, with like outlines over each other, where they must bend alike from row to row. Each flight is also rounded as the four coarsest are. That is only a suspicion, so both are used and named. A new run's record puts them in one split, if enough flights are left. A run without a record keeps the split that it has, and says if they are apart.

Each of 12 real PA-28 flights was copied in these ways. None of the 17 real logs was taken for a copy.

| Copy | Found | The first rule, below, chose the copy |
|---|---|---|
| In radians, to 5 or to 3 decimals | 12, 12 | 12, 12 |
| Every 2nd row; every 7th | 12, 12 | 10, 12 |
| Every 5th row of a part | 12 | 11 |
| Means of 4 rows | 12 | 11 |
| Interpolated at 0.7 and at 2.5 times the rate | 12, 12 | 10, 12 |
| Means of 4, 6, 8 or 10 rows of a part | 12 each | |
| A part, rounded to 0.25, 0.5, 2 or 5 | 12 each | |
| A part, interpolated at 0.7 and at 2.5 times the rate | 11, 10 | |
| A part that is smoothed over 5 rows; one that is cut off at the decimal point | 0, 3 | |

A flight of its own in unstated units is named if its target changes 15 times more or less than most logs'. `predict` does the same against the training flights, and names the units that a log states and a network does not know, as no network of a released version does.

**Test.** `tests/pitch/test_unstated.py` and `tests/pitch/test_interpolated_parts.py`.

**Cost.** Logs without a clock have their landmarks computed 108 more times, on fewer rows. The search for parts took about 0.3 s for each real flight.

**Not found.** The last two rows were measured on the search for parts alone, with pitch and roll. A smoothed or truncated part does not bend from row to row as its flight does (`tests/known_issues/test_flights.py`).

A suspected pair is named but stays apart if the options name both or an earlier run fixes their splits, if too few other flights are left, or in the first run of a subclass.

**Tried and failed.** At first, of each pair the one whose changes were less like those of the other logs was left out. A model that tested the fix lost right logs to that. Five runs of a linear simulator at five amplitudes are each other in other units, so four went, the search was refused, and a release's run on them did not resume. A real flight of 8,547 rows went for a thinned excerpt of 300, and another for its copy with rescaled inputs.

**What cannot be known.** A copy of a flight that the options name now goes into the same split. A part of a flight that was smoothed or interpolated in an unknown way, and has no clock, shares no number with its original. Any test that joined the two would rest on resemblance alone, and two real flights of one circuit resemble each other too. The guarantees therefore ask for distinct flights.
