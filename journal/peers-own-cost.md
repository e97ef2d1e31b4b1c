# What a peer's own loop costs

## The problem

Once workers and leaders were cheaper, the peer's own process was the largest part of the waste. A prototype in which workers breed and insert through shared memory spends a tenth as much there. The question was which part of that gap can be had in the real peer.

All figures are of real peers with 25 KB weights and ten leaders, so that the copies of leaders hardly count. A *point* is 1% of the cores.

## Where it goes

One-core peers at 50 ms, in microseconds of the peer's process for each evaluation. The parts were timed by the thread's CPU clock around each task and callback, on a busy machine.

| Part | A queue of about 33 children | One child waits (`lookahead = 2`) |
|---|---|---|
| Taking results in, and ordering children | 160 | 1,130 |
| Reading the workers' replies | 55 | 350 |
| Datagrams received, most of them claims | 80 | 370 |
| Commits, deltas and copies, in the loop | 105 | 140 |
| Polls, the census and all other chores | 90 | 130 |
| The event loop and its wake-ups | 135 | 390 |
| The disk's and the history's threads | 185 | 300 |
| The prototype, loop and disk together | 65 to 80 | |

**The roofline is the cache, not the instructions.** The loop makes about 500 calls for each result with a queue, and 1,500 without. Warm, a call takes about 0.1 µs. Here it takes over 1 µs, since an evaluation has emptied the caches before every wake-up.
Three quarters of the samples of `perf` are outside the kernel, and no symbol but the interpreter's own loop has over 3%. So the cost is the number of wake-ups times the code that each touches, and no one function is worth a native module.
A child that is bred just in time takes three wake-ups of its peer and one of its owner, about 2.3 ms in all. That is 4.5 points at 50 ms, and would be 0.3 at 0.8 s.
With free evaluations the caches stay warm, and the profile is as flat: the largest parts are insertion into islands (13%), and the known ids and the posting of orders, at 5 to 8% each.

## What was tried

| Change | Result | Verdict |
|---|---|---|
| Save the ids that are new, not the whole table | 30 to 35 ms a save became 1.3 to 1.8 at 0.8 s, and 50 to 57 became 9 at 50 ms. That is 0.1 and 0.14 point | Kept |
| Chores wait for the beat of 2 s | 4.6 and 5.4 ms an evaluation at 0.8 s, against 4.6 and 4.6 | Not kept. Results wake the peer each second anyway, and all such chores take under 0.05 point |
| Queue a child while its claim travels | See below | Not kept |

No short benchmark shows the first. The table of known ids is full only after 200,000 of them, which takes from an hour to most of a day. `python -m studies.speed.known_saves` times it; the figures are of three runs in turn on an idle machine.

## A piece of the other path

The prototype's children are a quarter as stale, since a worker has them in hand while their claims travel. `studies/speed/queued_claims` does that in the real peer: a child joins the queue at once, its claim goes as a notice, and a refusal takes it back. The queue can then be one look shorter.

Three runs of each in turn, on an idle machine. Staleness is the children that each evaluator's share of the ring has bred between a child's breeding and its evaluation.

| Case | Points | With the piece | Staleness | With the piece |
|---|---|---|---|---|
| Four one-core peers, 50 ms | 2.05 to 2.20 | 2.16 to 2.25 | 32 | 22 |
| The same, one child waits | 5.24 to 5.34 | 4.83 to 4.99 | 1.3 | 1.3 |
| Peers of 6, 1 and 1 cores, 50 ms | 1.42 to 1.68 | 1.43 to 1.58 | 22 to 32 | 22 |
| Four one-core peers, 0.8 s | 0.80 to 0.96 | 0.77 to 0.92 | 5.8 | 4.8 |

Nothing was evaluated twice. I expected it to save a third of the loop where one child waits, as it spares a reply and a wake-up. It saved 8%: the work moves to the wake-up before, and is as cold there.
Shortening the queue without it gave the same staleness, with 25 wake-ups a second in place of 20, on a machine too busy to compare their CPU.

It was not kept. It saves nothing with a queue, and the wide island's children have no queue to wait in. It would also make a granted child revocable, which restarts and the owners of claims rely on not to happen.

## What is left

Workers that breed and insert by themselves were not tried in the real peer. They would remove most of the first two rows of the table, which are a quarter of the peer's cost with a queue and half without, and some wake-ups. Much of the rest is the price of the promises, which the prototype does not keep: it has no membership, polls, archive or replicated claims.
