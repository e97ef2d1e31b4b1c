# The known faults of 0.4.0

After 0.4.0, a model listed every fault that the README and this journal admitted. This page says what became of each. Faults that were found later are in [bugs](bugs/README.md) and the [known issues](../README.md#known-issues).

"Not tried" means that nobody has reported an attempt to reproduce or fix it since, so it may be gone. The reasons for "no bug" and "no fix possible" are arguments from the earlier records and the manual, and were not tested again.

## Lost data

| Fault | Outcome |
|---|---|
| A link between zones narrows, and a zone is then lost | Open ([test](../tests/known_issues/test_narrow_links.py)) |
| A peer's first results take over 8 s to send | Open ([test](../tests/known_issues/test_narrow_links.py)) |
| Lists of leaders fill a slow link | Open ([test](../tests/known_issues/test_narrow_links.py)) |
| New results have no copy during a large drain | [Fixed](bugs/drain-leaves-copies-behind.md) |
| A program's log keeps only its last lines | [Fixed](bugs/tidying-loses-the-lines-of-logs.md) |
| A file that a program rewrites costs checkpoints | Open ([test](../tests/known_issues/test_undeclared_data.py)) |
| So does a file that is added beside undeclared data | Open ([test](../tests/known_issues/test_undeclared_data.py)) |
| A restart says `resumed` without work that no disk took | No fix possible: that work leaves no trace |
| History is lost if a zone is wiped just after zones are renamed | Open, not tried |
| Two machines that vanish at once take rows of the history | No bug: the manual promises two copies |
| Copies are old for a while after a partition heals | No bug: P2 says so, and the link sets the time |
| A lost entry may return as the worse of two results | Open, not tried |
| Forks ruin a stream that native code holds open | Open ([test](../tests/known_issues/test_forked_state.py)) |
| 14 s of notice are too few to hand over a full history | Open, not tried |
| A kill loses a result that waits for changed data to be hashed | Open, not tried |
| Checkpoints go with their disk | No bug: the manual promises no copy |
| Submits get fewer copies while all but two members leave | Open, not tried. The guarantees state it |
| Leavers leave fewer copies if a member that stays is down or full | Open, not tried |
| Repair takes over 30 s on a slow link | Open, not tried. The guarantees state it |
| A segment keeps two copies while all stand-ins are slow | Open, not tried |
| A damaged block in one copy of the history is not mended | Open, not tried. It is now [mended when a copy moves](bugs/join-deletes-the-intact-history.md) |
| `start_from` takes one machine's share of an unfinished search, and says so | Open, not tried |
| An earlier release's fork passes for wholly imported | Open, not tried |

## Wrong answers

| Fault | Outcome |
|---|---|
| A change to a noisy later objective mixes results | Open ([test](../tests/known_issues/test_later_objectives.py)) |
| Machines are not compared on such an objective | Open, not tried |
| Ranks without weights are called exact | [Fixed](bugs/exact-ranks-without-weights.md) |
| A program that skips links misses data | [Fixed](bugs/programs-see-other-files-than-by-hand.md) |
| `find` sees the sizes and times of links | [Fixed](bugs/programs-see-other-files-than-by-hand.md) |
| An edit of a file that a program has mapped goes unseen | [Fixed](bugs/mapping-of-a-lasting-program-is-unwatched.md) |
| A kill just after a script's first read keeps a stale checkpoint | Fixed |
| An entry that is lost within 3 s is not counted | Fixed |
| A result has no row after a kill | Fixed |
| The exported average is worse than the best network | [Fixed](bugs/average-is-worse-than-the-best.md) |
| Founders on disk snapshots show an older best | No fix possible: nothing in reach shows a later time |
| Four disk snapshots during one recovery lower the best | Open, not tried. The guarantees state it |
| Ranks are exact without the leaders that a majority's lost disks had | No fix possible: no record of them is left |
| A noisy run accepts a wrong machine that differs in no file | Open ([test](../tests/known_issues/test_fitness.py)) |
| A machine that goes wrong counts until its next check | No fix possible: only a second evaluation shows it |
| Evaluations share a scratch file | [Fixed](bugs/noisy-function-shares-a-scratch-file.md) on one machine, for the project's files and those that `minimize` sees Python write. The rest is open ([test](../tests/known_issues/test_unseen_files.py)) |
| An edit of undeclared data that only a program reads goes unseen | Open ([test](../tests/known_issues/test_unseen_files.py)) |
| A late command without a `revision` undoes a later one | No fix possible: it is byte for byte a new command |
| An averaged part of a flight passes for another flight | Open ([test](../tests/known_issues/test_flights.py)) |
| `1.200` among decimal commas is read as thousands | No fix possible: the text is the same. The column is [now named](bugs/ambiguous-cells-are-guessed.md) |
| A restored `minimize` has no record of its function | [Fixed](bugs/restored-minimize-lacks-its-files.md), and a missing record is now a doubt |
| A noisy winner may have few feasible repeats | Open, not tried |
| A list lacks a leader that only unreachable peers know | Open, not tried. The guarantees state it |
| Counts are short just after the finish | Open, not tried |
| Some evaluations of a group that is down go uncounted | Open, not tried |
| `lost_entries` counts an entry that an absent stand-in holds | Open, not tried |
| A file that the function had asked for is added unseen | [Fixed](bugs/file-that-was-asked-for.md) for the first 64. The rest is open ([test](../tests/known_issues/test_unseen_files.py)) |
| A fork of a backup keeps stale scores | [Fixed](bugs/fork-of-a-backup-mixes-scores.md) |
| Evaluators that share a load share a scratch name | Gone for users' problems, which [each worker now loads](real-folder.md) |
| An object of the space keeps an evaluation's changes | [Fixed](bugs/space-object-with-hidden-state.md) for state that no pickle holds. The rest is open ([test](../tests/known_issues/test_forked_state.py)) |
| New data passes for an output | [Fixed](bugs/data-added-beside-outputs.md) under `minimize`, unless it comes while a program runs. The rest is open ([test](../tests/known_issues/test_unseen_files.py)) |
| A file that keeps changing is watched no longer | Open ([test](../tests/known_issues/test_unseen_files.py)) |
| A checkpoint is resumed after its data has grown | Open, not tried |
| Pruning uses reports that were made under wrong data | Open, not tried |
| `rescore` compares only the first objective | Open, not tried |
| A wild later objective counts until the next check | Open, not tried |
| Edits of code keep old scores | [Fixed](bugs/name-that-comes-or-goes.md) for code that is reached by name. The rest is open ([test](../tests/known_issues/test_unseen_edits.py)) |
| Joined machines lack the caller's settings of libraries | [Fixed](bugs/joiners-lack-library-settings.md) where a sample at the end shows it. The rest is open ([test](../tests/known_issues/test_unseen_edits.py)) |
| A search ends before its noise is found | [Fixed](bugs/search-ends-before-its-check.md), unless evaluations take over 10 minutes |
| A wrong machine sets one false record that is not wild | Open, not tried |
| After Ctrl-C, `load` shows an unchecked best, with a warning | Open, not tried |
| A cut-off peer says "finished" after a `continue` | No fix possible: a cut looks like the others' exit |
| A repeat after 256 other commands takes effect twice | Open, not tried |
| A `stop` that got 503 has taken effect | No bug: 503 means that the outcome is unknown |
| A submit is acknowledged with the worse of two results | No bug: [P3 and P8 allow it](bugs/submit-during-a-restart-replaces-a-result.md) |
| Counts lack a state that turns up after 16 restarts | Open, not tried |
| Lost rows are called rotated | Open, not tried |
| Damage to the very end of the write-ahead log goes unseen | Open, not tried |
| 24 Hz passes for 25 Hz | [Fixed](bugs/predict-takes-ms-for-s.md) |
| A day before a time is read as the hour | [Fixed](bugs/ambiguous-cells-are-guessed.md) |
| A short dropout to 0 is read as real | No fix possible: level flight has the same cells |
| A rounded or resampled copy passes for another flight | [Fixed](bugs/fork-tests-on-cut-flights.md) for most forks. The rest is open ([test](../tests/known_issues/test_flights.py)) |

## Crashes and hangs

| Fault | Outcome |
|---|---|
| Missed notice on starved cores needs `recover` | Open ([test](../tests/known_issues/test_notice_on_starved_cores.py)) |
| A run on slow disks takes over 30 s to end | Open ([test](../tests/known_issues/test_backlog.py)) |
| Copies of large weights lag after many disks were full | Open, not tried |
| A ring stays stuck if little of its full disks is freed | Open, not tried |
| A peer that starts after all others have exited waits for ever | No fix possible: a finish looks like a partition |
| Native code cannot rename a draft into an output folder | Gone with [the private folders](real-folder.md) |
| A service that starts before its address exists stays down | Already gone, by reading: the unit retries without limit |
| A peer without a recorded process id cannot be stopped | [Fixed](bugs/an-unrecorded-peer-cannot-be-stopped.md) |
| No ring is founded if every join address fails its check | No fix possible: the others know no live address |
| A drain waits while one of three members that stay is down | Open: a deadline would leave two copies. `status` [now says so](bugs/drain-does-not-say-what-it-waits-for.md) |
| After a crash, a peer needs up to 16 MB before it writes | Open, not tried |
| One absent voter holds up reads after a power cut | No bug: it may have the only copy of the best |
| One bare majority in 2,000 refuses reads | Open, not tried. The guarantees state it |
| The standing order stops after half of two zones is lost | No bug: that keeps partitions from removing zone after zone |
| A fork's import waits while nothing evaluates | Open, not tried |
| A late task lingers for the whole of `--linger-s` | Open, not tried |
| A download fails if the only holder of a second result dies | Open, not tried |
| A parent's weights are gone in a later call | Open, not tried |
| A right peer exits if it finds only an earlier, wrong one | Open, not tried |
| Under Kubernetes, a fast allocation kills the container | Open, not tried |
| `plot` fails near 1e308 | [Fixed](bugs/plot-lacks-its-prediction.md) |

## Security

| Fault | Outcome |
|---|---|
| A folder from before 0.3.0 trusts another run's database | No fix possible: that database names no run |
| Strangers who hold all connections delay clients | Open, not tried |
| A deadly submit that `curl` repeats takes down six peers or more | Open, not tried |
| A dashboard's link gives its key to whoever has the port | Open, not tried |
| A process on a tunnel's port sees a dashboard's answers | Open, not tried |
| Plain HTTP gives the token to whoever has the port | Open, not tried |
| Messages can be replayed to a restarted peer | Open, not tried |
| The refusal for another secret can be forged | Open, not tried |
| The secret opens recorded traffic | No bug: the manual says so |
| An imported certificate authority is trusted for every site | Open, not tried: `init` does not know the hosts' names |

## Other broken promises

| Fault | Outcome |
|---|---|
| An added file makes a noisy run refuse a sound machine | Open, not tried |
| Most of 97 real peers missed 15 s of notice | Open, not tried |
| A peer overruns a grace of 6 s | [Fixed](bugs/failed-leaver-overruns-its-grace.md) |
| Peers on slow disks miss their notice | Open ([test](../tests/known_issues/test_notice_on_slow_disks.py)) |
| So do peers with large weights while others join | Open ([test](../tests/known_issues/test_notice_with_large_weights.py)) |
| So do distant peers with weights of 1.6 MB | Open ([test](../tests/known_issues/test_notice_with_large_weights.py)) |
| So does half of a ring with weights of 100 MB | Open ([test](../tests/known_issues/test_heavy_wave.py)) |
| On full cores, too few ranks are exact | Open ([test](../tests/known_issues/test_full_core.py)) |
| On full cores, reads are refused | Open ([test](../tests/known_issues/test_full_core.py)) |
| `get` names a dead holder | Open, not tried |
| On full cores, the ring is not back to normal in 30 s | Open ([test](../tests/known_issues/test_full_core.py)) |
| A start with full archives overloads a machine | Open, not tried |
| A slow launch on a smaller side idles for over 10 s | Open ([test](../tests/known_issues/test_slow_launch.py)) |
| So does a peer whose copies were delayed | Open ([test](../tests/known_issues/test_bad_network.py)) |
| So does a peer that is cut off as it fetches its islands | [Fixed](bugs/cut-off-peer-waits-for-each-holder.md) |
| Each new file of a program costs a new evaluator | Gone with [the private folders](real-folder.md) |
| A measured peak of memory keeps `minimize` from resuming | Open ([test](../tests/known_issues/test_measured_memory.py)) |
| `front` and `niches` are incomplete after a burst | [Fixed](bugs/tiny-bundles-wait-for-round-trips.md) |
| `status` misses a stuck import during the finish | Open, not tried |
| A limit on a measured time gets a right machine refused | Open, not tried |
| No rank is exact just after a new best | Open, not tried |
| Ties fit fewer leaders into a tight budget | Open, not tried |
| Tables of failures and digests grow without limit | Open, not tried |
| Peers stay done after their limit is raised | No bug: [no evaluation follows "done"](bugs/raised-limit-per-peer-leaves-done-peers-idle.md) |
| Each side of a partition spends the rest of the budget | No fix possible: each sees the same as if the other were dead |
| A fork's import exceeds its budget | No bug: cutting it short would lose acknowledged entries |
| `recover` gives up a live member that has moved | No fix possible: neither can reach the other |
| `recover` gives only a least number of lost entries | No fix possible: no peer that is left had heard of them |
| A stalled disk or a poor link lowers `exact_to` | No bug: P8 says so |
| A small run has no exact rank after all disks were lost | Open, not tried |
| A fork with other `steps` never calls its niches complete | Open, not tried |
| A coarsely rounded time gets a slower machine refused | Open, not tried |
| Rounding on another processor gets a right machine refused | Open, not tried |
| An address in a pickle keeps `minimize` from resuming | Open, not tried. The guarantees state it |
| With syncs of 5 s, a stop takes a minute | Open, not tried |
| Peers of a finished ring use up their grace | Open, not tried |
| `drain --host` cannot be repeated | [Fixed](bugs/drain-of-own-machine-fails.md) for the same user and machine. The rest is open ([test](../tests/known_issues/test_other_machines.py)) |
| A peer commits nothing while it checks its database | Open, not tried |
| Changes of ownership repeat up to 0.5% of evaluations | Open, not tried |
| [Targets of speed and memory](../docs/performance.md) are missed | Open, not tried |
| Evaluators use up the user's inotify instances | Open, not tried |

## Checkers and tests

| Fault | Outcome |
|---|---|
| A false alarm of P5 as a limit is raised | [Fixed](bugs/checker-excused-too-much.md) |
| A false alarm beyond 10,000 elites | [Fixed](bugs/checker-excused-too-much.md) |
| The checker asks less than the promises | [Partly fixed](bugs/checker-excused-too-much.md). It still excuses over 40% packet loss, for example |
| It takes some facts from the ring itself | Open, not tried |
| It judges little after a split into two rings | Open, not tried |
| It may ask too much of leavers whose heirs are new | Open, not tried |
| A kill can take a decision from a drill's logs | Open, not tried |
| Tests with deadlines were eased | [Partly fixed](changed-tests.md): the grace is 6 s again. They still run in memory |
| The guarantees gained two exceptions after failing runs | Open. Both are still there |
| Two fixes have no test that fails without them | Open, not tried |
| The simulator takes no backups, and forks no bundles | Open, not tried |
| Only 2,465 seeds ran on the release | Open. [3,799 more](open-failures.md#after-040) have run, of the 10,000 of each kind that were planned |
| Clients' records left out many commands, and nothing ran for days or on NFS | Open for long runs and NFS. Models have since tested the operator's commands |
| Some known issues have no test, or one that may pass | [Partly fixed](changed-tests.md): the seeded tests are strict |
| A test of the dashboard failed once | Not reproduced. Its likely cause is [fixed](bugs/the-page-misses-a-slow-last-best.md) |
| A test can get a stopped ring's address | Open, not tried |

## Untraced leads

| Fault | Outcome |
|---|---|
| An exact list lacked a result in three runs | Open, not tried |
| An hour of churn had a growing disk, and lists with no exact rank | Open, not tried |
| A drill dropped 2 of 1.3 million children | Open, not tried |
| A ledger may forget an outranked life too early | Open, not tried |
| A replica may grant a late duplicate of a refused claim | Open, not tried |
| Six failing seeds pass for no known reason | Open, not tried |
| Repair of over 256 bundles on slow disks may take over 30 s | Open, not tried |
| On a full core, an exact list may lack a result | Open, not tried |
| A large drain is slow, and leaves unnamed bundles | Open ([test](../tests/known_issues/test_large_drain.py)) |
| Peers missed their notice on idle links | Open, not tried |
| A peer on a slow uplink idled although its copies were current | Open, not tried |
| Allowances once added up to 1,038 of 1,000 | Open, not tried |
| A drill counted 1,314 of 1,315 evaluations | Open, not tried |
| 17 ids without a process became members | Open, not reproduced |
| A peer crashed after an early Ctrl-C | Open, not reproduced |
| A newcomer gave way to a twin on a full disk | Open, not tried |
| Native code may miss a file that was tidied away | Gone with [the private folders](real-folder.md) |
| A peer's memory may not level off | Open, not tried |
| A calm peer needs more CPU than in 0.3.0 | Open, not tried |
| Aged disks cause much control traffic | Open, not tried |

## Later leads that have no test

The models that made the fixes named these. None has been reproduced since.

- If the first call of a noisy `minimize` is killed and its temporary folder is lost, data that is added before the next call goes unseen.
- A worse result may take an entry's row while `bundles/` is away after a start.
- Two live runs that work in one copy of a project replace each other's files of the same name.
- `update` takes a state file that only a program writes for data, which holds the run until that file is in `ignore`.
- Other processes' writes in the project can make a problem that starts programs repeat evaluations, or take turns. Turns also wait for another run in that folder, and for a frozen evaluator.
- A running peer notices only at its next start that its machine has a new address.

`evoring simulate --random 1 --first-seed 1000000000365 --peers 3-8` still fails: `niches` is incomplete in a calm ring. It is not traced, and takes a minute, so it has no test.

## Where the documents disagree

A list of the promises showed 20 contradictions. One was [a bug](bugs/first-machine-gives-up-unasked.md), and five were matters of wording. The last row below needs an edit of the changelog. The others need a change to the product, or a decision on what to promise.

| One place says | Another says |
|---|---|
| The run ends only after every peer is done | A retired peer need not be, and a result can come later |
| The best never goes down, and a smaller side cannot finish | Both can happen after a majority loses its disks, or after `recover` |
| A peer resumes within 15 s, or says otherwise | It says `resumed` if every disk is put back to a snapshot |
| A wiped run never begins again in silence | A `start` from a folder without the ticket begins it again |
| P4 covers the first row of `top` | With `partial=true`, `top` answers without a majority |
| Only cut-off peers' last work and a fork's import exceed the budget | Each side of a partition may spend all that is left, and `start_from` can exceed it too |
| `history()` has every evaluation | A kill loses about 2 s of rows |
| `holders` may be 30 s old | The known issues call a holder that died 4 s ago a bug |
| Every change is safe to repeat | One with `--host` is refused if another user or machine repeats it |
| A full disk is not held against a structure | Its failure counts after an hour, or a minute if something waits |
| Old and new scores never mix | A change that evoring misses gives wrong scores, with no error |
| A loss goes uncounted only if five peers stop, or no disk has saved the news | It also does if three stop while two are cut off |
| P5 and P7 set no time for the finish or for idling | The known issues call 30 s and 10 s bugs |
| Coming from 0.2.0, copy a noisy run's `[reference]` from a new `init` | The steps for 0.4.0 say that this no longer fits, and to fork |
