# The history, and why evaluations fail

Someone who tried evoring as they would Optuna got 113 of 2,086 evaluations out, since only the leaders were kept. One peer failed half
its evaluations, status said "healthy", and the traceback was on that machine alone.

## Where the rows go

The database would have made the rows as durable as the results, but a full disk or a damaged page there costs results, and deleting from
SQLite returns no space. So they are plain files, written by a thread of their own, in one copy. What that loses is made visible instead:
each row has its peer's count, and the reader compares the numbers that it saw with the progress table. Counting rows would not do, since a
rollback repeats numbers and would hide as many lost rows.

One segment of 3,000 rows, with the pitch problem's structures and metrics:

| Format | Bytes a row | Compressing, µs a row |
|---|---|---|
| JSON lines | 724 | |
| Each row compressed as it is written | 470 | 17 |
| MessagePack arrays | 522 | |
| The segment in gzip, level 1 | 193 | 5 |
| **The same, level 6** | 157 | 12 |
| MessagePack arrays in gzip | 136 | |
| JSON lines in xz, preset 2 | 117 | 49 |

We had expected a binary format to halve the size. It saves 13%, because ids and floats are random in any spelling. JSON lines need no
framing to survive a torn end, and `zcat` reads them. xz would hold a third more rows, but at 50 ms an evaluation it would take the whole
allowance of 0.1 point.

The limit is 200 MB because that brings the estimate of a standard peer's disk to 995 MB. It does not hold two million pitch rows.

## The cost

A drill's goodput varies by more than 0.1 point between runs, so `studies/history.py` compares the CPU time of 14 pinned peers with the
history and 14 without. The first version ("Gather the history and the failures, and rank noisy leaders by repeated evaluation") opened and
closed its file every second, and cost 0.09, 0.13 and 0.03 points, each ± 0.03. Its CSV took 22 to 25 s for a million rows, twice as long
as Parquet, and the difference was the csv module. Both were too close to their targets. The file now stays open and is written every 2 s,
and a line of CSV is one format string. That halved the CSV's time; the saving of CPU is within the noise.
[The figures](../docs/history.md#every-evaluation) are of that version.

## Gathering and draining

Peers offer each other two calls: find files by pattern, and keep a file. The client lists all peers through one, so it needs one address
and the peers hold no cursor. A name is unique in the run, so a drained peer's files, its old folder and a takeover's copy count once.

The hand-over comes after the peer has left, so that rows can never hold up a drain. That opened a gap of seconds in which SIGTERM made the
peer forget that it had left, which is closed. A kill in those seconds still does, and a restart then joins as a newcomer.

## Causes

Counts and tracebacks could have ridden the token, with the five headlines that it had. One cause on 600 peers is about 3 KB of counts and
up to 8 KB of traceback on every hop. Taking causes off the token instead would lose the last words of a peer that stops because its fitness
function differs. So the token keeps the headlines, each peer keeps the table, and `model/causes.py` groups both. A headline with no table
behind it shows in `failures` as one failure. Before, five errors that differed in one number filled all five places.

A row of the token grew by at most 8 bytes: a share of failures, a cost, and a 16-bit key into one table of versions. The counts that it already
had would not show a peer that goes bad in its third week. The share is a moving average that starts from zero, so it needs no rule for small
samples. A slow peer does not change the headline, or a ring of mixed machines would need attention for three weeks.

Those 8 bytes shifted the timing of two old simulated scenarios into other bugs. In one, two copies of a token kept putting off the next
heartbeat for ever. In the other, a result that waited 17 s for its verification was lost with a power cut.
