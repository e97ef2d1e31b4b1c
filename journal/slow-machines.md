# Slow machines

## The problem

A dead peer is passed over within seconds. One that was alive but very slow answered just often enough to keep its place, and everything waited for it:

- The three peers whose islands it held slowed down, to keep its copy within P2's 15 s.
- Every poll waited for it, and its own results were always overdue, so no list was exact.
- It took its turns with the token, as an owner and as a hub.
- Its late answers passed for a full link or for lost packets, which lengthened the others' timeouts.

## The options

| Option | Verdict |
|---|---|
| Shorter timeouts, so that it is declared down | Rejected. It refutes each verdict, and on full cores all would declare each other down |
| Each peer judges the others by their round trips | Rejected by reading. Views would differ, so copies would move back and forth, and nobody sees a crawling disk in a round trip |
| It says that it is slow, and the others count it as down | Rejected by reading. The finish, a recovery and a majority all need its answers, so each would stall for as long as it was slow |
| **It says so, stays a live member, and comes last for every job** | Chosen. A place that overlooks the flag is only as slow as before |

The flag is in the peer's row, so all views agree (`peer/membership/slowness.py`). It is set once the loop's lag or the median round trip has been over 0.5 s, or a commit over 1.5 s, for 4 s, and only if that is four times what other peers report.

- **At most a quarter** of the live peers are passed over, so a ring of three passes over none.
- **It is still the last resort.** The only peer of another zone or machine keeps its copies, and is waited for, so P1 and P9 are as they were.
- **It never passes itself over.** Otherwise it and a peer with an older view could each drop a copy on the other's word.
- **It hears each poll and does not answer,** unless a majority needs it. A list then counts it in `unreachable`, as it would a dead peer. A poller that has not heard of the flag sees a live peer that is silent, and calls nothing exact.
- **Its answers no longer count** towards the others' timeouts.

## Results

Eight real peers on three busy cores, with slept evaluations of 0.2 s. Clients ask the healthy seven. These are the 45 s that begin 10 s after the fault, one run each.

| The slow peer | The slowest healthy peer's rate, before and now | Exact lists | Slowest submit | Flag set after |
|---|---|---|---|---|
| 256 kbit/s each way | 71%, 100% | 0 of 83, 164 of 164 | 11.8 s, 1.8 s | 12 s |
| Runs for 50 ms in each 1.55 s | 31%, 100% | 7 of 89, 169 of 172 | 10.3 s, 0.4 s | 6 s |
| Syncs of 5 s | 88%, 98% | 116 of 171, 165 of 165 | 1.4 s, 0.5 s | 8 s |

The peer on the narrow link was at times declared down instead. An earlier run of it had 152 of 159 lists exact, and a submit of 2.4 s.
On cores that other work filled too, the starved peer once took 16 s to set its flag, and its neighbours ran at 81% over the window. It has since asked for all four reports at once, but that load was not staged again.

## What went wrong

- The first version waited 3 s for the others' reports. A peer on 3% of a core needed longer to read them, so it never said that it was slow. It now asks at each look, and uses whatever has come.
- When a delay on all links ended, two peers compared their own last slow calls with the others' first quick reports. The reports of the whole spell now count.
- When all disks had been slow and recovered, the last to end its sync was passed over, and spare copies were made. A slowness that was shared now stays excused for as long again as that sync has taken.
- Submits took 1.1 s, since the search for an earlier result waited for the slow peer. It now leaves that out, as it does a dead one.
- Being spared may be all that makes a narrow link seem well, so each relapse at first doubled the 15 s for which a peer must be. That was removed: a mended peer could stay out for minutes, and the ring must be back to normal in 30 s. The link of 256 kbit/s stayed late by its peer's own copies.

## What is left

- Until the flag is set, which takes 6 to 16 s, the ring suffers as before.
- A search for an id that its holders lack still asks the slow peer, and waits up to 0.7 s for it. So does a submit in a ring of over 32, whose searches share one poll.
- A link that carries its own peer's copies but not the others' has the flag go on and off, every 20 to 25 s.
- A peer that is slow by less than the thresholds, or one of over a quarter, is still waited for.

## On a core that all share

With 48 peers on one slow core, the busiest were four times as late as the median, and up to 12 passed themselves over. Their work then fell on peers that had no time either, and the run never finished on three seeds of three.
A peer whose own core is full now answers that nobody is slow beside it, and the asker then rests. No peer is passed over in that scenario, and two of the three runs finish, though late.

## Checked again

The same three cases on later code, at the same time on three busy cores, one run each. `tests/ring/test_slow_machine.py` keeps the second, without its timings.

| The slow peer | The slowest healthy peer's rate | Exact lists | Slowest submit | Slowest in the first 10 s | Named after |
|---|---|---|---|---|---|
| 256 kbit/s each way | 98% | 158 of 158 | 3.9 s, with a median of 0.4 | 1.8 s | 4 s, as down |
| 3% of a core | 102% | 161 of 161 | 0.7 s | 6.2 s | 8 s |
| Syncs of 5 s | 100% | 160 of 160 | 0.6 s | 1.4 s | 8 s |

The submit of 3.9 s was not traced.
