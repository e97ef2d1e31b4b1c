# A wave of notice on starved cores takes the majority with it

**Open.** With [48 real peers on 3 cores](../falcon.md#what-is-still-missed), 2 of 18 leavers left in time. Nothing acknowledged was lost, but the run could not finish without `recover`.

## In the simulator

16 peers of the scenario `calm` share one core, with no clients, and nine get 15 s of notice, of which they have 7 s to leave. Waking, callbacks, messages and commits cost a multiple of the simulator's usual CPU time.
Each cell sums seeds 0 to 7: the leavers that left, of 72, and the runs that needed `recover`, of 8. All 96 runs kept their promises. `tests/known_issues/test_notice_on_starved_cores.py` is seed 0 at 14 times.

| Design | 4 times | 6 times | 10 times | 14 times |
|---|---|---|---|---|
| As it is | 72; 0 | 31; 2 | 0; 4 | 0; 8 |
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

My guess was that the leavers resign too late, since [they do so](../next-config.md) in the last quarter of their time. The second row shows why resigning at once does little.
`retire` and the standing order both need a majority of the *members* as well as of the voters (`Config.is_larger_side`), lest a few voters give up the rest. A peer that has resigned is still a member.
So a resignation keeps the quorum, but if half of the members or more miss their notice, only `recover` removes them. The real run seems to be such a case: 16 missed it, of about 30 members.

## What might fix it

- Ending the hub's wait at the first resignation is one condition in `Coordinator._are_others_leaving`. It helps only near the limit, and was not tried on slow disks, where a notice has time for only one removal. So it is not in.
- Members that are leaving and have resigned could be left out of `is_larger_side`. That should remove the need for `recover` whenever the resignations are agreed. It was not tried, and needs an argument for leavers that restart on the other side of a split.
- Neither helps once a single epoch takes the whole notice. That needs a peer that puts agreement before all its other work.
