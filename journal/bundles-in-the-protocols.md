# Bundles in the protocols

## The problem

Weights were part of a record, and so of every island, message and row. At 16 MiB goodput was 60% and a peer took 2.3 GB. At 4 MiB each byte was sent four times, and on 100 Mbit/s links goodput was 3 to 7%.
Large weights are now *bundles*: files that a record only names. This entry is about keeping the promises with the bytes, and not just the names.

## Decisions

Options without figures were judged on paper, and not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the invariant? | In the three places that store a copy: `ArchiveStore.put`, a holder's save of a manifest, and the best. All call one `obtain` | In `Transfer.pull`. Small records also travel inside `Keep` and `Delta`, and migrants and `get` must not fetch bytes |
| Which bundles does a copy of islands need? | Those that the owner lists in the manifest's head. The holder decodes no record, and the collector reads no row | All that its records name. Each migrant would then cost four transfers |
| When does a restored peer get its bytes? | After its report, in the background, and parents first. Meanwhile its head lists them as `lacking`, which holders keep but need not get | Before the report: 8 members of 20 GB would idle it for 21 minutes at 1 Gbit/s. Only when chosen: new holders would never get them, and the copies would die out |
| Who sets priorities? | The sender, whose link is the scarce one. It gives turns by deadline: the start of the wait plus a second for each rank. A turn is a lease, and can be taken back | Credit for each batch, as for small blobs, which puts the loop into every megabyte. Strict priority, which starves |
| Timeouts | None by size. A fetch ends when no byte arrives, or nobody has asked for it for 2 s. A holder answers `Keep` with "coming", which puts off the hedge | Scaling the old timeouts. A hedge on a full link makes another copy, and so a fuller link |
| Garbage | One look at all lists in memory, and the deletion in the same step of the loop. Whatever is between two lists is held | Counts of references, where one missed path leaks for ever or deletes too early |
| Cost to small weights | A body that has a bundle ends with a Boolean, so one byte is tested. The collector sleeps until a bundle is seen | A field beside the body, which changes every row and message |

## What the simulator found

Its bundles have sizes and no bytes. The checker compares every folder with its database throughout a run. `tests/peer/test_bundles.py` shows that it catches a holder that confirms without bytes, a peer that never deletes, and one that gives up what its holders have.

| Wrong guess | What happened | Now |
|---|---|---|
| A sync that fails may fail the job | A disk that was full for 4 s cost a finished leader, and `top` called its ranks exact | It tries for 2 minutes, and the result counts as overdue meanwhile |
| A holder that lacks a bundle of the version that it offers has lost it | It had only moved on, or adopted the state and deleted it. The receiver stored a copy without 13 bundles | The receiver asks whether the sender still holds that version |
| The old best may go once the new one is in memory | The write failed, and after a kill the disk named a deleted file | It goes after the write |
| An owner that has merged a version has it | A replaced process exited with the only bytes of what it had made while cut off | The owner confirms only once it has the bytes, and couriers count as sources |
| After a start it is enough to read the bundles that are named | A damaged database was rebuilt, repair named the old files again, and damaged ones passed for copies | Every file of an earlier process is read once it is named. It still counts until then |
| A result that waits for its sync is not yet the peer's | A peer with a full disk exited with 0, and lost two | It exits as one that could not save |

Of about 120 random scenarios with bundles on up to 7 peers, 3 failed: for the last two rows, and since the check for leaks did not know of refused submits. They pass now. That is a small campaign.

## Keeping a narrow link full

Holders take turns, so each hears of a change every 3 s. Admission allows a backlog of 4 s, most of which was then spent waiting for a turn. Now a peer that admission holds back offers new bundles at once.
Simulated: 4 peers of 8 evaluators, 2 s and 4.2 MB a result, 11.9 MB/s, two seeds.

| | Link in use | Goodput | Oldest copy |
|---|---|---|---|
| Turns only | 74.7, 76.7% | 22.9, 28.9% | 11.3, 12.0 s |
| At once (chosen) | 82.9, 83.9% | 26.8, 32.6% | 11.0, 12.0 s |
| That, and `BACKLOG_S = 5` | 87.5, 88.0% | 28.3, 32.3% | 12.4, 11.1 s |

The longer backlog gained little goodput, and would spend P2's margin in every search.

## On real processes

4 peers of 8 evaluators on 8 shared cores, with slept evaluations of 2 s and 4 islands of 8. Other jobs overloaded those cores. Each figure is from one run of 30 s, and the earlier ones were not measured again.

| | Before | Now | Target |
|---|---|---|---|
| 16 MiB: goodput | 60% | 66%; 72 and 86% with islands of 3 | 97%, missed |
| 16 MiB: a peer's memory | 2,300 MB | 90 MB | 250 MB |
| 16 MiB: submits | Refused | 8 of 8 at `disk_mb = 3000`, and none at 200 | Accepted |
| 4 MiB at 100 Mbit/s: goodput | 3 to 7% | 24%; 21% twice with turns only | |
| The same: link in use | | 82%; 76% twice with turns only | 80% |
| `best`, p99 | | 93 to 198 ms | 50 ms, missed |
| Three copies again; age of a restored state | | 3.5 to 3.7 s; 1.4 to 2.6 s | 30 s; 15 s |

At 16 MiB the protocol was not the limit: a peer had 24 evaluations begun or queued on average, for 8 evaluators. The workers took 212 ms to write a bundle and 231 ms to read one, of which 17 and 24 ms were CPU time.
The same search gives 99.1% in the simulator, where that time is free. It has not been measured on idle cores.

## What holds the disk

The same ring at 16 MiB passed 14.5 GB in 45 s, where its members and their copies need 8.6, and the probe gave up. So a throwaway build had the collector count each file under the first list that named it.
The second column is that run's last 2 s. The third is the same search at 1 MiB, times 16, as the mean of 50 s in which it was level. Each is one run.

| On all 4 peers, GB | 16 MiB | Level, scaled |
|---|---|---|
| Own members | 2.1 | 2.1 |
| Own lineages' bests that are members no longer | 0.7 | 0.8 |
| Copies of those two, on three holders | 8.4 | 8.8 |
| Named by nothing, and spared for two looks | 2.0 | 2.6 |
| The archive | 0.4 | 0.5 |
| Held for a copy under way, the last commit or an offer | 0.6 | 0.4 |
| Pinned for checks. These are hard links, so some are counted twice | 0.5 | 0.5 |
| Drafts | 0.05 | 0.2 |
| Parents of queued children, the spool, the outbox and partial fetches, together | 0.06 | 0.06 |

Nothing leaks, and the last row, which held most of the suspects, is innocent. Two things make most of the excess.

- **Lineages' bests take 3.2 GB with their copies.** A peer keeps 16, of which about 12 had left its islands. They stay, since `lineages` is exact for the leading 16, and `get` serves their weights. But the disk that `try` and `init` advise left them out, though they can double a state of 16 members or fewer. Its upper figure now counts them.
- **Spared files are 2 to 3 s of all that a disk takes in.** That is much only where results are as quick as here. The throwaway build also tried deleting at once what only another peer's copy had named. Spared files fell from 2.6 to 1.4 GB and the whole from 16.0 to 14.8, with goodput at 99% both times. It was not kept: 7% of the disk at this pace, and next to none for real trainings, does not pay for a second rule in the collector and less slack for a peer that has just been given a name.

## `falcon-heavy`, simulated

| | Figure | Target |
|---|---|---|
| P1 to P9 | No breach | |
| Goodput of 6 peers without faults or submits, over 2,400 s | 100.0% | |
| Their mean disk in each 300 s | 5.3, 7.0, 8.0, 8.1, 8.2, 8.1, 8.3 and 8.2 GB, with 4 GB allowed to the archive | Level |
| Goodput with all its faults | 87.9% | 95%, missed |
| Three copies after the zone is lost | 7 s | 30 s |
| The others' goodput falls, after the zone and in the wave | 25 and 22 points | 3, missed |
| Leavers that hand over within 52 s | 1 of 6 | All, missed |

By estimate, trainings that die with their machines cost 5 points, and the check of a machine with an empty disk, which repeats a training, 3 more.
In a smaller wave, leavers were still sending islands at most of their links' speed after 30 s: each wants three whole copies of its own and of three others' on those that stay.
[Heavy waves](heavy-waves.md) has later figures, the roofline, and where the bytes go.

## Left open

- A leaver could go once one heir has its copy, and lineages' bests, which can double a state's bytes, could be fewer.
- Trials' checkpoints are not copied, so a long evaluation still dies with its machine.
- The simulator does not fork a run that has bundles.
