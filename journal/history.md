# The history, and why evaluations fail

Someone who tried evoring as they would Optuna got 113 of 2,086 evaluations out, since only the leaders were kept. One peer failed half
its evaluations, status said "healthy", and the traceback was on that machine alone.

The files were JSON lines at first, as the next sections tell. They are now [blocks of columns](history-in-blocks.md).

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
[The figures](#the-figures) are of that version.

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

## A second copy

With one copy, runs under churn lost 9 to 50% of their rows. Leavers gave their files to one heir, heirs passed the pile on, and one crash then took up
to 90% of the leavers' rows.

| Where the copy goes | Why not, or why |
|---|---|
| In the deltas of the islands | They reach three holders every 2 s for nothing, but carry only the newest rows. A leaver's old files and a wiped holder's need a second mechanism anyway. |
| In the archive, as entries | Repair would come free, but the rows would share a budget and a database with the results, and the open file changes all the time. |
| With the writer's successor | Few partners, but every join moves 200 MB, and leavers still pile up. |
| **With the peer after the hash of the file's name** | Chosen, and the only one built. It uses the ring's placement and the call that leavers had. |

Files only grow, so the whole protocol is one call: "I have this many bytes; here they are from that offset", answered with the receiver's size. Sizes are
of the rows before compression. Otherwise a writer that came back from an old disk would close its shorter file, and that would replace the longer copy.

A peer that is down keeps its place for 15 to 90 s, by how much there is to copy, since replacing it at once would move 400 MB for every crash. A wiped peer is refilled by hundreds
of partners at once, so it refuses what exceeds 8 MB a second.

Six real peers were replaced twice over, and then the one with the most files was killed: it took none of the 2,997 rows of the twelve leavers.
The price is disk. The estimate for a standard peer rises from 995 to 1,195 MB, above the goal of 1 GB. Halving the limit would have rotated away rows
that older folders hold.

`studies/history.py`, now with rings of two, could not resolve the cost on a busy machine: 0.06, 0.31 and 0.35 points. Timing the history's own calls and
thread gave 0.12 to 0.15 points in three runs, of which about half was there before. That is above the target of 0.1, so copies now go every 8 s and not 5.

## The figures

| On 32 cores of an AMD EPYC VM, three runs, with JSON lines | Target | Measured |
|---|---|---|
| A million generated rows of the pitch problem's shape, from 4 running peers, as CSV | 30 s | 13 to 15 s, in 94 MB of memory |
| The same as Parquet | 30 s | 13 to 16 s, in 780 MB |
| CPU that keeping it in two copies costs, at 50 ms slept, on a busy machine | 0.1% of a core | **0.06 to 0.35**, each ± 0.1 to 0.2, with copies every 5 s |

`python -m studies.history gather` and `keep 4 25` repeat these.

## What the history can lose

Each [file of rows](../src/evoring/host/README.md#the-data-folder) is on its writer's disk and on a second machine, which is brought up to date every 8 s. A copy that is
gone is made again: at once if its peer comes back wiped, within a minute if it was removed, and after 15 to 90 s if it is only down. The command lists each row once, compares
the rows with each peer's count, and says how many are missing and why.

| When | The history loses |
|---|---|
| A peer is killed | About its last 2 s |
| Its machine vanishes, or its disk is wiped | At most its last 15 s |
| It drains | Nothing: it [leaves only once](bugs/drain-gives-up-history-at-a-short-cut.md) peers that stay have its files |
| Two machines vanish at once | The files that only those two had |
| A peer's files and copies pass twice `history.disk_mb`, 200 by default | The oldest rows. |
| A file is damaged | The blocks that no copy has intact |
| Its disk is full or hangs | What exceeds 64 MB of waiting rows. The search does not wait. |
