# One scheduler for each link

Batches and bundles now share one scheduler. **The design's single rule, the earliest deadline first, lost,** and most of the old rules stayed. All figures are simulated, but for the last section.

## The problem

Four controllers decided what a peer sends, and none saw the others' bytes.

| Controller | Bounds | Measures |
|---|---|---|
| `replication/credit.py` | Batches of records, in slots | The time of each receiver's batches |
| `replication/lending.py` | Bundles, in turns by deadline | The bytes that borrowers report |
| `replication/crossing.py` | What goes to other zones | How overdue a payload is |
| `search/window.py` | Leaders on their way | The time to an acknowledgement |

So a bundle of the lowest priority takes the link from a late first copy of records. The receiver has no say at all: in a wave, an heir with an urgent copy coming got 3 of its 14 bundles in 10 s for that copy, and the rest for others.

## The design, as first written

Every transfer is a pull already, so the scheduler grants *bytes to pull*.

1. **One queue for each direction** of a peer's link, and a third for what crosses to other zones. A batch of records and a few MB of a bundle are the same thing in it: a size, a peer and a deadline.
2. **The earliest deadline goes first,** as in `lending.py`: the start of the wait, and a step for each rank of `Priority`. Nothing starves, and `Precedence` becomes one more rank.
3. **The receiver grants first, and then the sender.** A grant that the sender cannot serve within a round trip lapses, so neither end holds the other's window.
4. **One window for each queue,** of the measured speed times a round trip and a small delay. It shrinks as soon as a grant is overdue, without waiting for it to arrive, as in `crossing.py`.
5. **Small payloads go without a grant,** but are charged to the window.

`admission.py` stays, since pacing by age alone left copies 43 s old. It would read the one speed. The other four would go.

## Deadlines alone lost

"Grant batches by deadline alone, in one window" has points 1, 2, 4 and 5 for batches, at the sender. It is about 30 lines shorter than what was kept. It ran once, on the four tests of transfers and nine of a shared link, and was not tuned.

| Test | Limit | Deadlines alone |
|---|---|---|
| The link narrows to a third of the new results: the oldest that the other zone lacks, on three seeds | 15 s | 20, 21, 26 s |
| The results under way need 6 s to cross | 15 s | 37, 37, 38 s |
| Small results, whose writes are hedged | 15 s | 44, 21 s |
| Blobs that a patient transfer gets beside an urgent one | 200 | 601 |

The last row shows the cause. A transfer has one pull under way, so an urgent one is absent from the queue for a round trip after each batch, and the other takes the link then. The first rows were not traced. The likely cause is that the link between zones carries the first copies of *other* peers, whose deadlines no peer can see. It must be left idle for them, which a queue that serves whatever waits cannot do.

## What was kept

`replication/scheduler.py` has one table of flows and one measured speed. It replaces `credit.py`, the lender of `lending.py` and the turns of `crossing.py`.

- A late first copy of records now stops further bundles, and a late bundle shrinks batches.
- The two speeds, the two notions of a slow receiver, and the replicator's two signals of a waiting first copy are one each. `replication/` has 60 time constants in place of 65, and 25 lines fewer, with the fixes below.
- `crossing.py` only measures. `search/window.py` stays: it bounds writes from end to end, with their hedges and the holders' disks, which no sender's link shows.
- The receiver still grants by slots, and not by bytes.

The merge alone gained no speed. It passed 204 of the 206 tests of links and bundles, and the other two showed old weaknesses.

## What the traces found

Several tests had flipped with any shift of the random stream.

| Test | Cause | Change, and its gain |
|---|---|---|
| A smaller side with large weights idles for 10 s | Its outbox held it back until it had counted a majority as down | [The same escape as for copies](bugs/smaller-side-waits-for-its-copies.md). Three of three seeds pass |
| `test_lagging_weights.py`: the finish takes over 30 s | One peer had the last copies. Everyone's fetch slots were taken by fetches that waited in its queue, so new leaders waited beside idle links | While most fetches only wait, one for another lender may pass them. 8 s after the stop, 4 of 19 peers were still busy, where 17 had been |
| A peer makes under 3 evaluations in 30 s on a shared link of 5 MB/s | A link that others keep full never looks quick, so its leaders of 1 MB crossed 8 KB at a time | The window is at least 50 ms of the speed that the last overdue payload got. The least of any peer, on six seeds, went from 7, 5, 2, 1, 5, 6 to 5, 5, 5, 3, 5, 5. Sums and ages are the same |
| `few-exact-ranks` | A payload to a peer that lost power and came back counted as 5 s of congestion, and leaders gave way for 15 s | Only a receiver that stayed up counts. Four of four seeds pass, where at least two failed |
| `test_slow_drain.py` takes over 30 s | Not the links. One of 48 seeds takes 32 s, and the others 22 to 29. Its removal takes 10 s from the wish to the decision, where two other seeds take 3 and 5 | None |

One wrong turn: the window's change first seemed to raise the ring's evaluations from 73 to 116. That run also had a mistake, which lifted the outbox's limit whenever any peer had not been called lately.

## What is left

`test_lagging_weights.py` can still fail by chance. On one seed, a download timed out after the finish. Downloads were waiting for a fetch slot, or in the queue of the one peer that everyone was repairing from, though other sources were named.
A fetch passes the waiting ones only if its *first* source is another lender. That was [fixed later](bugs/download-waits-behind-a-busy-lender.md).

## On real links

A tester ran seven real peers in network namespaces, on three cores, with `tc tbf` on each link in both directions. Children inherit random weights, and take 2 s. At one moment a machine was killed and wiped, one was drained, one got 60 s of grace, and eight submits were sent. Each case ran once.

| Link, weights | The peer with notice | The drain | Entries, with all weights compared |
|---|---|---|---|
| 100 Mbit/s, 8 MB | Left in 22 s | 22 s | 25; none lost or wrong |
| 30 Mbit/s, 8 MB, three zones | Gave up after 43 s, and stayed a member | 70 s | 20; likewise |
| 100 Mbit/s, 30 MB | Likewise | 80 s | 20; likewise |

The submits took 13 to 20 s in the first case. In the others, most were refused, as P1 demands of a holder whose entries need over 30 s. The best never fell. A leaver stops trying at 70% of its grace, so both that gave up left 17 s unused.

`status` gave two bad pieces of advice. It said to wait for a leaver that had long exited, which is mended. And for about 20 s it reported `no_progress`, and advised checking the firewall or restarting, when the links were only full. That advice now names a full link first.
