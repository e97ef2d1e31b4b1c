# Workers that breed and evaluate by themselves

Two designs were tried in the real peer, and neither was kept. Both are in "Try workers that select, breed, evaluate and insert through shared memory, in the real peer".

## The problem

A prototype in which workers select and insert through shared memory made 184,000 free evaluations a second, where the product made 33,000. [Selection alone in the workers](cheap-evaluations.md#designs-that-lost) had gained 11%, but kept two orders for each child.
And with the [wide island](wide-island.md), each child is bred just in time, which takes two orders and a claim.

## The trial

Once the islands are full, the peer posts no more orders. A worker draws parents from a shared table, breeds a batch, drops repeats by a shared filter, and sends the ids. It evaluates the batch two turns later, when the verdicts have come, and inserts its results itself. Its guards and its spool are the real ones.
The peer keeps the real claims, history, leaders, commits and copies, and reads the table once for each commit. The trial has no failures, budget, restart, lineages, sheltered islands or wide island, so it is an upper bound.

These are three runs each of `studies.speed.cheap`, for 4 s after 11, on 8 cores of an idle machine with other studies on its other cores.

| | Free, thousands a second | Loops + others, µs | Goodput at 1 ms, % |
|---|---|---|---|
| 0.5.0 | 16.6, 17.2, 17.4 | 78 + 370 | 67.7, 66.7, 68.6 |
| The product | 28.6, 27.8, 35.1 | 57 + 112 | 82.3, 83.2, 86.0 |
| The same without the wide island | 31.9, 24.2, 37.2 | 50 + 119 | 85.3, 85.2, 86.3 |
| The trial, batches of 32 | 32.1, 37.2, 37.5 | 43 + 103 | 84.1, 83.1, 83.3 |
| Batches of 100 | 53.2, 42.0, 47.0 | 32 + 98 | 85.3, 83.4, 85.0 |
| Target | 55 | 145 in all | 90, or 110 µs in all |

**It gains nothing at 1 ms.** Free evaluations gain half with batches of 100, but a worker then has 300 children under way, and [stale parents are dear](orders.md#search-quality). Even so it misses the target.

We had guessed that the orders were what kept the peer from the prototype's 5 µs. But the first loop stayed 72 to 80% busy without them. In a profile of the trial, claims and their datagrams were about half of it, and the rest was history, leaders and commits, most of which the prototype lacked.
The workers are the larger part, and hardly changed. Of one's time, 28% goes to the guards around user code, 17% to hashing and encoding children, 13% to fresh copies of the parents, and 7% to the spool.

So what stands in the way is about 100 µs in workers and threads, and 30 in the loops, against a roofline of 45 in all. No part of either is over a sixth. Only native code for the worker's whole step would halve it.

## One order that breeds and evaluates

With a batch of one and no wait for the verdict, the same trial is an order that breeds a child and evaluates it while it is claimed. At 50 ms, burnt, with peers of 6, 1 and 1 cores:

| | Goodput, % | Repeats, % | Loops, µs an evaluation |
|---|---|---|---|
| Just in time, with all children for the wide island | 93.8, 94.1, 94.8 | 0 | 1,900 |
| One order, claimed meanwhile | 94.6, 95.5, 95.8 | **1.8, 1.0, 1.1** | 1,070 |
| One order, which breeds the next child before it evaluates this one | 96.4, 97.2, 97.4 | 0 | 930 |
| The queue of the other islands | 97.8, 97.1, 97.8 | 0, 0.3, 0 | 490 |

One order gains 1.4 points, but makes ten times the repeats that are allowed, since a refusal comes too late to stop user code. Breeding one ahead gains 3 points, but every parent is then a whole evaluation older, which is what the wide island is there to avoid.
Just in time, the 6 points that are lost are 5 of CPU and 1 of waiting. So hiding the claim was aimed at the smaller part.

## The idle cores that were not

`studies.answer` had shown cores 84% busy at 50 ms, and we blamed the round trip. By quarters of a second, the simulated cores were 98% evaluating and 2% breeding from the second quarter on. The study's clock starts at the check of the reference, 0.4 s before the first child, and the whole search takes 5 s.

With weights of 25 KB they were 72% busy, for another reason. A peer that has not yet had a result copied may have only 1 MB uncopied, which is 13 results. That copy waited for the next round, so all evaluators idled for 1 to 2 s after each start. It is now hurried. On 64 simulated cores `nk` takes 5, 6 and 7 s, where it took 7, 8 and 8.
Hurrying results of any size failed four tests of narrow links, in which copies became up to 20 s old. So those of 100 KB or more still wait.

## The release

`studies.speed.cheap` on `4ad5d919`, in turn with 0.5.0, for 5 s after 11. The first three cases ran side by side. The host held the cores back most in this release's second round, which is its worst in each of those. 0.1.0 stopped with an error in this study, even without the setting `founders`.

| | 0.6.0 | Without the wide island | 0.5.0 |
|---|---|---|---|
| Free, thousands a second | 35.0, 21.7, 34.2 | 33.6, 23.3, 36.3 | 16.5, 17.5, 18.3 |
| Loops + others, median µs | 46 + 114 | 48 + 122 | 76 + 359 |
| 1 ms, goodput in % | 82.0, 73.8, 82.6 | 82.2, 75.7, 82.9 | 63.1, 66.2, 68.2 |
| 50 ms | 97.7, 96.0, 98.2 | 97.8, 96.8, 98.0 | 96.6, 97.2, 97.3 |
| 192 of 5 ms, on 32 cores | **41.2, 73.5, 43.1** | 76.3, 70.8, 73.4 | 37.5, 41.4, 42.8, by its own study |
| Its loops, µs | 357, 151, 342 | 145, 167, 163 | 81, 73, 70 |

**With the wide island, 192 quick evaluators have two speeds.** In two runs the loops took over twice as long for each result, and the first was 83% busy. One of those also repeated 0.26%, against a limit of 0.1.
That is what breeding just in time would cost, so the wide island's share was probably still high there. The study does not record the share, so this is not traced. [Earlier runs](wide-machines.md#with-all-of-this-releases-changes) had only the quicker speed.
Three more runs of 20 s after 5 (`02a3c5ff`) had **58.1**, 75.3 and 78.9%, in turn with 68.1, 71.7 and 72.1% without the wide island. The first made 25, 18, 19 and 27 thousand a second in its four quarters, so the slow speed comes and goes within a run.

At 50 ms every version repeated 0.13%, which is one evaluation of the 780 in a window.

## Each change's own gain

Ten commits on the way from breeding to a result each ran in turn with their parent, three times, for 5 s after 10. Four rings ran side by side. The machine grew quicker by a fifth in the last round, so only the pairs compare. Each cell has the three pairs' differences.

| Commit | Free evaluations a second, % | Goodput at 1 ms, points |
|---|---|---|
| `f6b0b2bf` Repeat a record before it is listed | +8, -5, +11 | +2.4, -1.7, +4.3 |
| `bd55a060` Watch calls that touch nothing as one | +6, -13, +12 | +1.6, -2.5, -0.2 |
| `c5f1b2a5` **Trim what a worker does around each call** | +35, +24, +32 | +7.8, +6.1, +4.6 |
| `5baf53a1` **Breed from an island that spans the ring** | +25, +19, +19 | +1.5, +0.7, +0.3 |
| `96079486` Send leaders on the beat | 0, +3, +14 | -0.3, -1.8, +2.2 |
| `47d3824e` Spare system calls on the round trip of one order | -3, +4, +1 | -1.3, -0.1, +1.7 |
| `bccd5c3d` Name an island's best once for each order, and read a spool once | +1, +3, +4 | +1.0, -1.5, +1.0 |
| `4afb98c6` Breed another child while a claim is late | +6, -6, -23 | +2.3, -0.2, +1.6 |
| `f75c635c` Share writes among a beat's leaders, and promote every 10 s at ease | +1, +6, +13 | +1.0, +1.9, -0.2 |
| `be2c1856` Show goodput, and where the rest of the evaluators' time went | 0, +5, -16 | +1.0, +0.6, 0 |

The first can gain nothing, so noise is about 10%, and 4 points. Only the two in bold exceed it. Most of the others were made for 50 ms, where caches are cold, and these cases do not test that. Why the wide island's commit gains was not traced.

**The list misses a gain as large as any in it.** From `96079486` to the parent of `47d3824e`, workers and threads fell from 189 to 98 µs in the median, and the goodput at 1 ms rose from 73 to 81%. Those two did not run as a pair, and the commits between them were not timed.

| What is still missed | Now | Target | Limit | In the way |
|---|---|---|---|---|
| Free: µs of CPU an evaluation | 160 | 145, with no core idle | 45 | [Guards, hashing and copies in the workers](#the-trial). The cores are also only two thirds busy, while the widest loop is 77% busy |
| 1 ms: the same | 220 | 110 | 45 | The same work, with colder caches |
| 50 ms, wide peers: points | 2.0 | 1.1 | 0.1 | [Wake-ups with cold caches](peers-own-cost.md#where-it-goes) |
| 50 ms, under crashes | 4.8 | 2.4 | 0.2 | [3 points without any crash, and 1.1 s for each launch](waste-under-crashes.md#where-it-goes) |
| 0.8 s | 1.07 | 0.7 | Ray wastes 0.9 | [The beat and the poll](leaders-on-the-beat.md#against-050) |
