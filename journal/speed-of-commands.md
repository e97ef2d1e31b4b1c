# The speed of `history`, `export`, `backup` and submits

A backup should run at half the speed of the slower of disk and link, and it ran at about a tenth of a local disk's.
`studies/speed/commands.py` times the commands on three peers, and checks every row, rank and weight against the function itself. No answer was wrong.

The times are of a 32-core AMD EPYC VM with a load of 30 to 90. The ring and the command shared four cores, and about 0.4 s of each time is Python's start.

## Large weights

About 2,700 results of 200 KB, 554 MB in all. Writing and syncing as much took 0.25 s. Each row adds one change, and all but the first are the median of three.

| Seconds | Stopped: `backup` | `export` | Finished, and still serving: `backup` | `export` |
|---|---|---|---|---|
| 0.3.0, on a ring of its own, once | | 3.4 | | 3.0 |
| Before | 4.3 | 2.9 | 5.8, once and without cached bytecode | 3.8, likewise |
| Refs come from the index | 2.7 | 1.4 | | |
| Packs are written while the next records are read | 1.7 | | 3.7 | 3.2 |
| After the finish, clients get 70% of the loop | | | 2.6 | 2.3 |

We had expected hashing or syncing to be the cause. But a row's digest is stored after its weights, so SQLite read every page of every archive only to list the refs, and a live backup lists them twice.

**The target is missed.** From stopped folders a backup now runs at 330 MB a second, 15% of this disk's 2.2 GB. While records flow it runs at 850, and one thread's reading from SQLite and checking of CRCs sets that pace.
Mapping the database into memory would save a copy, but turns a failing disk into a crash.

A ring that searches gives about 65 MB a second for each peer of one core, by design: serving costs it 3.1 ns a byte, and clients get [a fifth of its cores](http-under-flood.md).
That is over half of a 1 Gbit link from one peer. After the finish the command's own CPU is the limit, at 3 s.

A live `export` makes the holders read every entry's weights, since one checksum covers those and the structure. Batches of 4 MB instead of 1 took it from 2.3 s to 1.5.
They were not kept, as they also quadruple what one request can make a holder read for its price.

## Many rows

| `evoring history` | 0.3.0 | Blocks | And written by column |
|---|---|---|---|
| 4,700 rows, s | 0.44 | 0.55 | |
| A million of the pitch problem's shape, as CSV from a running ring; from folders, s | 17; 15 | 18; 17 | 14; 13 |
| The same as Parquet, s | 19; 18 | 19; 18 | 17; 16 |
| CPU for a row of five floats, µs, best of three | | 9.5 | 5.5 |
| CPU for a pitch row | | 9.8 | 9.2 |

The millions are single runs of `python -m studies.history gather`, and the load explains differences of this size. A pitch row is 740 bytes of CSV, and its profile is flat.
Decoding 2,000 rows at a time, and not a segment, took the command's memory from 157 MB to 92.

## Submits

| A second, from one client; from 16 | 0.3.0 | Now |
|---|---|---|
| 5 ms, slept | 34; 123 | 36; 133 |
| No cost, so the peers' loops are saturated | 16; 92 | 15; 111 |
| The same, with 200 KB of weights | 3; 29 | 2; 32 |

Nothing was changed for these, and where their time goes was not measured.
