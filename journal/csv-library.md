# Reading flight logs

## The problem

Raw Garmin logs are hard on CSV libraries: two title rows, cells padded with spaces, spaces for a missing value, text
among the numbers, and a last row that is cut off. The aim was 50 MB/s a core, and that the peers of one machine parse
once between them.

## The library

Each library turned the body of one real log (3.4 MB, 5,013 rows) into a float32 array of its 72 numeric columns, ten
times on one pinned core. We ran it twice. All that finished gave the same sum.

| Library | MB/s | Import | Installed | How |
|---|---|---|---|---|
| `csv` of the standard library | 43 to 44 | 0 | 0 | `float()` on each cell |
| pyarrow 27 | 141 to 142 | 0.06 s | 190 MB | read as text, trim, cast |
| pandas 3.1 | 153 to 157 | 0.25 s | 85 MB | its own type inference |
| polars 2.2 | 186 to 187 | 0.13 s | 164 MB | read as text, trim, cast |
| duckdb 2.0 | none | | 66 MB | our query stopped at the first cell of spaces, and we did not pursue it |

We took polars. It was fastest, and it was fastest while reading every cell as text first. That is the form we need:
only with the text at hand can the reader tell a missing value from a decimal comma from a column of words, and quote the
cell in its message.

The whole reader is much slower than the table suggests, since it also finds empty and overlong rows, reads the clock
and looks for unread numbers: 62 MB/s on that log. Trimming with the default white space in place of our own list of
characters made it 70. [The last section](#whole-commands) has the figures for 10 and 1,000 flights.

A surprise came after the parser. `evoring data check` on five logs took 17 s and 7 CPU-minutes on a busy 32-core
machine, as BLAS spread the small products of the ridge baseline over every core. The command now uses one thread.

## Ambiguity

- **Dates are not parsed.** Only the time of day is read, on a twelve-hour dial, and of the date only whether its text
  changes. That is enough to find gaps, and 01/02/2024 cannot be misread.
- **A gap is a jump of more than one and a half ticks from what is expected.** One real log steps by 2 s in 301 of 3,231
  rows, so a rule of "any skip" would have left it with hardly a whole window.
- **The decimal mark is decided by the numbers that can be read in only one way**, such as 1,5 or 0,125. A file with
  nothing but the likes of 1,234 is refused.
- **A cut-off row is known by what it lacks of the row above.** Counting separators would fail once a spreadsheet has
  padded the row. The first rule looked only at where the row ends. Of 129 generated variants of two logs, two (columns
  reversed, one column added) then kept the cut row, so a last row that lacks four cells of the one above goes too.
- **A log's hash covers its numbers, not its bytes**, so a copy that was saved again is the same data set to the ring, and
  is caught if it lies in the same folder as its original, where it could leak from training into test.

## The cache

A process that had parsed a log with polars held 109 MB, and a peer and its evaluator have 120 MB between them. So a
separate process parses, writes one file and exits, and evaluators map that file. With 1,000 flights an evaluator has
21 MB of its own, and the pages that it maps are shared.

The entry is named after each log's size, times and inode. Hashing the logs would be surer, but would read 2.3 GB at
every restart. The change time is part of the name, since `cp -p` restores the modification time. The entry itself is
checksummed at every start, which is why a start takes 0.4 s with 1,000 flights and 0.1 s with ten.

The mapped pages set a trap: the watch for leaking evaluators counted them as growth, and would have replaced a healthy
evaluator again and again. We saw that in the code before it happened, and the watch now leaves mapped files out.

## Whole commands

`python studies/reading.py FOLDER` times whole commands on generated logs that are in the page cache, here on an
idle machine with 32 AMD EPYC cores. Each is the slowest of three runs. A start constructs `PitchProblem`, with two small logs added.

| Logs | `data check` | First start | Later starts | `predict` | Memory of the largest process |
|---|---|---|---|---|---|
| One of 0.3 MB | 0.7 s | 0.9 s | 0.3 s | 0.6 s | 120 MB |
| 10, 24 MB | 1.4 s | 1.3 s | 0.3 s | | 200 MB |
| 1,000, 800 MB | 8.8 s | 8.0 s | 0.4 s | | 390 MB |
| One of 350 MB | 6.4 s | 5.5 s | 0.3 s | 5.6 s | 1,770 MB |

Up to eight processes read at once. The first start on 1,000 logs takes about 45 s of CPU time, and so is much slower on one core.
