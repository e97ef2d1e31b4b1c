# What `resumed` rests on

A database cannot show what it lacks. Other peers can, but not in a ring of one, nor after all have gone down. So a peer keeps a note beside its database, of how much work it has done (`host/witness.py`, `peer/snapshots/witness.py`).

| Option | A full disk | A damaged log | Cost | Verdict |
|---|---|---|---|---|
| Room set aside for the spool | Not after a power cut | No | Up to 64 MB a worker | Rejected |
| A count of commits, in the database and beside it | No | Yes | A page in each commit | Rejected |
| The count of evaluations in the name of an empty file | Yes | Yes | A rename a second, which breaks `cp -r` and `rsync` of a live folder | Rejected |
| That count, overwritten in place | Yes | Yes | 128 bytes a second, and a sync every 5 s | Chosen |
| `recovered` after every power cut of a whole ring | Yes | No | An alarm on every peer after an ordinary fault | Rejected |

The options were weighed by reasoning, and only the chosen one was built.

The note is written after the commit. Written before, it would turn a crash in the middle of any commit into `recovered`.

## The case that remains

Every disk that could save a peer stops taking any write at some moment. The peer evaluates for 10 s more, and waits. Later the whole ring loses power. Every disk and every memory is then exactly as if the power had gone at that first moment, when `resumed` is true. No start can tell the two apart, so only the last option above covers it. Without the power cut, a mark in `/dev/shm` tells of a spool that had stalled.
