# The history in blocks

For each evaluation the peer decoded the result, encoded a line of JSON, compressed it at level 6, and compressed it again for its copy.
That took 21 µs a row in all, so 100,000 rows a second would have needed two cores. The aim was 1 µs on the loop, and little more off it.

All times are CPU time on a 32-core AMD EPYC VM with a load of 30 to 50, where a figure varies by up to a factor of two.

## What was built

The loop adds an order's columns to a block, and encodes the block once it has 500 KB or is 2 s old. The thread compresses it, adds a checksum and writes it,
all of which release the interpreter's lock. Copies are the same bytes, so nobody compresses a flood twice.

| Generated rows of five floats and two parents, µs a row | On the loop | Off it | At the holder | Bytes on disk |
|---|---|---|---|---|
| 0.3.0, fed by a like script | 6.5 | 12.2 | 2.2 | 121 |
| **Orders of 50, at 100,000 rows a second** | 2.1 | 1.5 | 0.13 | 96 |
| Orders of 500 | 2.0 | 1.5 | 0.15 | 96 |
| Orders of one, without a pause | 11.1 | | | |
| Orders of one, at 10,000 a second | 15.5 | 4.0 | 0.31 | 99 |

`python -m studies.history flood` repeats the new ones. It times the history alone, without a ring or a network.
**The loop misses its aim.** With warm caches, the best of 15 blocks takes 0.9 µs to add and 0.36 to encode.
Numbering the parents with `dict.fromkeys` and `map` was no quicker than a comprehension (0.40 against 0.36). The next thing to try is that workers send lineages and rounded times.

| One block of those rows, 152 bytes each | µs a row | Bytes a row | Used |
|---|---|---|---|
| zlib, level 6 | 9.1 | 82 | To merge small blocks, once their segment is finished |
| Level 1 | 2.2 | 86 | As a rule |
| Huffman codes only | 1.2 | 94 | Above 4 MB a second |
| None | 0.06 | 152 | When the disk falls behind |

Huffman codes alone cost far more room where structures repeat their keys: a pitch row takes 353 bytes, against 124 when merged and 165 as JSON lines.
The pitch problem never comes near that rate. zstd would probably do better on both counts. It was not tried, since Python has it only from 3.14.

## Damage

One flipped bit in a gzip file cost that copy's 2 MB. Each frame now has a checksum and says which rows of its segment it holds, so a reader finds the next frame,
knows how many rows are gone, and takes them from another copy. Tests flip every byte of a segment, and cut it at every length.
A segment's size is now its count of rows, which lets each holder merge frames by itself.

A frame that is damaged in the middle of one copy is not mended there. Readers and backups take it from the other.

The price is that `zcat` no longer reads the files. Those of earlier releases are not converted, which would hold up a start for tens of seconds. They no longer grow, so they are copied whole.

## Copies of a flood

Copies went every 8 s, and the search slowed once one was 5 s late. In that time a flood makes more than a narrow holder takes in a minute.
In the simulator, a peer makes up to 40 rows a second in files of 10, and its holder takes 10 a second:

| | The most rows without a copy | Seconds of the holder's work |
|---|---|---|
| Offers every 8 s | 473 | 47 |
| A full segment is offered at once | 223 | 22 |
| **And the search waits while four segments have waited for a second** | 109 | 11 |

New segments go to a holder two at a time, so that each is finished before it is rotated away. A full folder declines a segment that is older than all its own, which it would fetch only to delete.

## Forgetting

At 100,000 such rows a second, 200 MB last 21 s. The oldest segments go, the peer says so once, and `evoring history` counts the rows that went.
A sample of the old rows was not kept instead: it would look like a whole history, and mislead whoever counts in it.

## Three weeks

1.2 billion rows of the pitch problem are 149 GB, so 75 peers need 2 GB each, and as much for copies. The default of 200 MB kept two days of that.

| Option | Verdict |
|---|---|
| Fill the disk up to a reserve | Rejected. A quick function on a laptop would write 36 GB an hour |
| A share of the room that is free at the start | Rejected. Several peers on one disk would each take it, and a restart on a fuller disk would delete rows |
| **300 MB for each evaluator, and no growth while under 10 GB are free** | Chosen. It does not shrink then, since whatever has filled the disk may go again |
| Larger segments, to keep the files few | Not needed at 8 evaluators |

Every look at the copies visits every file, so the default stops at 4,000 MB, or 4,000 files with the copies. Four real peers with 2,400 tiny files each took no more CPU than with two (5 to 13%), and the slowest `best` rose from 31 ms to 186.
After one restarted, three of them took 35 to 42% for 10 s. Copying all 4,800 files took under 20 s. Files of full size were not tried, so the repair of a lost disk of 4 GB is unmeasured.
