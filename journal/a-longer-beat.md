# A beat of two seconds

## The problem

At 0.8 s an evaluation the ring cost [more than 0.3.0](batches-against-0.3.0.md), where the target was half. [Small patches](fixed-costs.md) had been tried.

We recorded every call in one of three real peers for 20 s, with the thread's CPU clock. Its loop made 2,900 calls of Python a second, in about 1,300 functions, and used 6 ms: 2 µs a call, since nearly every one is cold.
`perf` gave 64% of the process to the interpreter, 19% to the kernel and 2% to SQLite.

| Share of the loop, about | 0.8 s | 50 ms |
|---|---|---|
| Results, breeding and claims | 28% | half |
| The commit and the deltas | 29% | a fifth |
| The heartbeat's poll and census | 22% | a tenth |
| Chores that find nothing to do | 14% | a twentieth |

The profile is flat, so only fewer passes over this code can save much.

## The design

On each even second, the *beat*, a peer commits and sends a delta to all three holders. On each odd second comes the heartbeat.

- **Copies.** Each lacks at most 2 s of results, where the three lacked 1, 2 and 3 s. So a lost disk costs 1 s on average and not 0.5 s, and three neighbours that die together 2 s at most and not 3.
- **Replies.** Only one holder, in turn, confirms its delta. A peer thus still sends two messages a second for its copies. A push that is lost shows at that holder's next turn, so its copy can then be 6 s old.
- **Failures.** Between two beats the poll calls every peer, and whoever is silent is checked. The last holder of the token watches the present one. In 16 simulated power cuts among 5 peers, the machine was found out after
  2.48 s on average and 3.02 s at most, against 2.56 and 3.02 s before.
- **Only at ease.** With several zones, large weights, lost packets, a full core, or a holder that takes over 0.25 s, rounds are a second apart as before, and for 10 s after that or after a start. Such rings gain nothing from the beat.

## Each step

Rings of 3 slept peers at 0.8 s and 25 KB, all at once on 4 cores of a busy VM, one run of 60 s. Each row includes those above it. Two equal rings differed by 1%.

| | Loop; other threads, ms a second | Times that the loop ran, a second | All CPU an evaluation, µs |
|---|---|---|---|
| 0.3.0 | 6.72; 1.60 | 17.5 | 7,043 |
| Before | 7.33; 1.97 | 18.2 | 7,860 |
| The beat, with every delta confirmed, and slow results collected only then | 5.99; 1.42 | 14.8 | 6,321 |
| Holders and the margin kept until the members change; one row for a census | 5.54; 1.47 | 13.9 | 6,013 |
| A reply rides on the transport's acknowledgement; removed again | 5.59; 1.46 | 14.0 | 6,042 |

A run of 30 s, which began sooner after the start, gave the beat only 8%: 7,904 and 7,277 µs.

## Stale parents

At first a peer also collected slow results and bred only on the beat, so a child was bred 9 children ahead and not 6. We undid that, since it harmed the search.
`studies.widths` with its one peer forced to be at ease or not, simulated, 3,000 evaluations of 0.8 s, 10 seeds. Mean loss and its standard error:

| | Every second | On the beat |
|---|---|---|
| Ellipsoid, 8 evaluators | 1,277 ± 170 | 1,709 ± 140 |
| Hills, 8 | 0.290 ± 0.013 | 0.375 ± 0.011 |
| Ellipsoid, 64 | 3,220 ± 210 | 3,667 ± 240 |

## All together

Slept rings of 3, the builds side by side, two runs of 40 s. CPU an evaluation, in µs, with the workers':

| | 0.3.0 | Before | After |
|---|---|---|---|
| 0.8 s, with breeding on the beat (`6c6c6493`) | 7,249; 7,193 | 8,061; 7,755 | 6,314; 6,215 |
| **0.8 s, as kept** | 7,354; 7,262 | 8,191; 7,772 | 6,589; 6,565 |
| **50 ms, as kept** | 1,343; 1,348 | 1,310; 1,332 | 1,210; 1,252 |

So 0.8 s gained 16 to 20%, and 50 ms 6 to 8%. Pushes were not timed by themselves.

In three seeds of a simulated `kestrel` of 24 peers with light weights, 0.12, 0.04 and 0.02% were evaluated twice, against 0.07, 0.02 and 0.04% before. **The first misses the target of 0.1%.**
A restart from a copy lost 1.6 s of work at most, against 0.8 s.

## What failed

| Tried | Outcome |
|---|---|
| The rider (`46b53519`) | One datagram fewer for each delta, and no gain. The second datagram of a wake-up is already warm |
| The beat for all rings, with every holder served each second under pressure | Five simulated tests of narrow links and zones had copies 15 to 31 s old |
| Slow results collected on the beat, whatever the rounds | A swamped peer held children ahead for longer, and a narrow link carried fewer results |
| Chores on the beat, and heartbeats between, in all rings | Behind a link that suddenly narrows, a zone fell over 15 s behind at four of six bandwidths, against one before |
| Collecting results of 50 ms once a second, and not twice | 1,113 µs against 1,241, in one run. Not kept: parents would be twice as old, and we have not measured what that does to a search |
| Collapsing the heap into huge pages, with `MADV_COLLAPSE` after the start | 10% and 5% in two runs. Not kept: it needs Linux 6.1 and a walk of `/proc/self/maps`, and trimming the heap works against it |
| `malloc` for all objects, with glibc's huge pages; without them | 1% and 9% worse |

That case, which is [open](bugs/congested-link-starves-the-other-zone.md), is chaotic: the six bandwidths were within 2% of each other, and moving any timer gave ages from 11 to 47 s.
A drain on slow disks likewise took 26 to 33 s before, by the moment at which they became slow, and its test allows 30 s. That test failed until a peer had to be calm for 10 s, and kept its old timers meanwhile.

We had expected the beat to save a third. But a second delta in one wake-up costs most of what the first does, and the heartbeat became only an eighth rarer.

## Parcels

With cheap evaluations, leaders' writes come in bursts of hundreds of datagrams. After the first, small messages for one address now share a datagram (`host/network/packer.py`).
In its test, 353 messages take 10 datagrams. A calm peer has no such bursts. Its gain in CPU has not been measured by itself.

## The roofline

A prototype with commits, deltas and claims alone uses [1.2 ms an evaluation](fixed-costs.md). The peer still makes 2,000 calls a second, so **the target of half is missed**.
The beat cannot grow, as a copy may lack only 3 s, nor can the heartbeat, because of P8. What is left to try is an outcome and a census that ride on the next poll when nothing has changed, and history rows that travel in the deltas.
