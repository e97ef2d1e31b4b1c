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
