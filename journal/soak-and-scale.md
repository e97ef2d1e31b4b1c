# The soak, ten times the job, and 2,000 peers

## Does anything grow?

An early run saw one ring process go from 70 to 106 MB while its archive took 124,000 tiny entries. An entry now counts as at
least 4 KB of the disk budget, which bounds the index too. But that process also gained 6 MB with its archive flat.

`studies/soak.toml` runs 4 real peers at 1 ms an evaluation (slept), with 1 KB of weights, a budget of 40 MB and 20 requests a
second. Every 30 s one of two peers is killed, and comes back with its disk or without. The sizes are the largest of the two
peers that never restart, each with its evaluator.

| Evaluations | RSS, MB | PSS, MB | Disk, MB | Restart from own disk, s | From a copy, s |
|---|---|---|---|---|---|
| 273,000 | 105 | 70 | 49.6 | 0.51 | 0.54 |
| 546,000 | 110 | 76 | 53.7 | 0.50 | 0.38 |
| 818,000 | 112 | 77 | 55.1 | 0.38 | 0.53 |
| 1,091,000 | 112 | 78 | 55.2 | 0.40 | 0.49 |
| 1,637,000 | 113 | 79 | 55.9 | 0.45 | 0.34 |
| 2,182,000 | 113 | 78 | 56.0 | 0.44 | 0.34 |
| 2,728,000 | 112 | 77 | 56.0 | 0.40 | 0.41 |

Memory stops growing at about 800,000 evaluations, and is flat for two million more. That is when the sets of known ids fill:
131,072 for each of the 4 segments, of which a peer holds 3. They are the likely cause of the 6 MB; we did not profile the heap.
Only records enter a full archive, so the disk still gains a few KB for each of those.

That run has no verdict. The checker took results that the full archive had rightly refused for breaches, and we stopped it.
A second run of 1.4 million evaluations levelled off alike (111 to 117 MB, 55 MB of disk), and showed that the checker
did not know of the 4 KB either. With that mended, it kept every promise that it exercised, over 30 crashes.

## Ten times the job

4 real peers of `kestrel-fast` (slept), with one restart of each kind in 40 s; the mean of 2 seeds. The base has islands of
4 x 200, 2.5 KB of weights, `archive.size` 1,000 on top of 10 MB of history a peer, and 20 requests a second.

| Ten times the | CPU an evaluation, ms | PSS, MB | Disk, MB | Restart, s | From a copy, s | Sent, KB/s |
|---|---|---|---|---|---|---|
| (base) | 2.4 | 68 | 69 | 0.39 | 0.35 | 421 |
| Population | 3.2 | 105 | 227 | 0.51 | 0.85 | 1,007 |
| Weights (and so the history's bytes) | 3.2 | 97 | 318 | 0.38 | 0.47 | 2,705 |
| Archive size and history | 7.8 | 112 | 271 | 0.83 | 0.50 | 1,590 |
| Client rate | 4.2 | 70 | 69 | 0.34 | 0.35 | 419 |

Nothing grows tenfold. The CPU includes the restarts, the repair of a wiped disk and the clients, all spread over only 4 peers,
so it is not the figure that has a target.

## 2,000 peers

`evoring simulate --random 1 --peers N --churn C --measures`, at `c97c68d`: 90 s, small islands, 1,500 bytes of weights, one seed.
Each run also kills 3 neighbours, the token's holders and 30 peers that rejoin at once.

| Peers | Crashes a minute | Crashes | KB/s a peer | of which control | Messages a second | Goodput | CPU to simulate |
|---|---|---|---|---|---|---|---|
| 600 | 3% | 75 | 8.16 | 5.6 | 30.0 | 99.78% | 3 min |
| 2,000 | 3% | 120 | 9.14 | 6.9 | 30.5 | 99.86% | 20 min |
| 2,000 | 10% | 325 | 10.80 | 8.3 | 36.4 | 99.63% | 28 min |

Bytes a peer grow 1.12 times and messages 1.02 times, against a limit of 1.5. Small weights are the harder case, as only control
traffic grows with the ring. All three runs kept P1 to P6. None had a partition, so P7 was not exercised at this size.

## The listing that was not slow

A 600-peer run seemed to need 180 pages and 70 s to list 9,870 entries, and we suspected the guess at a page's span of keys.
Timing each call of the audit showed 5 pages in 26 ms. The report's "185 lists read" counts the clients' `top` calls too.

The 70 s were real, and came before the audit. The simulated operator asked each peer in turn whether the run had finished, and
each `status` waits 0.12 s for a ballot on the best. It now asks all at once, so they share ballots: the run takes 142 simulated
seconds, down from 216.
