# What grows in a peer, and where it stops

[An hour of churn](long-run.md#an-hour-on-one-machine-with-one-command) took a peer from 75 to 91 MB, and it was still rising. To trace that we ran the same scenario faster, and read
the peer, its host, its HTTP server and the launcher for whatever grows with time, results, requests, restarts or former members.

## The run

Five real peers at `4d32dd1` ran for 76 minutes on two cores, which tests shared. They made 893,000 evaluations that **slept** 8 ms, with 2 KB of weights, under about 40 requests a second. There were 170 faults, and 34 machines were replaced.
The budgets were 4 MB for the archive and 2 MB for the history. Two peers never restarted. Every 90 s a fork of each counted its objects, the sizes of every collection, and the allocators' figures, so counting cost the peer no memory.
No checker judged this run.

| Median from minute, MB | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 |
|---|---|---|---|---|---|---|---|---|
| In use, by Python's allocator and by `malloc` | 52.1 | 56.1 | 57.9 | 61.8 | 62.9 | 62.8 | 62.7 | 63.1 |
| The same, at the other peer | 52.0 | 56.2 | 57.6 | 61.4 | 63.2 | 63.1 | 62.8 | 63.3 |
| Of that, known ids | 7.0 | 10.0 | 10.3 | 13.6 | 13.9 | 14.0 | 14.1 | 14.1 |
| RSS | 90.8 | 104.4 | 102.9 | 111.8 | 109.2 | 111.7 | 112.6 | 115.7 |
| RSS of the other peer | 90.4 | 101.0 | 101.5 | 107.6 | 107.5 | 109.0 | 113.5 | 117.2 |
| The first peer's folder | 28.2 | 31.5 | 34.7 | 37.9 | 39.4 | 41.2 | 41.9 | 42.8 |

**The rise is the table of known ids, and it stops at 14 MB.** It has two dicts with an entry for each of 65,536 buckets, and in a small ring under churn a peer comes to hold them all. At 200,000 ids the oldest go to disk. Buckets then
leave and enter the dict, which doubles once. The earlier run ended before that. Memory in use was flat from minute 40.

**RSS was not flat.** It also counts 31 MB of libraries, and free room that the allocators keep from the largest burst so far. One peer's arenas grew by 10 MB at minute 74 while nothing more was in use, which took it to 128 MB.
We did not find what made that burst.

The folder has 18 MB of write-ahead log and 4 MB of history. The database was still growing, with known ids and acknowledged submits. Both have limits that this run did not reach: 16 million ids, and the archive's budget in every segment.

A launcher whose peers were killed 111 times in 19 minutes went from 52.0 to 52.3 MB, most of it in the first 7.

## What had no bound

- [Nodes that a peer had left behind](bugs/peer-keeps-the-nodes-that-it-has-left-behind.md), and other cyclic garbage.
- [The list of retired peers](bugs/config-names-every-peer-that-was-ever-retired.md).
- [Small files of the history](bugs/small-files-of-the-history-pile-up.md), and notes about them.

The long run was made before these fixes. Only the first was measured again on real peers.

## What is left

| What | Grows with | Up to |
|---|---|---|
| Labels of entries | Leaders and submits | One for each 4 KB of the archive's budget, and spare copies |
| Two caches of summaries | Reads | 1,000 each; 1.1 MB in this run |
| Keys of other processes | Restarts | 8,192 |
| Results of refused submits | Submits | 64 MB, which `init`'s estimate leaves out |
| Tables of failures on disk | Former members that had failures | No limit: one small file each, on two peers |
| An evaluator's digests of data files | Edits of those files | No limit: one entry for each edit, until the worker is replaced |
