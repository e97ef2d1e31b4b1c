# Reading the whole archive

**The problem.** An export through one address read 550 entries a second, [however many threads asked](first-hour.md#the-slowest-command).
Each entry was one HTTP request and three calls to holders, and a peer gives its clients a fifth of a core.

| Option | Verdict |
|---|---|
| A larger share | No: it protects the evaluator, and the whole core would give only five times as much. |
| Many `get`s in one request | Not built. It saves the HTTP, but still makes three calls an entry. |
| Structures in the listing's poll | Not built. Every holder would read and send each entry, through relays. |
| List as before, then ask one holder for a batch | Chosen. |

A holder answers for as many of the listed ids as it has in a row, up to 1 MB of records. If it lacks the first or is silent, the next
is asked, and after the last the entry is looked up as `get` does. A page ends after 32 batches, 1 MB of structures or 1 s.

Every exported row was compared with what had been written to the disks: fitness, structure, metrics and parents. A ring of 4 on
3 cores, three runs each:

| `evoring export` | Before, s | After, s |
|---|---|---|
| `--at` one peer, 20,000 entries of 25 KB | 39.4, 38.4, 40.0 | 3.6, 3.5, 3.5 |
| `--dir` of the same running ring | 3.1, 3.1, 3.0 | 3.6, 3.6, 3.6 |
| `--dir`, 100,000 entries of 1 KB | 10.3, 11.8, 11.5 | 11.6, 12.0, 12.0 |

On a ring of 40, 11,500 entries took 2.0 to 2.1 s. `--dir` is a little slower because it used to read the running peers' databases,
without locks. We gave that up, with the threads over 16 addresses, for one path that asks the ring.

## What a flood found

The first version exported the 20,000 in 2.7 s, but failed under 200 connections that asked for the first page.

- It charged a page only once it had one of the 8 download slots. So all 200 were let in, and for as long as we watched after their
  clients had left, the peer worked through them and answered 429 to the next floods. A page is now charged on arrival.
- With 64 batches a page, the holder spent 52% of its core on reading weights that nobody wanted. With 32 it spends 39%. A table of
  structures apart from the weights would end that, at the price of a new database format.

## The next slowest

`evoring top` on a finished ring read every record of every disk. It now reads the index of labels, as a starting peer does: 0.35 to 0.38 s
in place of 1.5 to 1.7 for the 20,000, and 0.9 in place of 3.6 for the 100,000.

## How long commands take

Each figure is the slowest of three calls, on a local ring of 4 running peers. The ring and the client share 3 cores of a busy Xeon
virtual machine, with Python 3.11. An evaluation sleeps for 50 ms, and a structure is about 200 bytes of JSON.

| Archive | 420 entries of 25 KB | 20,000 of 25 KB | 100,000 of 1 KB |
|---|---|---|---|
| **From Python or over HTTP, on an open connection** | | | |
| `status`, `best`, `get`, `weights` | 6 ms | 6 ms | 4 ms; `status` 49 ms |
| `top`, k = 10 | 42 ms | 40 ms | 72 ms |
| `top`, k = 10,000 | 54 ms | 0.17 s | 63 ms |
| `submit`, which waits for two evaluations | 0.10 s | 0.10 s | 0.10 s |
| All pages | 5 ms | 0.17 s | 1.6 s |
| All full pages | 22 ms | 2.4 s | 9.9 s |
| **Commands, from launch to exit** | | | |
| `status`, `best`, `top`, `get`, `submit` | 0.25 s | 0.26 s | 0.30 s |
| `export` through one peer | 0.7 s | 3.6 s | 13 s |
| `export` from stopped peers' disks | 0.6 s | 3.1 s | 5.8 s |
| `best`, `top`, `get` from a finished ring's disks | 0.23 s | 0.38 s | 0.9 s |

A command spends 0.16 s on starting Python and its imports. Paging is held back by the [share of a core](../docs/cluster.md#who-can-do-what) that a peer gives its
clients. `export` also scores each of its `--top` candidates again, one after another.

These are one or two runs each, on 2 cores:

| Command | Small input | Large input |
|---|---|---|
| `data check` | 0.7 s for 5 Garmin logs | 3.3 s for 300 generated logs; 5.2 s for one of 500,000 rows |
| `predict` | 0.5 s for 5,000 rows | 3.5 s for 500,000 rows |
