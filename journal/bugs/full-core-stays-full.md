# A full core stayed full after its overload had ended

**Found by** the outside check: `crowded-reads` has 32 peers on one core, and `crowded-rejoin` 48.

**How it showed.** Over 30 s after the last fault, reads were refused, no rank was exact, and healthy peers were declared down. In the worst run that lasted to the end, 125 s later. It went on with no evaluations at all.

**Cause.** No one commit brought it: `ec17ae2` and `5e82435` also called too few ranks exact in `crowded-reads`, in three runs of three. `ec17ae2` kept its progress in `crowded-rejoin`, in one run. The profile is flat. A request costs about 0.8 ms here,
as the peers empty each other's caches, so the calm ring takes 90 to 100% of the core. Any work that a delay causes then keeps it full:

| What fed it | Evidence |
|---|---|
| A peer counted as overloaded only after two long lags in a row. On a full core they alternate, as in 128, 10, 73 and 2 ms | The sign was on for 10 to 90% of a collapse. While it was off, readers asked more hubs and polled by themselves: 420 quorum requests a second, for 25 reads |
| Late answers counted as lost packets | Up to half of the peers believed in a loss. They skipped the committee, repeated calls, and copied entries in pieces |
| A thread that waits for the GIL wakes every 5 ms, while its holder waits for the core | The disk threads were switched in 3,076 times a second, and took 22% of the core. With an interval of 100 ms, 720 times and 12% |
| Heartbeats were spaced by half the slack | They came every 2.5 s, and a list is exact for 3.3 s from the start of its poll |

**Fix.** A peer is *crowded* while the mean of its last 8 lags is over 20 ms. It then counts no timeout as a loss, starts no fall-back of its own, gives a suspect twice the pings, and promotes leaders every 10 s. The hub halves its rounds, and
heartbeats keep their pace up to a slack of 1 s. Over 50 ms, a peer breeds no slow evaluation ahead, which halved the evaluations of a collapse. The GIL's interval is 25 ms.

Three runs at the same time on neighbouring cores, with slept evaluations, an interval of 100 ms and an early form of the rest:

| `crowded-reads` | Reads answered 30 to 35 s after the overload | All ranks exact again |
|---|---|---|
| Before | 50 of 127 | Never |
| The GIL's interval alone | 89 of 118 | After the stop, 80 s later |
| With the rest | 129 of 129 | After 33 s |

**Test.** `tests/peer/test_full_core.py`. The GIL's interval, the spacings and the pings have none.

**Cost.** On a crowded peer a read of the best waits up to half a slack longer, a leader is archived up to 8 s later, and a silent machine takes twice the pings to find. A thread that computes can hold up the loop for 25 ms at a time.

**Tried and failed.** Breeding nothing while a result is late did not help simulated seed 42512890, whose jobs are all queued before any sign of load, and it could idle a peer. Spacing reads by three slacks changed nothing in the simulator.

## A late result passed for a new one

In two runs an exact list lacked a result that was 5.0 and 5.1 s old. A result's 1.5 s counted from when the peer heard of it, and an evaluator at nice 10 can wait long for a full core. A crowded peer now counts from the end of the
evaluation, and has a late result synced at once. A result that is still with its evaluator after 1.7 s cannot be seen at all.

In a later run of `crowded-reads` on a shared core, seven exact lists lacked three results that the fitness function had logged 5.0 to 6.0 s before. By their `cost_s` in the history, the starved evaluators returned from that function only 2.6 to 3.0 s after it had written its line.
So no list was over 3.3 s behind a finished evaluation. The outside check counts from the line, and calls that a breach. An evaluator that starves just after the return would cause a true one, and looks the same to its peer.

## What is left

Both scenarios still fail when other jobs load the machine, even on a core of their own. The same ring was then far slower from one minute to the next, probably as cores share hardware. No run had an idle machine.

| Runs of each, at a load of 4 to 12 a core, with the ring's own | Before | With the fix, or nearly all of it |
|---|---|---|
| `crowded-reads` | 1 of 6 passed. Four also broke progress | 0 of 3 passed: 10, 194 and 131 lists had too few exact ranks. One also replaced the token |
| `crowded-rejoin` | 1 of 3 passed | 0 of 2 passed: 93 and 20 of 734 reads were refused, and 15 and 1 peers were idle |

One more run of each, on `c7c440a` and on cores that nothing else used, failed too: 86 lists had too few exact ranks, and 43 of 765 reads were refused. `4d32dd1` had failed both on an idle machine.

In the last run of `crowded-reads` in that table, lists had one exact rank for 8 s while reads were quick. A new best was submitted about every second, and half of all results took over 0.9 s to get their copies. Probably each poll met an entry
that had settled on only one of its holders. That was not traced.

In `crowded-rejoin`, 16 launches need 14 s of the core, which took them 32 s, and catching up took 9 to 24 s more. The scenario allows 45 s. A peer's launch takes 0.67 s, against 0.42 s for `ec17ae2`.
`tests/known_issues/test_full_core.py` simulates that. It can pass by chance: on `49ccac8`, seeds 3 and 7 of 0 to 8 failed, each with a list that had no exact rank at about 57 s.
