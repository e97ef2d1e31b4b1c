# Packed claims, and a flood of ids

## The problem

A ring of three is to make 150,000 evaluations a second, and claims have 3 µs an id of that, over the breeder and three replicas.
[Claims](claims.md) had a call, a future and a timer for each id, and cost 52 µs. At that rate the table of known ids outgrows memory
in under two seconds and its 16 million in under two minutes, and each claim then read a row of SQLite.

## What changed

- **A claim is a batch:** the ids of one segment in one string, under one number. The reply lists only the refusals. A batch of 8 or more is always
  answered, since silence takes 0.15 s. Smaller ones still go in notices, so a slow peer sends what it sent before.
- **Only a replica that is asked indexes its grants.** Those that are passed on stay packed until a claim arrives for their segment. They settle by batch,
  4,000 ids in a turn of the loop.
- **A replica never refuses an id to a grant that it holds,** even if it has heard of a rival since. A rival's grant used to overwrite it. Now both
  batches stay and settle, so a refusal would make the id known with no result.
- **Moves to disk are paced,** at 1,500 buckets a second. Faster ids wait in memory, so each rewrite of a row carries more. Beyond 4 million the pauses end, and beyond 8 million new ids are not taken.
- **Look-ups on disk are rationed,** at 2,000 a second, and each one that finds its id earns 2,000 more. If more than 0.05% of claims are for an id on disk,
  the ration grows and all are looked up. If fewer are, leaving them out repeats less than 0.05%. So a finite space still runs out, and an endless one leaves the disk alone.
- **The owner alone remembers a flood that has no repeats:** while the ration is used up, and under 0.05% of claims are for any known id. If that owner is lost, so are those ids.
- The breeder's own memory of ids is two generations of a plain set, in place of a string for each bucket. It holds 4,800 to 9,600 ids, where it held 16,384.
  A peer notes at most 4,000 results a second for [its next start](../src/evoring/peer/search/recent.py).

`status` shows `forgetting` for a minute after a look-up was left out, and for good once an id was dropped. The stored values have not changed.

## Numbers

Three simulated peers claim random ids, 150,000 a second in batches of 300. The figure is CPU time for the whole ring, with SQLite and without sockets or syncs.
The machine's load was 1.5 to 4 times its cores, and each row is one run.

| | µs an id | Ids in one peer's memory at the end |
|---|---|---|
| A call for each id, at 15,000 a second for 10 s, all in memory | 52 | |
| Batches, likewise | 5.2 | 120,000 |
| Batches, paced moves and rationed look-ups, 90 s | 8.3 | 4.0 million |
| **And the owner alone remembers a flood with no repeats, 90 s** | **5.0** | 380,000 |
| The same in batches of 60, 60 s | 8.9 | 1.1 million |
| The same if 0.1% of the ids come again, so that all are looked up and replicated, 30 s | 12.9 | 2.7 million |

A claim of a single id is no cheaper: 75 µs at 3,000 a second, where it was 69. The figures of the old design are a whole run's CPU time, less an idle ring's.

In the last row's run 3 of 4,465 returning ids were granted again. When 0.01% came again, 76 of 648 were, which is 0.001% of all claims.
The longest single claim, settling or copy for a save held the loop for 10 ms. The third row is "Claim, pass on, settle and remember ids by the batch".

Slow rings are as they were. These are three seeds drawn at random (139365, 91879 and 204498), with 40-byte weights. Every run kept every promise and dropped no child.

| Simulated | Measure | Before | After |
|---|---|---|---|
| `kestrel`, 30 peers | Evaluated twice, of 31,632 | 10 | 8 (0.025%) |
| | Messages a peer a second | 12.6 | 12.6 |
| `kestrel-fast`, 8 peers | Evaluated twice, of 124,623 | 20 | 26 (0.021%) |
| | Messages a peer a second | 48.3 | 48.2 |

A harsher run took 15 of 60 peers down and brought them back at once (`kestrel`, seed 785959). Of 20,300, 17 were evaluated twice before and 22 after (0.11%),
and 0.09% and 0.14% in the minute of the rejoin. One seed cannot tell those apart. No child was dropped.

```sh
python -m studies.claims    # also: --batch 60, --again 0.001, --rate 15000 --seconds 10
python -m studies.tradeoffs claims
```

## The miss

The budget was 3 µs, and the best case is 5. We guessed 0.15 µs for an append to a bucket. It takes 0.7, and a search takes 1.0, most likely because 65,536 strings
do not stay in the cache. A profile of the third row's first 20 s gave, in µs: appends at three replicas 2.4, the owner's search 1.6, SQLite 2.0, grants 0.9, and splitting ids 0.3.

| Tried, on 3 million ids | Append, µs | Search, µs | |
|---|---|---|---|
| A dict of `bytes` | 0.70 | 1.03 | Kept |
| A dict of `bytearray` | 0.68 | 1.32 | No gain |
| A list of `bytes` | 0.40 | 0.64 | About 0.7 µs better in all, but 0.5 MB on every peer, although one in a ring of 600 uses 330 buckets |
| A list of `bytearray` | 0.45 | 0.88 | Worse than that |

An array in numpy would search a batch in one call, but the protocols may not load it. A filter in front of the disk would save the last row's look-ups,
at 2 bytes an id in memory. Neither was built. The size of a batch matters more than any of them: at 60 ids, the calls cost almost as much as all the rest.
