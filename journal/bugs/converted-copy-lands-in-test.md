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

**Not found.** The last two rows were measured on the search for parts alone, with pitch and roll. A smoothed or truncated part does not bend from row to row as its flight does.

**Smoothed parts** are now found by fitting the filter. The changes of the part are regressed on the 81 nearest changes of the flight, at the lag where they correlate best, and nine tenths of their variance must be explained, in the target and in half of the other columns.
That is no test of resemblance, since another flight has other gusts (`tests/pitch/test_flights.py`). The middle halves of the 12 real flights were smoothed and rounded to two decimals:

| Tried | Found, with means of 5, 15 and 31 rows | Other flights taken for a copy |
|---|---|---|
| Only where the outlines are alike, and 41 changes | 7, 7, 1 | None |
| For the four likeliest outlines, and 41 changes | 12, 12, 1 | None |
| The same with 81 changes, which was chosen | 12, 12, 12 | None |

A suspected pair is named but stays apart if the options name both or an earlier run fixes their splits, if too few other flights are left, or in the first run of a subclass.

**Tried and failed.** At first, of each pair the one whose changes were less like those of the other logs was left out. A model that tested the fix lost right logs to that. Five runs of a linear simulator at five amplitudes are each other in other units, so four went, the search was refused, and a release's run on them did not resume. A real flight of 8,547 rows went for a thinned excerpt of 300, and another for its copy with rescaled inputs.

**What cannot be known.** A copy of a flight that the options name now goes into the same split. A part of a flight that was changed in an unknown way, and has no clock, shares no number with its original. Each test that we add undoes one kind of change, and there are always more kinds: a median, a truncation, added noise, or two of them in a row. Any test that joined the two would rest on resemblance alone, and two real flights of one circuit resemble each other too. Indeed the same two files can be either: a simulator that is run twice with fresh sensor noise writes just what a script writes that adds noise to a copy. The guarantees therefore ask for distinct flights, or for named splits.

A model that had not written this argument checked it. It holds: one pair of files has two possible histories, and joining every pair that might be one flight leaves nothing to hold out.
