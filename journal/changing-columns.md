# Columns that change within a log

## The problem

A recorder dropped a sensor in mid-file and wrote no new header. The CSV reader pads short rows, so Roll was read as Pitch without a word.

## Options

| Option | Verdict |
|---|---|
| Refuse any row of another width | Many writers omit empty cells at the end of a row, and those files were read rightly. |
| Take the last filled cell as the width | It would survive a spreadsheet's padding, but Garmin logs end in columns that are often blank. Not built. |
| The true width, and one comparison where it changes | Chosen. A marker cell added to each line gives the width. If the last value is more like the neighbour's last than like its own column's, the cells have moved. |
| Series that go on in another column | Chosen too, for changes that keep the width. |

The second test at first accepted any pairing of a series that ends with one that begins at its value. With a threshold of twice the
usual step, that cut 200 rows from a real SR22 log, where several engine temperatures fell together and landed on each other's values.
Moves must now share one offset, or be exchanges.

## Result

On 15 real flights (12 PA-28 of NGAFID, 3 SR22 of flightlogstats), each changed at two random rows. The thresholds were set on these same flights.

| Change | Caught, of 30 |
|---|---|
| A column gone before the target; after it; a column added | 30; 30; 30 |
| A column gone, and the rows padded | 24 |
| A column added and the last one gone | 23 |
| Pitch exchanged with its neighbour | 22 |

None of the 17 untouched logs lost a row, and none of 10,000 random splices of two stretches of flight was taken for a move. Where the width
stays, a change among few, noisy or like series can be missed. Reading a log takes about twice as long: 0.14 s against 0.08 s for 3.4 MB, one run each.
`python -m studies.columns LOG...` repeats this.
