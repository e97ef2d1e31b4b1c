# Open failures

All campaigns are simulated. One of a few hundred seeds often passes with a failure rate of 1 in 1,000, and so shows little. Any change to a peer shifts the timing, so replay a seed
on its commit: `evoring simulate --random 1 --seed SEED --timeline`, with `--elastic` for changing members.

[A later campaign](seeds-after-the-link-fixes.md) has uneven machines and poor links.

## The latest campaigns

Of 5,586 fresh seeds, 34 failed. One of them lost an acknowledged entry, and that bug is fixed. Nine are open. The checker finds no lost result in those.
Runs that were cut off when a campaign ended are not counted, so the slowest scenarios are a little under-represented.
The kinds took turns. A seed's remainder after division by 4 gives its options: none, `--elastic`, `--zones`, or both.

| Commit | First seed | Failed, with a fixed roster | `--elastic` | `--zones` | Both |
|---|---|---|---|---|---|
| `5dd78638` | 850000000 | 0 of 385 | 2 of 387 | 3 of 386 | 2 of 387 |
| `c89b6dea` | 851000000 | 0 of 475 | 2 of 475 | 1 of 473 | 0 of 475 |
| `2dce7304` | 852000000 | 0 of 61 | 1 of 62 | 0 of 60 | 2 of 61 |
| `0bfdb552` | 853000000 | 1 of 370 | 4 of 374 | 3 of 374 | 10 of 372 |
| `85469ebc` | 854000000 | 0 of 102 | 1 of 104 | 0 of 100 | 2 of 103 |
| All | | 1 of 1,393 | 10 of 1,402 | 7 of 1,393 | 16 of 1,398 |

### Mended

| Seeds | Cause |
|---|---|
| 853000294 | **An acknowledged entry was lost (P1):** [the last heir trusted a damaged file that it had not read](bugs/heir-trusts-an-old-file.md) |
| 851001765 | [One machine counted as two holders](bugs/former-member-counts-as-a-holder.md), under its old id and its new one (P1). The checker was right. Nothing was lost |
| 850000066, 850000154, 850000498, 850001267, 850001419 | [Migrants that were dropped had displaced a peer's own results](bugs/shed-migrants-take-results-with-them.md) (P2). The last two were traced on their commit, and not replayed with the fix |
| 853001312 | [A large loss was counted a few segments at a time](bugs/large-loss-is-counted-in-steps.md) |
| 853000158 | [The first elites of a run waited for a floor](bugs/first-elites-wait-for-a-floor.md) |
| 854000283 | A false alarm of P7. Before the cut, the ring had bred 99 of the space's 138 structures, and scored the other 39 again for its fork. The checker counted only the bred ones, and was [changed](changed-tests.md) |
| 850001245 | [A stand-in was also let in as a newcomer](bugs/stand-in-is-also-let-in.md) |
| 852000087, 852000119, 853000003, 853000049, 853000135, 853000447, 853000757, 853000859, 853000861, 853000911, 853000999, 853001087, 853001159, 853001339 | The checker demanded exact ranks of a fork that was still importing, which [rightly calls none exact](bugs/importing-fork-calls-ranks-exact.md). It was [changed](changed-tests.md). The last twelve were replayed, and pass with the same histories |

### Open

The first [is fixed since](leaving-with-two-copies.md#stand-ins-of-a-moment). Every link carries 100 MB/s.

| Seed | What |
|---|---|
| 853000666 | **Three peers' islands are in one zone only for 55 to 60 s after the faults (P9).** The weights are 20 MB. One of three zones is lost, and the other two are cut apart for nearly a minute. All three peers then have the same holder in the smaller zone, whose link stays 94% to 100% full. Most other links there are idle for the last 25 s, but nobody stands in for a holder that makes progress |
| 851001546 | **`front` is still incomplete 16 s after a cut has healed,** where the checker allows 10 s. The weights are 1.2 MB. One peer has 39 elites without copies at the heal, and goes on finding more. They rise to 58 before they fall, and the polls find none lacking after 17 s. Its link is 41% full, and why it sends no faster is not traced. The answer is true. The seed passes on `4d895977` and `4eb7e8d5`, where the timing may merely have shifted |

In the others, peers miss their notice, and say so. [Heavy waves](heavy-waves.md) has more on this kind.

| Seed | Weights, notice | What |
|---|---|---|
| 850000321 | 20 MB, 8 and 14 s | Nine peers leave while eleven join. The heirs' links are 85% to 100% full. It fails on `4d895977` too |
| 853000317 | 20 MB, 8 s | Seven leave while seven join. The heirs' links are 75% to 94% full, and those of the two that the checker blames 88% and 97%. It fails on `4d895977` too |
| 854000209 | 20 MB, 8 s | Four leave while four join. The newcomers' links are over 90% full in the last 7 s before the leavers exit |
| 851001281 | 8 MB, 8 s | Five leave just after seven have joined. Two newcomers' links are 99% full. The seed passes on `4d895977`, where the timing may merely have shifted |
| 853000631 | 8 MB, 10 s | The zones have 15, 4 and 1 peers, and the 4 leave. The lone peer is then the only place for a copy outside the large zone. Its link is 98% full, and no other is over 40%. The checker assumes that all heirs share the load, so it may ask too much. It fails on `4d895977` too |
| 852000005 | 20 MB, 14 s | Eight of nine peers leave. The last one's link is 68% full, since the links of two senders are full. Over two thirds of what those send goes to peers that are leaving too. Why they go on fetching is not traced. It fails on `4d895977` too |
| 854000135 | 8 MB, 10 s | Five of nine leave just after a tenth has joined, with round trips of 60 ms between zones. The newcomer's link is the fullest, at 90%. The fetches are not traced |

### Seeds from 771000000

262 scenarios of the four kinds were run on several commits, while slow peers, large indexes and heavy waves were changed. 102 of them were chosen for having bundles and peers that go, and 48 for slow peers or disks. Two fail, and neither loses anything.

| Seed | What |
|---|---|
| 772000008 | **`top` calls too few ranks exact in a calm ring.** The run is noisy, each peer has 16 evaluators, and results outrun the floor. One peer's leaders had waited 1.55 s for their copies, just over the limit. The code before those changes fails too, if the jitter is changed by 1% |
| 774000044, with `--elastic`, 4 to 14 peers | **A drain does not end.** Every disk is damaged twice. The leaver has acknowledged entries whose weights no peer can read, and waits since they may only be away. On `6fd57fa5`, before those changes, it passed once and failed once. So this seed does not replay exactly, which is not traced |

Two more were met while other parts were changed, and failed before those changes too. In `few-exact-ranks` (931007012, with zones), `top` called one rank exact in a calm ring, which is [mended](one-scheduler.md#what-the-traces-found). The other is not traced. In `never-done-after-recover` (1210001031, elastic with zones), peer 9 never reports done.

Both were traced later, on the next seeds:

- **`never-done-after-recover` finishes, 164 s after the stop.** Three peers of one evaluator each adopt the records of seven, in four objectives. The hub grants one of them all, and it repeats three in a row, each with the reference: six evaluations of 30 s. That is the [narrow peer with several objectives](repeated-records.md). Granting each objective to another peer would mend it here, and was not built.
- **In `few-exact-ranks`,** holders in other zones take 2 to 6 s to pull a leader of 1.5 KB, on an idle link, 12 s after a peer lost power. The leader is then rightly overdue. The link probably still counts as congested.

### Seeds from 860000000

Of 5,587 more, 13 failed. The checker finds no lost archived result in them.

| Commit | First seed | Failed, with a fixed roster | `--elastic` | `--zones` | Both |
|---|---|---|---|---|---|
| `107d421d` | 860000000 | 1 of 708 | 1 of 708 | 4 of 707 | 4 of 707 |
| `1b267428` | 861000000 | 1 of 160 | 0 of 160 | 0 of 160 | 0 of 160 |
| `a683253d` | 862000000 | 0 of 530 | 1 of 529 | 0 of 529 | 1 of 529 |

| Mended | Cause |
|---|---|
| 860000938 | `lost_entries` was 10 where 9 were lost. Four lost entries came back near the finish. One count found three of them, and the next, 3 s later, the fourth. The seed passes on its commit with only [the fix by which a recount covers every segment](bugs/large-loss-is-counted-in-steps.md), which also shifts the timing |
| 860001207, 860002131 | A [false alarm](bugs/false-alarms-of-zones-and-full-disks.md) of P9: the first zone had been replaced before it was retired |
| 860001282, 860001682 | A [false alarm](bugs/false-alarms-of-zones-and-full-disks.md): lists were rightly inexact or incomplete, since an unacknowledged leader had lost both of the disks that had room for it |
| 861000308 | A [false alarm](bugs/false-alarms-of-zones-and-full-disks.md) of the budget: a result had waited uncounted for a full disk |

The first three open seeds have [tests](../tests/known_issues/test_open_seeds.py).

| Open | What |
|---|---|
| 860002790 | **A lost zone is never retired, and the run needs `recover`.** One of three zones is cut off while six of nine disks are full or unreadable. The standing order names it in the run state, where it lapses only with the epoch, and no epoch is agreed. That zone returns, and another is lost 24 s later, while four disks are still unreadable. Only three of the six that were not given up are left, so each retirement is refused. No fix was tried: letting the order lapse without an epoch changes who makes a majority |
| 860000483 | **The standing order is 2.4 s late.** A zone dies 1.2 s after the network stops losing a tenth of its packets and delaying others by 5 s. Probes still have longer timeouts and more tries, so two of its three peers are declared down only after 11.5 s. The order's time counts from then. No fix was tried: quicker verdicts would accuse live peers on a bad network |
| 860000077 | One of four peers with weights of 8 MB misses 8 s of notice, and says so. Four newcomers arrive after 3 s, and their links are 74% to 100% full in the last 4 s. It is [mended](heavy-waves.md#newcomers-as-heirs) |
| 860002595 | Seven of ten peers with weights of 20 MB miss 10 s of notice, and say so; the checker blames three. Three heirs' links are 95% to 100% full, and one leaver's 98% |
| 860001208 | **A read of `best` times out, with 40 peers on [one full core](bugs/full-core-stays-full.md).** Peer 39 is alone on its machine, so every peer that measures its link sends the padding there: 16 MB in 16 s. It falls behind, and its receive buffer drops the hub's answer. A throwaway patch chose receivers only as far away as a segment's next holders. That read then no longer failed, but two reads of `front` at other peers timed out. It would also leave the link between the machines unmeasured, so it was dropped. The seed takes 200 s, and has no test of its own |
| 862000981 | `front` calls itself incomplete in a calm ring. It is untraced |
| 862001867 | Peers miss their notice. It is untraced |

### Seeds from 910000000

Seeds from 910000000 ran on `ed9cc897`, and those from 920000000 on `927b9c4c`. The checker finds no lost result in these. Each was traced by printing the peers' state during a replay.

These are mended, each with a test that fails without its fix. Each seed passes with the fix.

| Seed | What |
|---|---|
| 910020525, `--elastic` | **A newcomer had no vote 30 s after the faults.** It was listing segments at peers that were killed, and back at new addresses before it had seen them down. A call kept the address with which it began, and heavy loss had raised the number of tries. So it asked a dead address 23 times, and meanwhile refused the new processes' offers of those segments. A call now follows its peer's row. The first guess, that each new voter restarts the others' wait for offers, was wrong |
| 910040201, `--elastic --zones` | **The run never finished.** Three stand-ins drew one id in `recover`s at the same moment, so there were three generations. One answered the stop and then lost. See below |
| 910040129, `--elastic --zones` | **The finish was 29 s late, with evaluations of 120 s.** A saved record does not say how long it took, so its adopter went by the reference. In a slow run that says only 10 s. The hub therefore gave up on a repeat of 299 s after 281 s, and granted a second one. The adopter now goes by its own longest evaluation. If it has made none since its start, it still guesses 10 s. The first plan, to abandon a repeat whose record has passed elsewhere, would have treated the symptom |

**The stop that a `recover` undoes.** The guarantees say that an operator who overrules a majority can make two rings, and that the losing side brings only its results. They name absent peers that were alive, and not stand-ins that meet, but the cause is the same.
Carrying the stop over was rejected: a side without a majority can hold a stop that was refused, and would then end the other side's search. So the ring must say what happened, and the trace found three gaps in that:

- The notice was kept in a node's memory, and a losing peer begins a new node when it joins again. So after an ordinary mistaken `recover`, no `status` showed it. The checker did not see that, since it asks only for the event in the log.
- A stop is in no config. If the losing side had changed nothing else, the winner descended from it, and nobody noted a fork.
- The advice did not name `evoring stop`. It now does, and the simulated operator follows it if it had stopped the run.

The notice still ends with the process. Stand-ins still draw their ids by chance, so three of them take the same one of six ids once in 36 times.

These are open. The name is that of the case in [the test](../tests/known_issues/test_open_seeds.py).

| Seed | What |
|---|---|
| 910040376, `--elastic --zones`; `beaten-elites` | **`front` is incomplete for one poll, with no fault.** The run's first repeat releases the waiting results of 288 evaluators at once. Until there is a floor, a peer sends only its own elites and its best four. Results that it has beaten itself stay unsent in its outbox, and count as overdue after 1.5 s, since the index does not yet have what beat them. That same poll brings it. The lists were true. A beaten result need not count once what beat it is delivered, but a mistake in that rule would call a wrong list complete, so it was not changed just before a release |
| 920010002; `record-behind-a-worse-one` | **The finish is 34 s late, with evaluations of 130 s.** A peer with one evaluator puts off the choice of its record until its job has ended, by waiting for the reference behind that job. After every disk was damaged, it had no reference, and so chose at once. The job then gave a better record, which took a repeat of its own: four evaluations in a row, where P5's check allows three. That it had no reference is inferred from the repeat's length |
| 910040257, `--elastic --zones`; `checked-noisy-voter` | **`status` advises `recover` while the peer that would make a majority is being checked.** That peer has no config on its disk, and in a noisy run first makes its draws. The status is true, and advises `recover` only if the machines are gone for good. The checker excuses the same wait in a run without noise, since `fitness_checking` is logged there. So it probably asks too much, but it was not changed. The better fix is for `status` to say that a machine is being checked |
| 910030179, `--zones` | **Two peers of a smaller side idle for about 18 s (P7).** They restarted behind a cut while 40% of packets were lost, and so took the others for alive until 6 s after that loss had ended. Each had made over 60 results of 20 MB, which the lossy links did not carry. P2 stops a peer whose results have had no copy for 10 s, and their holders were on their own side and answered. The first went on in the second in which it saw that it had no majority. A replay takes over a minute, so it has no test |

### Just before them

On `13f45e2c`, at least 303 seeds ran, from 840100000, 840200000 (`--elastic`), 840300000 (`--zones`) and 840400000 (both). Only 840100045 fails, with "a row is written before its bundle is here".
That was [a fault of the simulator](bugs/simulated-fetch-replaces-a-whole-file.md).

### Since records are repeated

All have `--peers 4-16`. A quarter of the scenarios have bundles.

| Commit | First seeds, in the order of the columns | Failed, with a fixed roster | `--elastic` | `--zones` | Both |
|---|---|---|---|---|---|
| `53d81ab1` | 872000000, 872009000, 872007000, 872017000 | 0 of 60 | 0 of 60 | 0 of 60 | 0 of 60 |
| A few commits before `efd3d02a`, with that one's change | 873000000, 873009000, 873007000, 873017000 | 0 of 72 | 0 of 63 | 1 of 62 | 0 of 60 |

The second campaign was ended early, and its unfinished runs are not counted.
In 873007032, **a wide peer's later records outdo each one during its repeat.** A peer drops what is below two leaderboards of its own results, and counts records among those though they are not listed yet.
So the record that passes is gone, and the best stands still. In `outdone-records.toml` it stays at 48 for 10 s while the scores rise past 110, and the lists say that they are not exact.
Merely keeping every record that waits failed on three of three seeds, probably since the evaluators drop results by the same bar. Records that wait no longer count, and eight of eight seeds pass.
While nearly every result is a record, evaluators therefore send more weights. That cost was not measured on real peers.

Five earlier seeds had breached P8. Four pass on that commit, but probes had ceased to draw on the peers' random streams, which shifts every search. So they were replayed on `e6771fb2`.

| Seed | What |
|---|---|
| 993300040, `--zones` | **A record waited for two rounds.** The hub's takes up to 0.8 s, and a peer whose results outrun the floor sends every 0.9 s. A record found at 7.5 s was released at 8.5 s and had its copies at 9.3 s, so it was overdue and 3 of 5 ranks were exact. A round of sending now comes 0.9 s after a record was due, at the latest. `records-outrun-the-floor.toml`, run for 25 s, failed on 3 of 10 seeds before and on none after. Sending at each release was rejected by reading: a quick search that climbs would lose its rounds |
| 871102022, `--zones` | An heir knows only that an adopted record is old, and calls no rank exact during its repeat, as P8 allows. The checker had learnt that in `953f3e3a` |
| 871105021, `--elastic --zones` | Four peers share a core. A simulated peer knows an evaluation's cost and not its duration, so it called a record overdue early. Mended in the checker by the same commit |
| 871104018 | A record of 22 s waited for over 160 s, behind evaluations of 78 to 164 s. The lists rightly called no rank exact, and the same commit excuses them. But P8 gives a record only three times its own evaluation, so that is [a known issue](../tests/known_issues/test_late_records.py) |
| 993300023, `--zones` | Not reproduced, with or without `--peers 4-16`, on `e6771fb2` or `53d81ab1` |

Seed 913000205, with `--peers 1-12`, kept 23 unnamed bundles. That was the simulator's: it left the draft of each result that a shift of noisy scores sent back to be evaluated again. Real evaluators delete those, and now it does too.

The excuse of `953f3e3a` for a restart was too wide: it began when the record was found, however much later its finder crashed. It now begins at the crash, and the three seeds still pass on `e6771fb2`.

## Three seeds from 910000000

| Seed | What it was |
|---|---|
| 910040223, `--elastic --zones` | Mended. A retired peer came back under a new id while an evaluation of 90 s still ran. The new node did not know that job, so it deleted the parent's weights. Nothing was lost, since that result is ignored anyway. The evaluator now names the parents of its jobs |
| 910010143 | A false alarm of P1. The ring had rightly counted 31 lost entries. At 78.5 s a peer found one of them on its islands and archived it again, and the count fell to 30 at 83.94 s, well within the promised 12 s. The audit had asked at 83.89 s. The checker does not allow for an entry that comes back, and was not changed |
| 910010039 | A peer found its database damaged while it had unsaved results, and got SIGTERM before it had restored its state. It rightly exited with an error, but blamed a disk that did not respond. It now names the damage. The checker excuses that exit only for a disk that is full, failing or slow, and was not changed |

## After 0.4.0

On `6b307f9d`, 14 of 3,799 fresh seeds failed. Each is 60048772 and the four digits below. Those of the first three rows pass on that commit with only the fixes of those rows.

| Seed | Cause |
|---|---|
| 4633 with `--zones` | [A damaged disk's weights passed for copies](bugs/damaged-weights-are-found-too-slowly.md) |
| 4714 with `--zones` | [Each fetch waited for the same dead sources](bugs/each-fetch-waits-for-a-dead-source.md) |
| 0470; 4121 with `--zones`; 6180 and 6483 with `--elastic --zones` | [The checker was wrong](bugs/checker-excused-too-much.md#false-alarms) |
| 2970 with `--elastic`; 4249 and 4505 with `--zones`; 6332 and 6339 with both | [Tiny bundles waited for each other's round trips](bugs/tiny-bundles-wait-for-round-trips.md). These were replayed on later code |
| 2156 with `--elastic`; 6106 and 6371 with both | Peers miss their notice |

## Before 0.4.0

The aim was 10,000 fresh seeds of each kind. It is not met: 4,484 were run in all, on the idle time of a busy machine, and 22 failed. Runs that were cut off when a campaign ended are not counted; there were 6.
The kinds took turns in each range of seeds. *Small* campaigns had `--peers 4-9`, and only the seeds with large weights, several objectives or niches, since nearly all failures had one of those.

| Commit | First seed | Failed, with a fixed roster | `--elastic` | `--zones` | Both |
|---|---|---|---|---|---|
| `34c9786c` | 440000000 | 4 of 304 | 3 of 304 | 1 of 153 | 2 of 152 |
| `91e3671c` | 440100000 | 1 of 188 | 0 of 188 | 0 of 94 | 2 of 93 |
| `9b110506` | 440200000 | 0 of 210 | 0 of 210 | 1 of 106 | 1 of 106 |
| `9b110506`, small | 440300000 | 0 of 349 | 0 of 349 | 1 of 169 | 3 of 164 |
| `d567fffb` | 440400000 | 0 of 40 | 0 of 42 | 0 of 20 | 0 of 20 |
| `d567fffb`, small | 440500000 | 0 of 38 | 0 of 27 | 0 of 22 | 0 of 18 |
| `5b485332` | 440600000 | 0 of 140 | 0 of 140 | 0 of 70 | 0 of 70 |
| `3ede3d66` | 440700000 | 1 of 234 | 1 of 233 | 1 of 115 | 0 of 116 |
| All | | 6 of 1,503 | 4 of 1,493 | 4 of 749 | 8 of 739 |

A last campaign then ran on the released peers, `54b449c2`, from seed 441000000. In the same four columns, 1 of 822, 6 of 822, 0 of 411 and 1 of 410 failed, and one run was cut off. All eight are below.

None lost an acknowledged result. A seed needs the options that its page gives. Each mended one passes with its fix.

| Seeds | Cause |
|---|---|
| 440302012 | [A restart dated its state after results that it lacked](bugs/state-is-dated-after-refused-results.md) |
| 440300279, 440301287 | [A peer that had joined again kept `top` inexact for good](bugs/ignored-result-is-expected-for-ever.md) |
| 440000406 | [A calm ring called its niches incomplete](bugs/beaten-elite-is-not-reported.md) |
| 440000454 | [An elite counted as missing while a better result of its structure arrived](bugs/replaced-elite-counts-as-missing.md) |
| 440100408 | [A repeat ended the exact ranks of `top`](bugs/repeat-ends-the-exact-ranks.md) |
| 11 others, and 330000056 on `7c623478` | [The checker or the audit was wrong](bugs/false-alarms-with-bundles-zones-and-elites.md) |

These are open:

| Seed, commit | What |
|---|---|
| 440200624 with `--zones`, `9b110506` | A peer on a smaller side idled for 10.5 s, where P7 allows 10. A bad network had put its copies of large weights behind, so it was holding back new work. A one-way cut began just then, and it took 10 s to find that it had no majority. It is [fixed](bugs/smaller-side-waits-for-its-copies.md) |
| 440200583 with `--elastic --zones`, `9b110506` | Two of six peers with weights of 8 MB get 8 s of notice, and two others join a second later. The leavers' links were 75% and 85% full for their last 6 s, and the hand-over did not end. They stayed members, and said so. It is [fixed](bugs/leavers-wait-for-third-copies.md) |
| 440700209 with `--zones`, `3ede3d66` | 11 of 22 peers with weights of 1.6 MB get 10 s of notice, with round trips of 40 ms. One does not finish its hand-over, stays a member, and says so. No link was over a quarter full. The busiest heir fetched 13 bundles a second, probably because it fetches only two of a state's at a time, and each takes several round trips. It has a test beside that of 440200583 |
| 440700698 with `--elastic`, `3ede3d66` | Probably the same: one peer missed 8 s of notice, with weights of 250 KB, round trips of 40 ms, and links under a tenth full, while eight joined |
| 440700006, `3ede3d66` | The finish came 32 s after a stop, where 31 s are allowed. The weights are 5 MB, nearly all disks had been full, and seven were lost. 25 s after the faults, some peers still had over 100 fetches queued. One peer's link was 90% full for 20 s more, in which none of its 19 leaders got its copies. Why the backlog grew so large is not traced. The seed finishes in 7 s without one line of `5423daad`, which withdraws children later; that may only shift the timing. It takes 90 s of CPU, and has no test |
| 441000656 with `--elastic`, `54b449c2` | P2 is broken: [while 19 of 22 peers with weights of 20 MB are drained, new results have no copy](bugs/drain-leaves-copies-behind.md). `tests/known_issues/test_large_drain.py` stages it. In the same run, peers are still leaving 40 s after the faults, and one keeps 19 bundles that nothing names. Those two are probably the same backlog, as that peer's link was still full, and are not traced further |
| 441000938 with `--elastic`, `54b449c2` | Of the same kind as 440200583. Five of 11 peers with weights of 20 MB get 14 s of notice, and five others join 5 s later. Two stay members, and say so. The third holder of one changed twice, when it had at least 8 of 12 and 4 of 13 bundles, and that leaver's link was 86% to 96% full |
| 441000489 with `--elastic`, `54b449c2` | Likewise. Three peers with weights of 20 MB get 14 s of notice while four newcomers, who are among their heirs, still fetch their shares. The newcomers' links were 86% to 100% full. After 11 s the new holders of two leavers had 5 to 8 of 15 or 16 bundles, and then four more peers got notice. All seven stay members, and say so. In judging whether the links suffice, the checker counts only the leavers' own islands, so it may ask too much here |
| 441001346 with `--elastic`, `54b449c2` | Of the same kind as 440200583. Within 15 s, eight peers with weights of 20 MB get 8 or 14 s of notice, and eight join. Six do not finish their hand-overs, and say so; the checker blames five. Their links were on average 60% to 76% full during the notice. The checker finds no lost result |
| 441001041 with `--elastic`, `54b449c2` | Probably the same. A peer with weights of 20 MB and round trips of 40 ms gets 14 s of notice, 2 s after another joined and while three earlier leavers are still members. It does not hand over all its copies of other peers' islands, stays a member, and says so. Its link was on average 38% full, and none was over 60%, so bandwidth alone does not explain it. Its fetches are not traced. The checker finds no lost result |
| 441001443 with `--elastic`, `54b449c2` | A false alarm of P5. A peer reported done at 62 evaluations, and later in the same instant learned that the limit had been raised to 125. It went back to work, as [P5 says](../docs/guarantees.md#p5-the-run-ends-only-after-every-peer-is-done). The checker's `_work_after_done` looks up the peer's rules by time alone, so it takes the report for one under the new rules. With `known_when_logged` in place of `known`, which follows the order of the log, the seed passes every check. The checker has been [corrected since](bugs/checker-excused-too-much.md#false-alarms) |
| 441002086 with `--elastic --zones`, `54b449c2` | A false alarm: the checker says that the weights of a niche's elite are not kept. All 11,229 elites are archived, and each is on three disks. That one is a repeat, a second result of one structure, which the archive's pages leave out. The checker's `_not_kept` knows a repeat by its structure, but a peer shows the structures of only the first 10,000 elites, and this is number 10,669. If the checker also looks on the disks for an elite without a structure, the saved history passes. The checker has been [corrected since](bugs/checker-excused-too-much.md#false-alarms). The audit did not read this repeat's weights back |
| 441002203, `54b449c2` | Five peers with 64 evaluators each make 2,316 results with small bundles in the run's first second. About 300 that would be elites are still in outboxes after 2 s, and 25 after 10.7 s. So `niches` and `front` rightly say that they are incomplete 11.2 and 11.6 s after the start, where the checker allows a calm ring 10 s. Every list from 14 s on is complete, and the checker finds no lost result or wrong answer. The fault is the slow copying, at about 45 results a second in the whole ring. [Mended since](bugs/tiny-bundles-wait-for-round-trips.md) |

Of the runs that were cut off, 440700293 with `--zones` had taken 220 s of CPU. It has 20,000 bundles, and was not run again.

A real `falcon` drill of 313 peers counted 2 of 1,268,115 children as dropped. One peer bred both, 17 s before its notice. Within 6 s it adopted four states of former members, and from then on it evaluated its own children
out of order: in its last second, some that were 1.4 s old and one that was 18.7 s old. It then missed its hand-over, said so, and did not return. The measure calls a child dropped once its breeder has evaluated one that is 10 s younger.
So the two were probably still waiting, like the nearly 200 later children of that peer that have no result. Its saved state was not examined.

## The largest campaign

On `35cc440`, whose product code is that of `3d17761`, 9 of 29,827 seeds with a fixed roster fail (from 42500000), and 12 of 30,000 with `--elastic` (from 42000000). None is unjudged. The checker was corrected about 60
times since `b69b13e`, in both directions, so the fall from 1 in 1,000 and 1 in 440 is not all the ring's.

All 21 are traced. These are mended, each with a scripted test. Each seed but 42000873 was replayed on that code with only its own fix added, and passes.

| Seeds | Promise | Cause |
|---|---|---|
| 42015525 | P1 | [Peers left on the word of a damaged copy](bugs/last-heir-confirms-a-damaged-copy.md) |
| 42524569, 42517681 | P2 | [A result was dropped for unsaved migrants](bugs/result-dropped-for-unsaved-migrants.md) |
| 42020300 | P8 | [A leaver took the last index with it](bugs/leaver-takes-the-index-with-it.md) |
| 42523432, 42026704 | P5 | [That a peer had run out was on no disk](bugs/peer-that-ran-out-evaluates-after-done.md) |
| 42025143 | The budget | [A new hub counted nothing for absent peers](bugs/new-hub-forgets-what-absent-peers-made.md) |
| 42520350 | The budget | [Every peer rounded its share up](bugs/each-peer-takes-the-last-evaluation.md) |
| 42000873 | The count | [A former member's work on an old disk was not counted](bugs/former-members-work-on-an-old-disk-is-not-counted.md) |
| 42000125 | Progress | [An applicant gave way to a twin on a full disk](bugs/applicant-gives-way-to-a-twin-on-a-full-disk.md) |
| 42502938 | Progress | [A read waited out hubs on poor links](bugs/reads-wait-out-hubs-on-poor-links.md) |
| 42521247 | P8 | [A poll called nothing exact, as most indexes had moved on](bugs/overtaken-poll-calls-nothing-exact.md) |
| 42524312 | P8 | [Copies waited for an overload that was over](bugs/copies-wait-for-an-overload-that-is-over.md) |
| 42000639, 42006716, 42009284, 42022121, 42507189 | None | [The checker or the simulated operator was wrong](bugs/false-alarms-of-the-simulator.md) |

One stayed open until results came [in batches](orders.md). It now passes, and so do four seeds of its harder form, with 64 evaluators:

| Seed | What |
|---|---|
| 42512890 | **Too few ranks are exact in a run's first 12 s.** 15 peers with 34 evaluators each share one core, and filling their islands keeps it full for 8 s. The ring rightly calls few ranks exact, as the guarantee allows under overload. The checker sees no fault, so it calls the ring calm and demands them all after 10 s. It was not taught about full cores, since that would also excuse a ring that fills them by its own fault. On `49ccac8`, with 64 evaluators each, the core handles about 1,000 results a second, a `top` takes up to 7 s, and all ranks are exact from 13.5 s. Allowing a peer whose loop lags only one quick evaluation at a time did not help: 3 ranks were exact at 11.6 s, against 10. The cost of a result has to fall |

Two things were tried last, and have only this campaign behind them: a pause when two hubs void each other's shares, which has no test of its own, and polls for a peer whose clock is ahead.

## Campaigns between those two

All are traced and mended, [some of them later](#seeds-that-were-mended-later). Up to `fe6ec43`, each passes on its commit with only its own fix added. Seeds 131003910 and 131010426 were not replayed with theirs.

| Commit | Failed, with a fixed roster | With `--elastic` |
|---|---|---|
| `5e82435` | 4 of 3,378 | 1 of 4,847 |
| `9429a7b` | 0 of 254 | 1 of 368 |
| `b12f8fa` | 0 of 211 | 1 of 327 |
| `1a77f1b` | 0 of 1,132 | 2 of 1,679 |
| `5d7adc6` | 0 of 414 | 1 of 527 |
| `daa0d7a` | 0 of 885 | 5 of 1,185 |
| `3887891` | 0 of 1,464 | 0 of 2,135 |
| `f698134`, with a stricter checker | 0 of 632 | 0 of 811 |
| `4d32dd1` | 0 of 1,029 | 0 of 1,489 |
| `b024041` | 1 of 656 | 0 of 907 |
| `86eb0fc` | 1 of 486 | 1 of 654 |
| `8c0ce84` | 0 of 356 | 1 of 505 |
| `fcc94b0` | 0 of 303 | 1 of 370 |
| `0ade37d` | 0 of 918 | 1 of 1,335 |
| `fe6ec43` | 0 of 475 | 2 of 718 |
| `7334a86` | 1 of 8,178 | 18 of 11,698 |
| `0493294` | 0 of 2,778 | 5 of 3,774 |
| `3dac19c` | 0 of 2,196 | 1 of 3,025 |
| `26adadc` | 0 of 511 | 0 of 695 |
| `813f0a3`, 397 of them with at most 7 peers | 0 of 504 | 1 of 1,007 |
| `37ffce5`, 64 of them with 33 to 70 peers | 1 of 315 | 0 of 681 |
| Shortly before `61fc9586` | None run | 1 of 365 |
| `0466cf78`, with `--zones` | None run | 0 of 263 |
| `dc4d5df8` | 0 of 106 | None run |

| Seeds | Cause |
|---|---|
| 84002110 | [A fork waited for a folder that nobody read](bugs/fork-waits-for-a-folder-that-nobody-reads.md) |
| 84003032 | [A newcomer got a second id](bugs/repaired-machine-cannot-join-after-its-id-moved.md) |
| 80002246 | [A `top` just after the finish called no rank exact](bugs/top-just-after-the-finish-is-not-exact.md) |
| 84001063 | [A removed peer advised `recover` during its check](bugs/removed-peer-advises-recover-during-its-check.md) |
| 113000250 | [A write crashed its coordinator when a holder had left](bugs/write-crashes-when-its-first-holder-has-left.md) |
| 107000382 | [A newcomer that stood in called a list exact](bugs/stand-in-calls-a-list-exact-after-every-disk-is-lost.md) |
| 102000334, 104000460 | The checker did not [count retired voters among the lost disks](bugs/best-falls-without-recover-when-a-lost-disk-is-retired.md) |
| 105000558, 109000110 | The checker wanted a member retired whose id `recover` had given to another machine |
| 94000014, from a small run on `c7c440a` | Most founders lost power before they heard of the start. The ring rightly waited for `recover`, and the checker took their disks for intact |
| 131003910 | [A grant whose answer was lost made a structure count as done](bugs/unheard-grant-makes-a-structure-count-as-done.md) |
| 131006297, 131007420, 131009445 | [A retired peer that ran `recover` never finished](bugs/retired-peer-that-recovers-never-finishes.md) |
| 131005254 | [`retire` advised `recover` during another change](bugs/retire-advises-recover-during-another-change.md) |
| 131010426 | [A damaged column type made a peer's copies unreadable](bugs/damaged-column-type-goes-unnoticed.md) |
| 7200000221 | [`recover` gave up a live member whose address was lost](bugs/recover-gives-up-a-member-whose-address-is-lost.md) |
| 7100001252 | [A stale copy of the token went round beside the real one](bugs/stale-token-runs-in-front-of-the-real-one.md) |
| 77100133 | [A call to a newcomer went nowhere](bugs/call-to-a-newcomer-goes-nowhere.md) |
| 111001159, 113000150, 11 on `7334a86` and 4 on `0493294` | [The checker or the audit was wrong](bugs/false-alarms-after-lost-disks.md) |
| The other 11 | [The checker or the simulator was wrong](bugs/false-alarms-of-the-simulator.md) |

## Seeds that were mended later

The first two fail on `7334a86`, the third on `0493294`, the fourth on `3dac19c`, and the last on `da72a09b`.

| Seed | What |
|---|---|
| 131009879, with `--elastic` | Two retired peers stay members of a finished ring for 55 s. The token's holder removes them only when no change has been tried for 2 s, and operators kept repeating a `continue` that was refused. They were removed 3 s after that ended. The same held up the finish of a stopped run for ever. Mended: after 12 s of promises without a proposal, a change that is due no longer gives way (`tests/peer/test_refused_changes.py`) |
| 130001357 | 31 of 35 peers share a machine, so a peer on another holds 8 segments, the most that is allowed. Those had 120 entries, and the checker allows 118. The segments had 1 to 28 entries, though each had about 115 evaluations. The first 140 results all became entries, as there was no floor yet, and those were as uneven, probably by which owners first granted claims. The checker had assumed a Poisson count. Mended there: it now weighs each segment alike, with the same limit |
| 133001346, with `--elastic` | The standing order retired a peer that was up, and was right. The peer had come back at a new address, 0.3 s before all its join addresses lost power and moved too. The simulator's tables show that it knew no live address from then on, and that nobody knew its own. Mended in the checker, which excuses only a peer that no address can lead to or from (`test_narrow_excuses.py`) |
| 135002202, with `--elastic` | A majority decided the finish as a partition began. A peer that had missed that later ran `recover` alone, completed the same decision, and logged it as declared. That is right: Paxos must complete a proposal that may have been decided. The checker allows it within that peer's `recover`, and the seed passes on `3dac19c` with those very events. `tests/peer/test_recover.py` and `tests/proving/check/test_finish.py` now stage it |
| 8830074 | A partition begins while the network loses a tenth of its packets and delays others by 5 s. The smaller side takes 24 s to find the rest down, and one of its peers evaluates nothing for 13 s, where P7 allows 10. Of 50 other seeds of that scenario, 2 failed so on `e28a5a8d`, and none on a later commit. Mended: [it waited for peers that were cut off](bugs/smaller-side-idles-after-a-bad-network.md) |
| 77420032, with evaluations of 8 ms | Long after a bad network, `top` counts one peer as unreachable though all are up. Mended [in the simulator](bugs/simulated-loss-outlasts-its-fault.md) |

## The outside check after orders

On `dbca46a7`, `python -m blackbox` passed 113 scenarios, failed 8 and skipped `upgrade-and-grow`. A second run failed 8 too, but partly others. Its load was 6 to 9 for each of the 32 cores.
We suspected [the batches](orders.md), and traced no failure to them. Each *quiet* result below is one run at a load of under 1 a core, so it does not rule out a rare fault.

| Scenario | Breach | Finding |
|---|---|---|
| `upgrade-and-grow`, from 0.3.0 | The ring waited for a retired peer | Mended: [a config's digest had changed](bugs/upgrade-drops-the-agreement.md) |
| `all-full-then-freed` | The disks filled again, and `stop` was refused | Mended: [the log kept a third of the disk](bugs/log-takes-a-small-disk.md). It was not run again under that load |
| `join-at-the-finish` | A newcomer called no rank exact | Mended: [it did not wait for a poll](bugs/slow-peer-answers-top-before-any-poll.md) |
| `join-at-the-finish` | A calm ring refused 2% of the reads | The check was wrong. It demanded answers 10 ms after a launch, if that newcomer might give way. Reads at such a process now count after as long as at any other; those at the rest count throughout |
| `every-triple-in-turn`, `four-neighbours-retired` | An archived submit was evaluated again | The check was wrong. All three holders had lost their disks together, which P1 excuses. It now excuses just that, until the next acknowledgement |
| `uneven-split` | P7: a peer idled for 10.4 s | Open. A launch takes over 4 s on busy cores, and the peer then waits 5 s for holders that are cut off. Side by side, 0.3.0 took 11.2 s and this version 11.1 s; when quiet, 8.1 s. A shorter wait would risk P2 just when holders are slow. So would counting the wait from the launch, since neighbours that restart together then launch slowly too |
| `poor-submits`, `notice-while-others-are-down` | P8: as few as 4 and 28 ranks were exact | Both pass when quiet. With eight scenarios on two cores, both failed three times of three. The second then also [lost its majority](bugs/wave-on-starved-cores.md), and `get` named holders over 4 s after their end, probably from its cache. Open |
| `crowd-at-one-peer` | The answers fell under 100 a second | It passes when quiet, as 0.3.0 does. Not traced further |
| `readers-at-56-peers` | P8: no rank was exact | Open. On five shared cores, 11 lists had too few exact ranks and 79 of 1,781 reads were refused. 0.3.0 had 18 such lists there, but kept its progress, and took 348 s of CPU against 467. That is one run each, ten minutes apart, and may be a regression. No run had quiet cores |
| `crowded-reads` | [Known](bugs/full-core-stays-full.md) | It passed twice at a load of under 2 a core |
| `crowded-rejoin` | [Known](bugs/full-core-stays-full.md) | Open: 165 of 878 reads were refused, at a load of 4.4 a core |

## A dashboard that misses the last best

`test_a_reload_keeps_the_candidate_and_the_page_sees_evoring_run_finish` failed once on `62818f86`, at a load of 70 on 32 cores. The page said that the best could not be read, which is no wrong answer.
It is [mended](dashboard.md#seeing-the-finish).

`test_files_ancestors_a_stuck_peer_and_a_restart` failed once under load, and that is open. For at least the last 49 s of its wait, the headline said "needs attention" where it should have named a stuck peer. The obstacle was not recorded.
The saved rows from that time have no flag and fresh counts, no entry was lost, and the ring was healthy when started again. What is left, by elimination only, is `lost_leaders` from an outcome of the poll that was not renewed.
41 runs of that step under load did not repeat it. Two showed `slow_disk` for a few seconds, which also takes the headline.

## A fixed roster

| Commit | Seeds | Failed |
|---|---|---|
| `210b83d`, with the earlier and milder scenarios | 20,064 | 22 |
| `14c8f46` | 700 | 7 |
| `fb0d214` | 2,850 | 11 |
| `eaba2e3` | 950 | 0 |
| `b69b13e` | 10,150 | 10 |
| `4c5c1d6` | 4,350 | 5 |
| `6a39a01` | 1,000 | 1 |
| `c7d5429` | 2,654 | 3 |
| `d372d7d` | 2,776 | 2 |
| `a39be87` | 3,671 | 0 |
| `01abfa2` | 4,302 | 2 |
| `a616714` | 4,470 | 3 |
| `d3e9ed2` | 4,179 | 1 |
| `91a5a0a` | 4,784 | 0 |
| `9b03f6b` | 4,092 | 2 |
| `29ba642` | 12,307 | 4 |

[Another page](harder-scenarios.md#the-last-one-in-a-thousand) has the causes that are mended.

**A new best voids one list** (40514243, `29ba642`). A `top` showed the old best, and called no rank exact, 70 ms after a better result had got its copies. Probably the poll or the index
had that result before the best did, and `exact_ranks` gives 0 if either is above the head. That is inferred from the times. It is [fixed](bugs/new-best-voids-a-list.md).

**Ties crowd one segment.** Ranks order ties by id, and the id's first bytes choose the segment. So on a plateau the best ties all lie in one segment, and a
tight budget fits fewer leaders than it could: 29 for 39 in seed 8400865. No list is wrong for it. Breaking ties by the id's last bytes would spread them, but a rank is
compared as a plain pair in about 90 places, and stored floors and exports have that order.

## Changing members

The aim is 30,000 fresh seeds that pass on one commit. It is not met. Every run is judged.

| Commit | Seeds | Failed |
|---|---|---|
| `210b83d`, with the earlier and milder scenarios | 10,032 | 51, and 307 were not judged |
| `1715008` | about 6,700 | 47 |
| `0506c73` | 700 | 2 |
| `344c170` | 500 | 1 |
| `b69b13e` | 10,150 | 23 |
| `4c5c1d6` | 2,800 | 2 |
| `c7d5429` | 5,671 | 7 |
| `a616714` | 5,970 | 5 |
| `91a5a0a` | 6,526 | 3 |
| `29ba642` | 17,060 | 4 |

[Another page](checking-membership.md#what-the-harder-campaigns-found) has the causes that are mended. These are not:

| Seed, commit | What |
|---|---|
| 9507332, `07d67a9` | The first process of a newcomer gives way to a twin whose disk is full. Both were launched within 15 ms. The fix for 42000125 should cover it, but it was not replayed |

The failures of those campaigns are traced, and mended in the ring or in the checker: [those after a `recover` or a return on old disks](recover.md#becoming-one-ring-again), and
[the rest](late-and-stuck.md).

Some other failures of `1715008` pass on later commits without a known cause: 9502129 and 9512151 (P7), 9507105 (P2), 9517320 (P8), 9517396 (notice) and 9509258 (an exit as a twin).
The timing may merely have shifted.

**What the checker still takes on trust.** A lost disk counts as lost until its peer says that it has caught up, so a ring that is slow to catch up widens the span in which
a majority may be lost. After a fork that a fault allowed, P5 to P7 are not judged, and P8 only in the audit. Once a majority has lost its disks and some leader all its copies, no least
`exact_to` is due again: the ring knows that a leader is missing, and not which.

[Two reviews by models](checker.md#a-review-of-one-days-excuses) left these looser than the promises as the lab wrote them:

| Promise | What passes | Why it stays |
|---|---|---|
| P1 | While all but one or two members are leaving, an acknowledgement has only that many copies, though more peers are up | It is a stated exception: a leaver's copy is about to go |
| P1, P4 | The sides of a fork need not meet while any fault lasts or a join address is down. If one side is gone for good, an entry whose holders the checker cannot name is never demanded | They may meet only through a third peer. The entry may have been on the lost side alone |
| P2 | A state from a copy may lack named candidates that the checker cannot date, if one of three holders was not surely in reach, or the members had just changed, and any other peer came back on a damaged disk about then | That peer may have stood in, and no event says who holds a copy |
| P4 | After a return on old disks the best may fall although a later member has the value, until the two meet | The ring does that. [No fix is possible](lost-disks.md#snapshots) |
| P7 | A smaller side may idle once the whole budget or space has been begun, even if a crash then undid some of that work | A side cannot hear what a crash undid on the other. Work undone on its own side could be told apart, and is not |
| P8 | A wild record is listed up to three evaluations late, where 5 s are promised. A drill cannot see whether ranks are called exact meanwhile | To show it unchecked could make the best fall. A drill's log does not say that a result was held |
| P8 | After a majority has lost its disks, new leaders fill the index again, and ranks are then called exact without the forgotten ones | [No stricter rule is of use](what-cannot-be-known.md) |
| A wrong machine is never a member | On a member's own disk it votes and holds copies until its check fails | Neither depends on its fitness, and every restart would otherwise lack a vote for an evaluation's time |
| Right machines found a ring | Not if every join address is a wrong machine. They could before founders waited for their check, and the test gave up that case | [Such addresses are dead](what-cannot-be-known.md) |
| Reads under overload | `crowd-at-one-peer` allows unanswered requests in its first 5 s. That was added after it had failed on a machine with a load of 5.7 a core | Not tried again: that takes idle cores |

## On real processes

| Where | What |
|---|---|
| 10,000 reads a second at 64 peers | The busiest peer is near the limit of its loop, and reads wait for seconds while clients open connections to it. [The collapse](many-readers.md) is mended |
| `python -m blackbox crowded-reads` | **P8:** where other jobs share its one core, too few ranks are exact in the first 15 s. In one run of 20, on a commit before [the fixes](many-readers.md), an exact list lacked one result; that was not traced |
| `python -m blackbox` on `4acdacd`, on 8 cores that other jobs shared | `readers-at-30-peers`, `readers-at-56-peers`, `crowded-rejoin` and `join-at-the-finish` breached progress or the least `exact_to`. `uneven-split` took 10.6 s for P7's 10, with a launch of 4 s. In `crowded-reads` an exact list lacked a result whose finder took 17 s to start again, which that checker counts as up. None was run again on idle cores |
| `python -m blackbox` on `26adadc`, at a load of 7 to 9 a core | It was ended after 50 scenarios, of which 23 had breached: mostly too few exact ranks, refusals and missed deadlines. In `finish-under-churn` an exact list lacked a result that was logged 30 ms before its finder was killed; that peer had its state back 1.2 s before the read. In `five-copies` two answers named a holder over 4 s after its end |
| `python -m blackbox` on `371a31c` | 116 of 117 pass. In `four-neighbours-retired` a submit was evaluated again after all three of its holders had been killed and retired. The guarantee allows that, and the check does not; it is unchanged |
| An outside record on `3dac19c` | One of 12 scenarios breached: in repeated power cuts and stops on a loaded machine, two peers ended by SIGTERM and not with exit 0. They had been launched seconds before, so probably they had not yet set their handler. Their logs were not kept |
| `status` right after the finish | [The counts can be short](bugs/status-says-finished-before-its-last-counts.md) while a peer's last row is with nobody in reach |
| `crowded-reads` and `crowded-rejoin` on `ca5bfbb` | [Both still fail](bugs/full-core-stays-full.md#what-is-left) on a machine that other jobs load |

## Three faults that only a shift in timing showed

**A dropped result hid the others.** An outbox remembers only the best result that it has dropped, and no list is exact from there down. If that one result
reached the index all the same, by a write that was under way, it counted as found, and so did all below it. A test of this very case had passed until an
unrelated change to claims moved the timing. The mark now holds for everything below the result.

**A dropped submit freed a share of the budget** (seed 7720454). Submits are never refused, so they can exceed the budget. A peer's share covered all that it had
begun, and when a submit's clients went away, a child took its place. A share now leaves out submits when more is begun than is left.

**`points` could exceed the budget**, in 10 of 40 calls with two peers. The first sharing came before a peer had submitted its points, or before it had
its state, so the search got their part. A peer now reserves its points at once, and a hub that has just started waits up to a second for a peer that
answers without a state. Then 60 of 60 calls kept the budget.

## Two tests of `minimize` on overloaded cores

Each had failed once, on Python 3.14 with far more work than cores. Load was a wrong lead: about 30 calls with ten callers on two cores showed nothing. Both failed at the first try on the commit before `f0caeda`,
with the very symptoms, so that run had probably been on older code.

- The winner of a noisy search was 0 where 3 is right, since the repeats inherited a peer's variables, by which the test's function tells them from the search.
- A search that had only failed was resumed with 2 failures, since the next peer counted vain tries from the spool. `sameness._has_ended` was not at fault. That fix had no test, and now has one in `tests/host/test_outages.py`.

Reading for other causes found [a wrong answer](bugs/minimize-returns-the-search-that-it-abandoned.md), and that [a stop during an outage](failing-fast.md#long-outages) spent budget.

## After the fixes to 0.4.0

Of 240 scenarios from seed 710900000 with `--peers 3-14`, 60 of each kind, one failed. Of 640 with seeds from 830000000, of all four kinds, three failed.
Those from 830100000 on had `--peers 4-14`. They ran on these commits: 280 on `e47bf1b0`, 96 on `dd792076`, 96 on `4f2f5ba0`, 72 on `8fc96536`, 48 on `2200c005`, 36 on `04763d9c`, 12 on `d7dfe8ed`.

| Seed | Cause |
|---|---|
| 830300301 with `--zones --peers 4-14` | [The same newcomers replaced two zones](bugs/newcomers-replace-two-zones.md) |
| 1000000000429 with `--peers 3-8` | [A list was complete after an elite had been lost](bugs/complete-list-after-a-lost-elite.md) |
| 710900045 and 830500503 with `--zones`; 830700201 with `--elastic`; 1000000000365 | [The checker was wrong](bugs/checker-excused-too-much.md#false-alarms) |

## Small results on a link far below the guarantees' limit

`test_so_it_does_with_small_results_whose_writes_are_hedged` failed once, with a copy 18 s old, and passed again after unrelated changes had shifted the random stream. Its link carries 35 KB/s, a seventh of what the guarantees ask for.
Over seeds 0 to 14 the oldest copy exceeded 15 s three times, on the same seeds both before the scheduler and with it: 38, 18 and 17 s, and 45, 19 and 19 s. So this is no regression, but the test passes by its seed.

## On narrow and long links

A model that tested the limits found the first three on real processes of 0.6.0, with one shaped uplink for each zone. They wait for a flow control that counts all that a peer sends. The causes come from reading, and fit the counts of bytes.

| Trigger | What is lost with the zone | Cause |
|---|---|---|
| CMA-ES over 100 floats, and the uplink of the zone that updates it slows to 1.5 Mbit/s | 26 to 30 s of islands, and rows of up to 33 s | `peer/distribution.py` broadcasts the whole state with no credit or priority |
| Structures of 25 KB, 32 evaluators of 8 s, and a constant 3 Mbit/s | Rows of 54 and 67 s, and once 61 s of islands | Every delta has the structures of all waiting children: 34 MB for 1.9 MB of results ([test](../tests/known_issues/test_narrow_uplinks.py)) |
| Rows of 4 KB, evaluations of 50 ms, and a constant 2 Mbit/s | Rows of 17 to 29 s, while `under_replicated_s` is 0 to 3 | The history has no admission, and the lowest priority. The simulator copies no rows, so it cannot show this |
| Starved peers in three zones. One zone is cut off, and is lost 22 s after the heal | 99 evaluations and 12 leaders of 37 to 48 s | Not traced. [Batches no longer shrink](bugs/batches-shrink-for-a-long-round-trip.md), and that did not mend it |
| `far-zone`: 200 ms and 1% of loss on the links to one zone | Nothing, but the sound zones evaluate at 31% | [TCP's window](simulated-links.md), and admission by the slowest holder |

The same model gave each of a history file's two copies one sector that cannot be read. All 444 rows were missing, since `host/history/folder.py` reads a file whole or not at all.
