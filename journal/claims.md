# Claims: the owner alone, or two of three

## The problem

In `kestrel` 30% of children are structures that some other peer may have bred too. At most 0.1% may be evaluated twice
(1% in the minute when 30 peers rejoin), and none may be dropped. At 50 ms an evaluation, the ring has 1.5 ms of CPU for
each, all peers summed. A claim is the only call that every child makes.

## One call a claim

This is 0.2.0's design. [The hand-over has since gone](#a-whole-run-and-no-hand-over).

The obvious protocol has two messages: "may I?" and, later, "I have the result". Ours has only the first.

- The breeder numbers its claims. Its row in the token's ledger carries one number, below which every claim has been refused
  or has its result safe on another peer. The owner reads that row and turns those grants into *known* ids.
- Until then a grant lapses if its breeder goes down or reboots, so a crash drops nothing. It never lapses for being slow.
- The owner passes its grants to two successors once a second, in batches and with no reply.
- The receiver decides whether it is the owner. A peer that returns serves a segment only once its successors have handed the
  book over, or after 0.7 s. Breeders may therefore disagree about who is up, and still reach one book.
- A claim that nobody answers counts as granted, since a repeat is cheaper than an idle evaluator.

The weak spots are the last second of grants when an owner dies, and the hand-over. A vote should close both.

## Two of three

Commit `f6abe65` has it, and the next commit removes it. The breeder asks the first three live peers of the segment at once.
Two grants win, and one "known" is enough to drop the child. There is no passing on and no hand-over: a replica abstains until
it has fetched the book from the other two.

The vote needs two things that the owner alone does not. Breeders can split the votes, so all but the lowest id give theirs
back and ask again. And a loser must give its votes back, or the ledger would later mark the id as known with no result.

## Numbers

Means over the seeds; both sides had the same seeds, and every run kept every promise. Nothing was dropped on either side.

| Run | Measure | Owner alone | Two of three |
|---|---|---|---|
| `kestrel`, 600 peers, 40-byte weights, simulated, 2 seeds | Evaluated twice, of 433,600 | 57 (0.013%) | 40 (0.009%) |
| | In the minute of the rejoin | 0.010% | 0.003% |
| | Goodput | 99.87% | 99.87% |
| | Messages a peer a second | 19.6 | 24.4 |
| `kestrel`, 40 peers, simulated, 3 seeds | Evaluated twice | 0.005% | 0.007% |
| | Sent, KB/s a peer | 69.9 | 70.8 |
| `kestrel-fast`, 16 peers, simulated, 3 seeds | Evaluated twice | 0.004% | 0.002% |
| | Goodput | 99.66% | 99.66% |
| | Messages a peer a second | 61 | 140 |
| `kestrel-fast`, 8 real peers, no faults, slept, 3 seeds in turn | CPU an evaluation, ms | 1.41, 1.47, 1.35 | 1.57, 1.47, 1.40 |

The drills shared a machine whose load was above its cores, and the spread between them is as large as the difference.

## The choice

The owner alone. The vote does remove about 3 repeats in 10, but that is 4 evaluations in 100,000, from a figure that is already
seven times under its target. It costs 2.3 times the messages at 50 ms, and about 0.07 ms of CPU. That is twice the time
that it saves at 0.8 s an evaluation, and at least 35 times at 50 ms. Nor does the rejoin call for it: the hand-over already
keeps that minute a hundred times under its target.

```sh
python -m studies.tradeoffs claims-600 --seeds 2 --jobs 2    # also: claims, claims-cpu
git archive --prefix=vote/ f6abe65 src | tar x
PYTHONPATH=vote/src python -m studies.tradeoffs claims-600 --seeds 2 --jobs 2 --log vote.jsonl
```

Both sides were measured on top of `a393bd2`.

## A whole run, and no hand-over

A peer remembered 131,072 ids, and three weeks bring it 2 million. A finite space of 200,000 was evaluated again for ever. Each restart
also moved up to five whole tables, and beyond 20,000 grants the oldest became "known" with no result.

| Where to keep 2 million ids, and two neighbours' | Why not, or why |
|---|---|
| In memory, 6 bytes each | 36 MB, and an aged peer took 119 of its 120 MB. |
| A Bloom filter | A false positive drops a child, and none may be dropped. |
| A row of SQLite for each | Telling what a replica missed needs a scan, or a second index by time. |
| **A string for each bucket, oldest first; the last 200,000 ids in memory** | Chosen. What a replica missed is a tail, and two counts give its length. |

Buckets are the id's first two bytes, so they do not depend on the ring's size. A claim reads the disk only once its bucket has overflowed.

With tails to exchange, the hand-over had little left to do, and it is gone: whoever is asked answers, and tells the other two replicas. A peer
that has just started sends claims on for as long as it takes to catch up, 3 s at most. Grants beyond the limit are forgotten, which costs a repeat.

| Simulated | Measure | Hand-over | None |
|---|---|---|---|
| `kestrel`, 40 peers, 3 seeds | Evaluated twice, of 42,700 | 4 | 4 |
| `kestrel-fast`, 16 peers, 3 seeds | Evaluated twice, of 261,700 | 8 | 15 (0.006%) |
| Both | Goodput | 99.64 to 99.87% | 99.63 to 99.87% |

The right column includes the [checks of the fitness](one-fitness.md), as they then were. Nothing was dropped on either side. The two are "Verify each
peer's fitness, keep the budget, and remember a whole run" and its parent.

One real peer ran the space of 200,000 out with 23 repeats. In one drill each of `kestrel-aged` with 5 peers and no faults (slept), holding
6 million ids took a peer from 89 to 95 MB of memory and from 287 to 334 MB of disk. Small rings are the worst case for memory, since each peer has most of the buckets.

Since then, [silence grants most claims](quiet-peer.md), and [they go by the batch](packed-claims.md).
