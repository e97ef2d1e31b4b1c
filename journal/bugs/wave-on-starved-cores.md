# A wave of notice on starved cores takes the majority with it

**Fixed where the ring can agree on one epoch before the leavers are killed, and open otherwise.** With [48 real peers on 3 cores](../falcon.md#what-is-still-missed), 2 of 18 leavers left in time. Nothing acknowledged was lost, but the run could not finish without `recover`.

## In the simulator

16 peers of the scenario `calm` share one core, with no clients, and nine get 15 s of notice, of which they have 7 s to leave. Waking, callbacks, messages and commits cost a multiple of the simulator's usual CPU time.
Each cell sums seeds 0 to 7: the leavers that left, of 72, and the runs that needed `recover`, of 8. All 96 runs kept their promises. `tests/peer/test_notice_on_starved_cores.py` is seed 0 at 14 times.

| Design | 4 times | 6 times | 10 times | 14 times |
|---|---|---|---|---|
| As it was | 72; 0 | 31; 2 | 0; 4 | 0; 8 |
| Leavers resign their votes at once | 72; 0 | 33; 0 | 0; 4 | 0; 8 |
| The hub stops waiting for other leavers once one has resigned | 72; 0 | 44; 0 | 0; 4 | 0; 8 |

So a lack of CPU is enough to cause it, with quick disks. Whether the shared disk added to it among the real peers is not known.

## The cause

Leaving takes an epoch, a hand-over and a second epoch, one after another. All three slow down with the core, and the notice does not. Three single runs show where the time goes.

| Cost, seed | What happened, in seconds after the notice |
|---|---|
| 6 times, 1 | Eight had handed over by 6.7, and six had resigned by 5.5. The second epoch began at 7.8, after their time was up, and they exited in the middle of it. On a full core the hub waits up to 2 s for the other leavers, even when some have resigned |
| 10 times, 0 | The first step took two epochs, and ended at 4.5. The hand-over was not done at 7. The resignations were agreed while the leavers were saving, so all 7 voters were up. But they were 7 of 15 members |
| 14 times, 0 | The first epoch alone took until 6.4. The resignations were never agreed, which left 7 of 16 voters |

My guess was that the leavers resign too late, since [they did so](../next-config.md) in the last quarter of their time. The second row shows why resigning at once does little.
`retire` and the standing order both needed a majority of the *members* as well as of the voters (`Config.is_larger_side`), lest a few voters give up the rest. A peer that has resigned is still a member.
So a resignation keeps the quorum, but if half of the members or more miss their notice, only `recover` removes them. The real run seems to be such a case: 16 missed it, of about 30 members.

## The fix

1. **Those that stay may retire a member that had notice and has lost its vote,** without counting it (`Config.may_retire_others`).
   Two sides still cannot both retire, since each needs a majority of the voters. The majority of the members only guards against a few old voters who take a split for a loss, and these members announced that they would go.
   One that restarts behind a split is retired like any member of a smaller side, and brings its results when it returns. Drained members have no deadline, so they still count. The finish counts everyone, as P7 demands.
2. **A leaver loses its vote in the epoch that takes its segment,** if three voters that are up stay (`can_vote_alone`). Otherwise it resigns late, as before, so that a staggered requeue does not end with one voter.
3. **On a full core the hand-over waits until that epoch is transferred,** since it competes with the one round that still needs the leavers.

Runs that needed `recover`, simulated:

| Design | 6 times | 10 times | 14 times |
|---|---|---|---|
| Before, from the table above | 2 of 8 | 4 of 8 | 8 of 8 |
| 1 alone | 1 of 6 | 0 of 6 | 5 of 6 |
| 1, and every leaver wishes to resign at once | 0 of 6 | 0 of 6 | 0 of 6 |
| 1 and 2 | Not run | Not run | 2 of 6 |
| **1, 2 and 3** | Not run | Not run | 0 of 9 |

The third row was rejected because of the requeue. At 14 times the transfer ends just as the leavers exit, so the last three rows may differ by chance.
Resigning early had seemed useless only because it was tried without the first change.

The checker demanded a majority of all members for a retirement, and now allows what the first change does.

## When one epoch takes the whole notice

At 20 times, a round took 5 to 7 s even before the notice, since votes queued behind deliveries and repair. The epoch was decided 13.5 s after the notice, just as the leavers exited, and its joint round then had no majority.
`peer/reconfiguration/last_votes.py` replaced the third change with two others. The second of those has since been removed.

4. **On a full core, copies wait while the ring still needs a wave's votes,** for at most 15 s. Changes of islands go on (P2).
5. **A peer that has saved everything stays for a change that is under way,** if the others would have no majority without those that have notice. That lasted for at most 8 s beyond its time to leave.

| Runs that needed `recover`, at 20 times, on machines that live for 15 s | Of 8 |
|---|---|
| Before | 8 |
| 4, at the leavers only | 7 |
| 5 alone | 7 |
| Both of those | 3 |
| 4 at every peer, and 5 | 0 |

A shift of timing then failed one seed. Its leavers had slept through 4 s of their notice before they asked to leave, since their pause grew with the load. That first pause no longer does.

At 4 times, all 36 leavers of four seeds leave, as before. At 6 times 9 of 36 do, where 10 did.

## Why the fifth change was removed

A second model checked that result. The 7 s to leave stand for a grace of 10 s, after which a launcher kills its peers, but the simulated machines lived for 15 s. The fifth change used those 5 s.
With the kill at 10 s, all of six seeds need `recover` at 20 times, with changes 4 and 5 or without. At 14 times none does.
The change also broke the default grace on an idle core: a simulated peer exited after 22 s of 20. A launcher then warns that results may be lost.

`8393568c` ends the wait at 84% of the grace. It saved none of the six seeds, so the wait was removed. `tests/peer/test_exit_without_a_majority.py` fails with the unbounded one.

Twelve real peers then shared one core with busy loops, on a machine that had other work. Seven got SIGTERM, and SIGKILL at the end of their grace. The cells count the runs in which the other five kept a majority.

| Grace, busy loops | Changes 1 to 3 (`38be3ae7`) | With 4 and 5 | With 4, and 5 bounded | **With 4 alone** |
|---|---|---|---|---|
| 10 s, 12 to 35 | 6 of 6 | 6 of 6 | 6 of 6 | Not run |
| 10 s, 45 and 60 | 0 of 2 | 2 of 2 | 0 of 2 | Not run |
| 10 s, 150 | 0 of 1 | 0 of 1 | 0 of 1 | Not run |
| 20 s, 25 and 50 | 2 of 2 | 2 of 2 | Not run | 2 of 2 |
| 20 s, 70 and 90 | 0 of 2 | 1 of 2 | Not run | 2 of 2 |

So the fourth change seems to help: at 45 to 90 loops, in the rows where the earlier code failed all four runs, the designs that have it kept five of eight. The runs are too few to tell those three apart.

## What is left

Both have an expected failure in `tests/known_issues/test_notice_on_starved_cores.py`.

- **Leavers that are killed before one epoch is agreed take the majority with them.** No design can do without one round to a majority.
- **On a starved core, a peer that could not leave overruns its grace.** In every run of the table, all seven were still running at its end, on the earlier code too. The last copy may take 3 s, and on a core that was merely full, seven peers took 2 s to exit.
  Cutting that copy to 1 s let 9 of 54 simulated leavers exit in time at 14 times, where none had, and none of seven real ones beside 12 loops. It was not kept, since it takes time from the last copy of a machine that is about to go.
  A later trace at 14 times showed what that time buys: when their time to leave ended, eight of nine had their last results on no peer that stays.
  [Waiting for only one such copy](wave-on-starved-cores.patch) let two of the nine exit in time, and was not kept either. The others could keep the grace only by giving up that copy.
