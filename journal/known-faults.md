# The known faults of 0.4.0

After 0.4.0, a model listed every fault that the README and this journal admitted. This page says what became of each. Faults that were found later are in [bugs](bugs/README.md) and the [known issues](../docs/known-issues.md).

"Not tried" means that nobody has reported an attempt to reproduce or fix it since, so it may be gone. The reasons for "no bug" and "no fix possible" are arguments from the earlier records and the manual, unless the row names a run or a test. "Not reproduced" closes nothing: it says what was tried.

## Lost data

| Fault | Outcome |
|---|---|
| A link between zones narrows, and a zone is then lost | [A condition of P9](measuring-links-together.md#what-no-measurement-can-do) |
| A peer's first results take over 8 s to send | [Fixed](bugs/busy-peer-outruns-the-copies-of-its-islands.md), except for each evaluator's first result |
| Lists of leaders fill a slow link | [Fixed](bugs/small-leaders-fill-the-uplink.md) in simulation |
| New results have no copy during a large drain | [Fixed](bugs/drain-leaves-copies-behind.md) |
| A program's log keeps only its last lines | [Fixed](bugs/tidying-loses-the-lines-of-logs.md) |
| A file that a program rewrites costs checkpoints | [Fixed](bugs/unread-files-cost-checkpoints.md), unless something reads it first |
| So does a file that is added beside undeclared data | [Fixed](bugs/unread-files-cost-checkpoints.md) |
| A restart says `resumed` without work that no disk took | No fix possible: that work leaves no trace |
| History is lost if a zone is wiped just after zones are renamed | No bug: P9 holds once the copies have moved. In five simulated renamings that took at most a second, and `missing_files` in `status` was above 0 whenever rows were seen in one zone only |
| Two machines that vanish at once take rows of the history | No bug: the manual promises two copies |
| Copies are old for a while after a partition heals | No bug: P2 says so, and the link sets the time |
| A lost entry may return as the worse of two results | [Fixed](catalogue.md#scores) |
| Forks ruin a stream that native code holds open | [Fixed](bugs/minimize-ruins-a-native-stream.md) |
| 14 s of notice are too few to hand over a full history | Not reproduced. Three of six real peers with 150 to 194 MB of history left together in 7.9 s over loopback, and all 66,000 rows remained |
| A kill loses a result that waits for changed data to be hashed | [Fixed](bugs/kill-loses-a-result-whose-data-is-being-hashed.md) |
| Checkpoints go with their disk | No bug: the manual promises no copy |
| Submits get fewer copies while all but two members leave | [Fixed](bugs/leavers-lower-the-copies-of-submits.md) |
| Leavers leave fewer copies if a member that stays is down or full | [A condition of P1](leaving-with-two-copies.md#three-copies-do-not-fit-on-two-disks) |
| Repair takes over 30 s on a slow link | [Fixed](measuring-links-together.md), but for P1's first exception |
| A segment keeps two copies while all stand-ins are slow | [Fixed](bugs/slow-disks-are-given-spare-copies.md) |
| A damaged block in one copy of the history is not mended | [Fixed](bugs/damaged-block-is-never-mended.md) |
| `start_from` takes one machine's share of an unfinished search, and says so | No bug: the other results stay on their machines, and the warning says how to gather them ([test](../tests/optimize/test_share_of_a_ring.py)) |
| An earlier release's fork passes for wholly imported | No fix possible: the disks that remain [do not show](bugs/upgrade-misjudges-a-forks-import.md#what-is-left) whether a leaver had `--from`, and to doubt every leaver would refuse whole forks |

## Wrong answers

| Fault | Outcome |
|---|---|
| A change to a noisy later objective mixes results | [Fixed](shifts.md) |
| Machines are not compared on such an objective | [Fixed](shifts.md) |
| Ranks without weights are called exact | [Fixed](bugs/exact-ranks-without-weights.md) |
| A program that skips links misses data | [Fixed](bugs/programs-see-other-files-than-by-hand.md) |
| `find` sees the sizes and times of links | [Fixed](bugs/programs-see-other-files-than-by-hand.md) |
| An edit of a file that a program has mapped goes unseen | [Fixed](bugs/mapping-of-a-lasting-program-is-unwatched.md) |
| A kill just after a script's first read keeps a stale checkpoint | [Fixed](bugs/script-read-just-before-a-kill.md) |
| An entry that is lost within 3 s is not counted | [Fixed](bugs/witnesses-were-told-once.md) |
| A result has no row after a kill | [Fixed](bugs/kill-costs-rows-of-the-history.md), except just after a commit, which is reported |
| The exported average is worse than the best network | [Fixed](bugs/average-is-worse-than-the-best.md) |
| Founders on disk snapshots show an older best | No fix possible: nothing in reach shows a later time |
| Four disk snapshots during one recovery lower the best | Open, with no fix tried. [The model](../tests/agreement/test_agreement.py) still finds that chain, and the guarantees state it |
| Ranks are exact without the leaders that a majority's lost disks had | No fix possible: no record of them is left |
| A noisy run accepts a wrong machine that differs in no file | [Fixed](shifts.md) |
| A machine that goes wrong counts until its next check | No fix possible: only a second evaluation shows it |
| Evaluations share a scratch file | [Fixed](bugs/noisy-function-shares-a-scratch-file.md) on one machine, for files in the working folder and those that `minimize` sees Python write. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| An edit of undeclared data that only a program reads goes unseen | [Fixed](bugs/minimize-misses-a-programs-data.md) within the working folder. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| A late command without a `revision` undoes a later one | No fix possible: it is byte for byte a new command |
| An averaged part of a flight passes for another flight | [Fixed](bugs/converted-copy-lands-in-test.md), and so is a smoothed part |
| `1.200` among decimal commas is read as thousands | [Fixed](bugs/ambiguous-cells-are-guessed.md): a new search refuses such a channel unless some log settles it |
| A restored `minimize` has no record of its function | [Fixed](bugs/restored-minimize-lacks-its-files.md), and a missing record is now a doubt |
| A noisy winner may have few feasible repeats | [Fixed](bugs/noisy-winner-is-seldom-feasible.md) |
| A list lacks a leader that only unreachable peers know | Not reproduced. In three simulations, four of seven peers were wiped, and the rest were killed as soon as those had caught up. No exact rank was wrong, and none was called exact where no survivor had the index |
| Counts are short just after the finish | Not reproduced. In four simulations, four of nine peers were killed within 0.5 s of the finish, and all others gave the exact count |
| Some evaluations of a group that is down go uncounted | [Fixed](bugs/retiring-part-of-a-group-drops-its-counts.md) |
| `lost_entries` counts an entry that an absent stand-in holds | [Fixed](catalogue.md#unfound-is-not-lost) |
| A file that the function had asked for is added unseen | [Fixed](bugs/file-that-was-asked-for.md), [also beyond the first 64](bugs/minimize-forgets-files-that-it-gave-up.md) |
| A fork of a backup keeps stale scores | [Fixed](bugs/fork-of-a-backup-mixes-scores.md) |
| Evaluators that share a load share a scratch name | Gone for users' problems, which [each worker now loads](real-folder.md) |
| An object of the space keeps an evaluation's changes | [Fixed](bugs/space-object-with-hidden-state.md), [also if the function forks](bugs/a-fork-hides-a-written-array.md) |
| New data passes for an output | [Fixed](bugs/data-added-beside-outputs.md) under `minimize`, unless its programs always make unnamed files there. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| A file that keeps changing is watched no longer | [Fixed](bugs/minimize-forgets-files-that-it-gave-up.md) |
| A checkpoint is resumed after its data has grown | [Fixed](bugs/grown-data-passes-for-a-log.md) if it grows over 5 s after the kill. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| Pruning uses reports that were made under wrong data | [Fixed](bugs/reports-on-an-edited-file-prune.md) for the snapshot's files, and for undeclared data that both evaluators read early. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| `rescore` compares only the first objective | [Fixed](bugs/rescore-excuses-other-objectives.md) |
| A wild later objective counts until the next check | [Fixed](bugs/wild-later-objective-is-kept.md), but not for niches or violations |
| Edits of code keep old scores | [Fixed](bugs/name-that-comes-or-goes.md) for code that is reached by name, and [under `defaults`](bugs/defaults-excuse-an-unchecked-edit.md) |
| Joined machines lack the caller's settings of libraries | [Fixed](bugs/joiners-lack-library-settings.md) where a sample at the end shows it. The rest is fixed or [a condition](what-cannot-be-seen.md) |
| A search ends before its noise is found | [Fixed](bugs/search-ends-before-its-check.md), unless evaluations take over 10 minutes |
| A wrong machine sets one false record that is not wild | Fixed: a record is repeated before it is listed |
| After Ctrl-C, `load` shows an unchecked best, with a warning | [Fixed](repeated-records.md#stopped-runs): it is named apart |
| A cut-off peer says "finished" after a `continue` | No fix possible: a cut looks like the others' exit |
| A repeat after 256 other commands takes effect twice | [Fixed](bugs/forgotten-command-is-repeated.md) |
| A `stop` that got 503 has taken effect | No bug: 503 means that the outcome is unknown |
| A submit is acknowledged with the worse of two results | No bug: [P3 and P8 allow it](bugs/submit-during-a-restart-replaces-a-result.md) |
| Counts lack a state that turns up after 16 restarts | [Fixed](bugs/very-late-state-is-not-counted.md) |
| Lost rows are called rotated | [Fixed](bugs/rotated-history-is-blamed-on-a-crash.md) ([test](../tests/host/test_rotation.py)) |
| Damage to the very end of the write-ahead log goes unseen | [Fixed](bugs/damaged-end-of-the-log-goes-unseen.md), unless the power also fails within about 5 s |
| 24 Hz passes for 25 Hz | [Fixed](bugs/predict-takes-ms-for-s.md) |
| A day before a time is read as the hour | [Fixed](bugs/ambiguous-cells-are-guessed.md) |
| A short dropout to 0 is read as real | No fix possible: level flight has the same cells. One of three rows or more is [now named](bugs/level-flight-is-no-data.md) |
| A rounded or resampled copy passes for another flight | [Fixed](bugs/fork-tests-on-cut-flights.md), except in a fork whose logs are all cut too, which is a condition of the guarantees |

## Crashes and hangs

| Fault | Outcome |
|---|---|
| Missed notice on starved cores needs `recover` | Open if the leavers are killed before one change of the members is agreed, [despite several attempts](bugs/wave-on-starved-cores.md) ([test](../tests/known_issues/test_notice_on_starved_cores.py)) |
| A run on slow disks takes over 30 s to end | [Fixed](bugs/needless-syncs-of-a-leave-and-a-finish.md) for syncs of up to about 3 s |
| Copies of large weights lag after many disks were full | The finish is now in time, though a stand-in still finishes a needless copy. The unnamed bundles were [a false alarm](bugs/spare-copy-passes-for-a-leak.md) |
| A ring stays stuck if little of its full disks is freed | Not reproduced in a ring. Its likely cause is [fixed](bugs/log-cannot-be-written-back.md) |
| A peer that starts after all others have exited waits for ever | No fix possible: a finish looks like a partition |
| Native code cannot rename a draft into an output folder | Gone with [the private folders](real-folder.md) |
| A service that starts before its address exists stays down | Already gone, by reading: the unit retries without limit |
| A peer without a recorded process id cannot be stopped | [Fixed](bugs/an-unrecorded-peer-cannot-be-stopped.md) |
| No ring is founded if every join address fails its check | No fix possible: the others know no live address |
| A drain waits while one of three members that stay is down | [Meant](leaving-with-two-copies.md#three-copies-do-not-fit-on-two-disks): going would leave two copies. `status` [now says so](bugs/drain-does-not-say-what-it-waits-for.md) |
| After a crash, a peer needs up to 16 MB before it writes | [Fixed](bugs/log-cannot-be-written-back.md), except on copy-on-write file systems |
| One absent voter holds up reads after a power cut | No bug: it may have the only copy of the best |
| One bare majority in 2,000 refuses reads | No bug: the guarantees state it, and [the best would fall](../tests/peer/test_committee.py) if that majority answered. For 306 of 600 peers the odds are 1 in 2,266 |
| The standing order stops after half of two zones is lost | No bug: that keeps partitions from removing zone after zone |
| A fork's import waits while nothing evaluates | No bug: going on would drop old results in an outage. `status` names the cause and the remedy ([test](../tests/ring/test_fork_that_fails.py)) |
| A late task lingers for the whole of `--linger-s` | No bug: the option asks for that. An earlier exit [kept runs from finishing](bugs/late-task-outstays-a-continued-run.md) |
| A download fails if the only holder of a second result dies | [Fixed](bugs/holders-keep-different-tied-results.md) once repair has compared the holders, which takes seconds |
| A parent's weights are gone in a later call | No bug: [the manual](../docs/weights.md) says to read them before the call returns. On a real peer they were still right 40 s later |
| A right peer exits if it finds only an earlier, wrong one | No fix possible: neither of two peers can tell which has the right file. It was reproduced, and the message names the setting that differs |
| Under Kubernetes, a fast allocation kills the container | Open, not tried: it needs a Kubernetes node |
| `plot` fails near 1e308 | [Fixed](bugs/plot-lacks-its-prediction.md) |

## Security

| Fault | Outcome |
|---|---|
| A folder from before 0.3.0 trusts another run's database | No fix possible: that database names no run |
| Strangers who hold all connections delay clients | No bug: a client is delayed, and then served. Beside 420 stalled connections its first answer took 0.5 s. A flood was not run again |
| A deadly submit that `curl` repeats takes down six peers or more | [Fixed](bugs/one-submit-crashes-every-peer.md#a-loop-that-moves-on-at-once): it takes down three ([test](../tests/ring/test_deadly_submit.py)) |
| A dashboard's link gives its key to whoever has the port | [Fixed](bugs/dashboard-link-gives-its-key-away.md) in 0.6.0, by a key for each process |
| A process on a tunnel's port sees a dashboard's answers | No fix possible over plain HTTP: such a process is a tunnel, and the same relay plays both in [the tests](../tests/web/test_relayed_dashboard.py). An open page gives it no key |
| Plain HTTP gives the token to whoever has the port | No fix possible: the other client sends it while no peer is there. evoring's own client checks first, and the manual uses `https://` throughout |
| Messages can be replayed to a restarted peer | [Fixed](bugs/restarted-peer-takes-replays.md) in 0.6.0, by a challenge for each new sender |
| The refusal for another secret can be forged | No fix possible while a peer with the wrong secret is told why: the two share no key. Only someone on the path can do it, and [not to a peer that is in a ring](../tests/host/test_network.py) |
| The secret opens recorded traffic | No bug: the manual says so |
| An imported certificate authority is trusted for every site | No bug: the manual says not to import it. Limiting its names would refuse `curl` and Prometheus, since `init` does not know the hosts |

## Other broken promises

| Fault | Outcome |
|---|---|
| An added file makes a noisy run refuse a sound machine | [Fixed](bugs/unread-files-cost-checkpoints.md), unless the user reads such a file and the problem has native code or programs |
| Most of 97 real peers missed 15 s of notice | [Fixed](bugs/leavers-wait-for-third-copies.md) in a simulation of 24 peers, and not run again on real ones |
| A peer overruns a grace of 6 s | [Fixed](bugs/failed-leaver-overruns-its-grace.md). On a starved core, a peer still overruns one of 10 s ([test](../tests/known_issues/test_notice_on_starved_cores.py)) |
| Peers on slow disks miss their notice | [Fixed](bugs/needless-syncs-of-a-leave-and-a-finish.md) |
| So do peers with large weights while others join | [Fixed](bugs/leavers-wait-for-third-copies.md) for that seed. Others with weights of 20 MB still fail ([test](../tests/known_issues/test_new_heirs.py)) |
| So do distant peers with weights of 1.6 MB | [Fixed](bugs/leavers-wait-for-third-copies.md) |
| So does half of a ring with weights of 100 MB | [Fixed](heavy-waves.md#choosing-the-heirs) |
| On full cores, too few ranks are exact | Open ([test](../tests/known_issues/test_full_core.py)) |
| On full cores, reads are refused | Open ([test](../tests/known_issues/test_full_core.py)) |
| `get` names a dead holder | Open on overloaded cores, with no test of its own. In a calm simulated ring it did so for 0.7 s after a kill, and for 3.1 s after a loss of power |
| On full cores, the ring is not back to normal in 30 s | Open ([test](../tests/known_issues/test_full_core.py)) |
| A start with full archives overloads a machine | Open, not tried |
| A slow launch on a smaller side idles for over 10 s | [Fixed](bugs/restart-waits-for-the-other-side.md), unless the peer is cut off alone ([test](../tests/known_issues/test_slow_launch.py)) |
| So does a peer whose copies were delayed | [Fixed](bugs/smaller-side-waits-for-its-copies.md) |
| So does a peer that is cut off as it fetches its islands | [Fixed](bugs/cut-off-peer-waits-for-each-holder.md) |
| Each new file of a program costs a new evaluator | Gone with [the private folders](real-folder.md) |
| A measured peak of memory keeps `minimize` from resuming | No fix possible: it repeats as a changed function does ([test](../tests/known_issues/test_measured_memory.py)). The `version` that the error names lets it resume |
| `front` and `niches` are incomplete after a burst | [Fixed](bugs/tiny-bundles-wait-for-round-trips.md) |
| `status` misses a stuck import during the finish | [Fixed](bugs/hung-import-is-called-healthy.md) for an evaluator that hangs. A hang elsewhere is open, with no test |
| A limit on a measured time gets a right machine refused | Open: reproduced, with no fix tried ([test](../tests/known_issues/test_sound_machines.py)) |
| No rank is exact just after a new best | [Fixed](bugs/new-best-voids-a-list.md) |
| Ties fit fewer leaders into a tight budget | Open, and not measured again. Its seed and `many-ties` break no promise, and a fix would change the order of stored ranks |
| Tables of failures and digests grow without limit | Open, not tried |
| Peers stay done after their limit is raised | No bug: [no evaluation follows "done"](bugs/raised-limit-per-peer-leaves-done-peers-idle.md) |
| Each side of a partition spends the rest of the budget | No fix possible: each sees the same as if the other were dead |
| A fork's import exceeds its budget | No bug: cutting it short would lose acknowledged entries |
| `recover` gives up a live member that has moved | No fix possible: neither can reach the other |
| `recover` gives only a least number of lost entries | No fix possible: no peer that is left had heard of them |
| A stalled disk or a poor link lowers `exact_to` | No bug: P8 says so |
| A small run has no exact rank after all disks were lost | No bug: nothing says how many leaders there were |
| A fork with other `steps` never calls its niches complete | Fixed ([test](../tests/ring/test_forked_niches.py)) |
| A coarsely rounded time gets a slower machine refused | Open: reproduced, with no fix tried ([test](../tests/known_issues/test_sound_machines.py)) |
| Rounding on another processor gets a right machine refused | Open: reproduced, with no fix tried ([test](../tests/known_issues/test_sound_machines.py)) |
| An address in a pickle keeps `minimize` from resuming | No fix possible: an address looks like any other number. No score mixes, and [a `version` lets it resume](../tests/optimize/test_hidden_changes.py) |
| With syncs of 5 s, a stop takes a minute | Open: it took 51 s in a simulation, and no further fix was tried ([test](../tests/known_issues/test_slow_ending.py)) |
| Peers of a finished ring use up their grace | No fix possible: a member that is down looks like a cut, and [leaving early lost entries](bugs/notice-in-a-finished-ring-exits-0-without-leaving.md) in a cut |
| `drain --host` cannot be repeated | [Fixed](bugs/drain-of-own-machine-fails.md) |
| A peer commits nothing while it checks its database | No bug at the sizes tried: SQLite's check of 377 MB took 1 s from memory, and earlier 2.6 s, where P2 allows 15 s. A slow disk was not tried |
| Changes of ownership repeat up to 0.5% of evaluations | Open, as a missed target: a simulated `mass-rejoin` repeated 0.27% and dropped none. P3 allows repeats |
| [Targets of speed and memory](../docs/performance.md) are missed | Open, not tried: these are no promises |
| Evaluators use up the user's inotify instances | Open. Each evaluator of a plain project holds one, as measured with four. The manual [says what to allow](../docs/inputs.md) |

## Checkers and tests

| Fault | Outcome |
|---|---|
| A false alarm of P5 as a limit is raised | [Fixed](bugs/checker-excused-too-much.md) |
| A false alarm beyond 10,000 elites | [Fixed](bugs/checker-excused-too-much.md) |
| The checker asks less than the promises | [Partly fixed](bugs/checker-excused-too-much.md). It still excuses over 40% packet loss, for example |
| It takes some facts from the ring itself | Open, not tried |
| It judges little after a split into two rings | Open, not tried |
| It may ask too much of leavers whose heirs are new | Open: seed 441000489 still fails, and it is not settled whether the ring or the checker is wrong ([test](../tests/known_issues/test_new_heirs.py)) |
| A kill can take a decision from a drill's logs | Open, not tried |
| Tests with deadlines were eased | [Partly fixed](changed-tests.md): the grace is 6 s again, and two more limits are restored. They still run in memory |
| The guarantees gained two exceptions after failing runs | Open. Both are still there |
| Two fixes have no test that fails without them | Open. Without the pause for two hubs, all 31 tests of sharing and of the budget still pass. The other fix was not tried |
| The simulator takes no backups, and forks no bundles | Open, not tried |
| Only 2,465 seeds ran on the release | Open. [3,799 more](open-failures.md#after-040) and [then 880](open-failures.md#after-the-fixes-to-040) have run, of the 10,000 of each kind that were planned |
| Clients' records left out many commands, and nothing ran for days or on NFS | Open for long runs and NFS. Models have since tested the operator's commands |
| Some known issues have no test, or one that may pass | [Partly fixed](changed-tests.md): the seeded tests are strict |
| A test of the dashboard failed once | Not reproduced. Its likely cause is [fixed](bugs/the-page-misses-a-slow-last-best.md) |
| A test can get a stopped ring's address | Open, not tried |

## Untraced leads

| Fault | Outcome |
|---|---|
| An exact list lacked a result in three runs | [Fixed](bugs/exact-list-lacks-a-restoring-peers-results.md) beyond the first 5 s of a peer's restore, which P8 allows. The outside check counts from the launch, so `all-full-then-killed` can still fail on busy cores |
| An hour of churn had a growing disk, and lists with no exact rank | Open for the disk: on three real peers without faults, a database still grew by 7 MB for each million evaluations, at 4.7 million. All 20 lists were exact |
| A drill dropped 2 of 1.3 million children | Not reproduced in a simulated `mass-rejoin` of 64 peers. The drill needs many machines, and was not run again |
| A ledger may forget an outranked life too early | Not reproduced. In four simulations a peer came back on three old disks, once while cut off. It reported each loss, and no count was too high |
| A replica may grant a late duplicate of a refused claim | [Fixed](bugs/late-duplicate-of-a-refused-claim.md) |
| Six failing seeds pass for no known reason | Not reproduced: all six pass on `07b10964`. The generator has changed since they failed, so that shows little |
| Repair of over 256 bundles on slow disks may take over 30 s | [They share their syncs](shared-syncs.md), and wait for five in a row |
| On a full core, an exact list may lack a result | No fix possible: a peer cannot tell a starved evaluator that has its result from one that is still evaluating. See [what one run showed](bugs/full-core-stays-full.md#a-late-result-passed-for-a-new-one) |
| A large drain is slow, and leaves unnamed bundles | [Fixed](leaving-with-two-copies.md) |
| Peers missed their notice on idle links | Not reproduced: seeds 440700698 and 441001041 pass on `07b10964`. Their likely cause is [fixed](bugs/leavers-wait-for-third-copies.md) |
| A peer on a slow uplink idled although its copies were current | Open, not tried |
| Allowances once added up to 1,038 of 1,000 | Not reproduced in 8 simulated joins, sampled every 2 ms. Each made exactly its budget |
| A drill counted 1,314 of 1,315 evaluations | Not reproduced: [the same faults](../tests/peer/test_former_counts.py) give the exact count in the simulator. The drill was not run again |
| 17 ids without a process became members | Open, not reproduced |
| A peer crashed after an early Ctrl-C | Not reproduced in 230 early interrupts. They showed a missed signal, which is [fixed](bugs/early-signal-is-dropped.md) |
| A newcomer gave way to a twin on a full disk | Not reproduced: seed 9507332 passes on `07b10964`. Its likely cause is [fixed](bugs/applicant-gives-way-to-a-twin-on-a-full-disk.md) |
| Native code may miss a file that was tidied away | Gone with [the private folders](real-folder.md) |
| A peer's memory may not level off | Not reproduced. Three real peers had 99 to 104 MB after 0.7 million evaluations, and 102 to 107 MB after 4.7 million, with peaks of 115. That was 20 minutes, not weeks |
| A calm peer needs more CPU than in 0.3.0 | Open, not tried |
| Aged disks cause much control traffic | Open, not tried |

## Later leads

The models that made and tested the fixes named these.

| Lead | Outcome |
|---|---|
| Data that is added after a killed first call of a noisy `minimize` goes unseen | [Fixed](bugs/killed-first-call-forgets-its-listings.md) |
| A worse result takes an entry's row while `bundles/` is away | [Fixed](bugs/worse-result-takes-a-row-for-good.md) |
| Two live runs in one copy of a project replace each other's files | [Fixed](bugs/two-runs-in-one-working-copy.md) |
| `update` takes a state file that only a program writes for data, which holds the run until that file is in `ignore` | Not reproduced in five runs of a real peer, noisy or not, whose script wrote such a file |
| Other processes' writes in the project can make a problem that starts programs repeat evaluations, or take turns | Open, except for [a peer's own event log](bugs/event-log-in-the-project-costs-evaluations.md) |
| Turns wait for another run in that folder, and for a frozen evaluator | A frozen evaluator [holds up no other](../tests/host/test_who_used_a_file.py). Waiting for another run is no bug: both use the same files |
| A running peer notices only at its next start that its machine has a new address | Open, not tried |
| With no free inodes, `top` and `front` were once exact without a result whose weights the disk had refused | Reproduced with four real peers, 1.5 MB weights and one disk kept out of inodes for 40 s. It is no loss. The evaluator could not write the weights of 14 results, so they were never counted or kept, and 14 structures were evaluated again. Three of them would have ranked meanwhile. None of 628 exact lists lacked a result that had been kept. Holding such a result until the disk has room would idle the evaluator, and list it later than another peer's evaluation does |
| `niches` is incomplete in a calm ring: `evoring simulate --random 1 --first-seed 1000000000365 --peers 3-8` | No wrong answer: some elites' weights were still on their way. The seed passes since the checker was loosened to allow that |
| In seed 1000000000429, `niches` is complete without a result that its finder gave up on a damaged disk | [Fixed](bugs/complete-list-after-a-lost-elite.md). No test covers a finder that leaves, or a read of stopped folders |
| `python -m blackbox all-full-then-freed` once counted 1,105 of 1,106 evaluations | Not reproduced in one run |
| `minimize` waits for joined machines that have vanished, and may go on under its earlier budget | [Fixed](bugs/first-machine-waits-for-ever.md): it stops evaluating and names `recover`. [So does `run`](bugs/run-overruns-rules-that-the-ring-cannot-take.md) |
| The watch on the project let wrong scores count in four ways, and stopped sound runs in four | [Fixed](bugs/one-observation-excuses-for-good.md). Two other kinds of sound problem are now held |
| If the problem starts programs, some added files and edited modules reach its scores unnoticed | Closed by [isolation](isolation.md), which a noisy run of such a problem has by default |
| Native code reaches a helper by shared memory or a pipe, and its data is edited unseen | Closed by [isolation](isolation.md) if the problem starts the helper. Otherwise that data must be declared |
| `minimize` misses a variable that is read from a copy of the environment | [Fixed](bugs/minimize-misses-a-copied-variable.md), unless a program gets that copy and the code does not hold its name. The rest is [a condition](what-cannot-be-seen.md) |
| During slow evaluations, a program's read of a shared `*.log` passes for the user's | Closed by [isolation](isolation.md), which a noisy run of such a problem has by default |
| A `run` that ends for a long hold leaves its peers running | [Fixed](bugs/held-run-leaves-its-peers-running.md) |
| A noisy `minimize` goes on after an edit of a program's data | [Fixed](bugs/minimize-excuses-an-edit-during-the-call.md), also [during its first reader](bugs/edit-behind-the-first-reader.md) and [for a database](bugs/minimize-misses-native-reads.md). The [test for shifts](shifts.md) covers a file that the call made ([test](../tests/optimize/test_shifts_during_a_call.py)) |
| A fork of a finished ring waits for the folders of machines that had joined it | [Fixed](bugs/fork-ignores-the-gathered-result.md) for `run --from`. `launch --from`, and a fork's run file with `--listen`, still need those folders |
| A part of an import counts as read if one machine names a backup and another names old folders | [Fixed](bugs/fork-mixes-a-backup-with-folders.md) |
| The only joiner of a ring of two seemed to exit about 60 s after the finish | No bug, though it does: the first machine stops its peers about 1 s after the finish. A joiner cannot tell that from their crash, and waits 60 s to tell them of the finish |
| `tests/peer/test_slow_links.py` takes 44.7 s of its 45 s | No bug: the test was wrong, since evaluations could last until its limit. It is [replaced](changed-tests.md#a-reading-of-the-changes-since-07b10964) |
| In larger or zoned rings, a peer can be the last holder of several segments, and a neighbour on its machine may answer the probe of its link | [Partly fixed](bugs/more-is-acknowledged-than-a-link-can-repair.md) |
| Latency may make a sound link pass for too slow, so that submits are refused | Not reproduced in simulation, with round trips of 0.2 s ([test](../tests/peer/test_repairable_acknowledgements.py)). The tester could add no delay to a real link |
| Results that are set aside while their weights are away are in no hand-over | A leaver [waits for the archived ones](bugs/drain-takes-a-worse-result-for-a-copy.md). It [names the rest](bugs/drain-passes-over-absent-weights.md), and exits with 1 |
| Members of islands that are set aside may not return if their peer goes meanwhile | Not reproduced in simulation ([test](../tests/peer/test_long_absence.py)). The drain waited for the weights, and a retired peer's members returned at its heir |
| `lineages?k=16` gave 14 rows with every peer in reach | No bug, by reading: lineages whose best is one structure share a row. The reference says so |
| After `recover` at one of three replacements that knew only a lost member, 52 of 125 entries gave 404, and `lost_entries` was 0 | [Fixed](bugs/waiting-machines-keep-too-little.md): a member that cannot let machines in tells them of each other |
| `history` of a restored backup said that 3,662 rows were missing, where 4,074 were | [Fixed](bugs/restored-history-understates-missing-rows.md) |
| In seed 850000321 with `--elastic`, on `5dd78638`, nine peers with weights of 20 MB miss 8 to 14 s of notice while eleven join | Open. They stay members and say so. Their links were not traced |
| `tests/peer/test_slow_drain.py` once took over 30 s | Not reproduced: seeds 0 to 63 take 21.5 to 29.7 s. On seed 17 of its test of notice, a peer logs `left` at 31.5 s of 30 |
| Two replacements copy many of the same large weights from the last holder | Open. One real run lost none of 40 entries, with little margin |
| A `stop` got no answer in `python -m blackbox crowded-reads` on shared cores | Open, not traced |
| A ring of 64 evaluators in which every result is a leader did not finish 100,000 evaluations of 40 ms in four minutes | No bug: its peers are bound by CPU. It is [a cost of about 10%](cost-of-the-fixes.md#a-ring-in-which-every-result-is-a-leader) |
| A host that was launched by name is drained by its address, and another user repeats that | Open: [the repeat is refused](bugs/drain-of-own-machine-fails.md), and changes nothing |
| The tester of the core ran no ring of over 40 voters | Open, not tried |

## Where the documents disagree

A list of the promises showed 20 contradictions. One was [a bug](bugs/first-machine-gives-up-unasked.md), and five were matters of wording. These six were settled last.

| One place said | Another said | Outcome |
|---|---|---|
| Every change is safe to repeat | One with `--host` is refused if another user repeats it | [Fixed](bugs/drain-of-own-machine-fails.md) |
| A full disk is not held against a structure | Its failure counts after an hour | [Fixed](bugs/lasting-full-disk-fails-structures.md). It counts only if the structure may need more room than there is |
| `holders` may be 30 s old | A holder that died 4 s ago is a bug | The reference now promises the 4 s |
| Of imports, only a fork's exceeds the budget | `start_from` can exceed it by five evaluations | Those count towards the budget, and exceed only one that has no room for them. The behaviour is unchanged, and the reference now names this import too |
| A fork never mixes old and new scores | A change that evoring misses gives wrong scores | The promise stands, and [one such miss is fixed](bugs/fork-keeps-an-old-packages-scores.md). The manual now links to the changes that need `--rescore` |
| `history()` has every evaluation | A lost machine can take 15 s of rows, and old rows are deleted for room | The behaviour is unchanged. It warns of missing rows, and its page now says so |

The documents now agree on the other eight. In the first four, the behaviour is unchanged, and the [guarantees](../docs/guarantees.md) state it as an exception.

| Subject | What they say |
|---|---|
| The run ends only after every peer is done | A retired peer need not be, and a result can come later |
| The best never goes down, and a smaller side cannot finish | Both can happen after a majority loses its disks, or after `recover` |
| A peer resumes within 15 s, or says otherwise | It says `resumed` if every disk is put back to a snapshot |
| A wiped run never begins again in silence | A `start` from a folder without the ticket overrules that |
| P4 and `partial=true` | A partial list does not claim to name the best |
| A loss while two witnesses are cut off | It is counted, since [other peers are now told](bugs/witnesses-were-told-once.md) |
| The times for the finish and for idling | P5 promises 30 s, and P7 10 s |
| A noisy run's `[reference]`, coming from 0.2.0 | The steps for 0.4.0 take precedence |
