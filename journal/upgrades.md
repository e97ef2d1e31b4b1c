# Upgrades, and a token on loopback

## What is pinned

The first sample pinned the fields of every struct, messages included. That made each change of the wire edit a test, and protected
nothing: peers of different releases refuse each other. Now only what a database holds is pinned. The sample of format 2 is a ring of four,
three killed and one stopped with an outbox, and the expected answers are those that the same commit gave on reopening it. Two of those
answers differed between runs, as the first island takes migrants and delivered results are promoted even at rest. They are checked by size,
and against the rows on disk.

## Edits of a run file

`launch` keeps a copy of the run file. It refused some differences, applied one, warned of one and ignored the rest. Now one list says which
settings peers need not agree on. Those are copied, and every other difference is refused. Stop rules could have been applied, as `run`
does. But each machine has its own file, and a stale one would undo the others at its next boot.

0.2.0's files lack `islands.founders`, and the search file and the run file gave it different defaults. They share one now. It also left
the terms of the handshake, since the changelog tells users to change it.

## The token

Loopback was taken for private, but a port is not: after a ring stops, any process may have it. Checking the peer's lock first would have
covered `--dir` alone. A challenge by HMAC would have been a second protocol, which a relay to a live peer defeats. The peers already served
TLS on that port, so the client's choice was deleted. The price is a handshake for each connection, and X.509 code in any peer that is asked.

A browser cannot be given the run's authority, so the dashboard does use a challenge. It guards only the viewing key, against accident.

## 0.6.0 against real installs

Each of the five earlier releases was installed in an environment of its own, and wrote the data. Its own export, history or `load` was then compared with this release's, entry by entry, with the hashes of the weights. That was done before and after a resume.

| Written by | Data | Lost or changed |
|---|---|---|
| All five | A ring of three, finished, and killed just after a submit; a finished pitch search | Nothing |
| 0.4.0 and 0.5.0 | Those rings have two objectives, niches and weights of 2 MB. Their backups were read, restored, and added to | Nothing |
| The last four | `minimize`, finished and killed; noisy since 0.3.0, and with objectives since 0.4.0 | Nothing |

Three differences are harmless. The history of 0.3.0 and before spelled `1e-07` for today's `1e-7`. And where `ec17ae2` had evaluated one structure on two peers, with the same result, an export may name the other peer.
A restored ring once evaluated the run's first structure again before it had imported it, so that entry has the same score and a later time.
The programs and commands of 0.5.0's manual run unchanged, by that release's own `tests/docs/test_examples.py`.

The sample of format 6 could not be one ring. Large weights turn the wide island off, and objectives rule out a distribution, so three searches of one peer lie beside it.
Only the problem can read a distribution, so the test asks it for samples and compares their mean loss. The ring's writer ends with children that are worse than their parents: once it left a record without its repeat, as we suppose, and no list at rest became exact.

## Each upgrade step of 0.4.0 has a test

The rows are those of [the changelog](../CHANGELOG.md#upgrade-from-030). Tests are named as in the next section.

| Step | Test | Begins with a release's files |
|---|---|---|
| Stop every peer; clients | `a_client_or_a_peer_that_is_upgraded`; `ring/test_upgrade.py` | Yes |
| Install again | `ring/test_install.py`, with no compiler in `PATH`; `a_pitch_run_of_the_numpy_trainer` | The second |
| Room for the migration | `stored/test_migration.py`: `a_full_disk_at_any_step` | Yes |
| `problem.outputs` | `host/test_snapshot.py`: `declared_outputs_reach_the_project` | |
| `problem.inputs` | `host/test_snapshot.py`: `a_large_project_is_refused` | |
| `evoring update` | `ring/test_snapshots.py`: `an_edit_reaches_a_live_run` | |
| Data that native code reads | `host/test_snapshot.py`: `no_edit_reaches_a_noisy_run`; `optimize/test_files_come_and_go.py`: `a_file_that_is_added_to_a_declared_folder` | |
| The directory and the environment | `host/test_fork_server.py`: `the_settings_of_the_process`, `what_the_constructor_sets` | |
| `Infeasible` | `a_function_that_scores_next_to_nothing`; `ring/test_failing_fast.py` has the error | |
| No `hashes` | `a_run_that_becomes_noisy` | Yes |
| `reader=1` | `a_subclass_of_pitch` | Yes |
| History files | `the_history_has_the_rows_of_both_kinds` | Yes |
| `inherited` rows | `ring/test_restore.py`: `a_fork_of_it_keeps_pruned` | |

Writing them showed that the refusal of a subclass of pitch gave only two hashes. It now gives the step.

Real installs showed another fault. Asked by a new `export`, a ring that still ran 0.3.0 answered 404 to an unknown path. The client took that for an entry that was gone,
and called the archive empty; `backup` advised retiring the peers. The client now tells the two kinds of 404 apart.

## Each upgrade step of 0.3.0 has a test

The rows are those of [the changelog](../CHANGELOG.md#upgrade-steps). A name is the beginning of a test's, after `test_`. Those without a file are in `tests/ring/test_upgrade_steps*.py`.

| Step | Test | Begins with a release's files |
|---|---|---|
| `deploy/`, and status 3 | `ring/test_notice.py`: `a_launcher_leaves_on_notice`, `the_graces_fit_the_files` | |
| Room for the history; `noisy`; `islands.founders` | `a_seeded_run_goes_on`, `an_edit_of_the_run_file` | Yes |
| Hashes for a noisy run | `a_run_that_becomes_noisy`, `a_local_run_that_becomes_noisy` | Yes |
| The extra `pitch` | `pitch/test_extra.py`; `ring/test_install.py` reads it in the wheel, but installs no library | |
| Edited stop rules | `an_edit_of_the_stop_rules` | Yes |
| `start`: its folder; `--anew` | `start_needs_a_folder`; `ring/test_advice.py`: `a_run_whose_disks_are_all_gone` | |
| `POST /v1/start` | `a_start_by_http` | |
| `stop-rules`, `retire`, `history`, `failures` and `plot` before the start | `before_the_start` | Yes |
| `--confirm`, in three forms | `rules_that_end_the_run_at_once` | |
| Exit at once | `a_peer_exits_without_waiting` | |
| Fork of an earlier release | `a_fork_of_a_release` | Yes |
| Fork without a folder; into less room | `ring/test_old_folders.py`: `a_fork_without_an_old_folder`; `peer/test_imports.py`: `an_old_archive_that_does_not_fit` (simulated) | |
| Restore most folders | `ring/test_restores.py`: `a_restored_ring_refuses_reads` | |
| Move a live peer | `a_peer_is_moved` | |
| Retired peers, and `EVORING_PEER` | `a_retired_peer_is_no_member` | |
| Ids from `top`; events and `floor` | `ids_that_are_archived_or_submitted` | |
| `--events`; a `k` over 10,000 | `events_are_read_outside` | |
| `ca_file` | `ring/test_clusters.py`: `prometheus_follows_a_peer` | |
| Rows of `history` that are checks | `ring/test_checks_in_history.py` | |
| `history --partial` | `ring/test_advice.py`: `a_ring_that_has_lost_its_majority` | |
| One machine's `--dir` | `ring/test_disks_of_some_machines.py`: `what_is_read_all_the_same` | |
| A pitch search's cost | `a_pitch_search_with_the_old_cost`, `a_pitch_search_stops_by_its_duration` | |
| `predict` | `results/test_export.py`: `predict_uses_the_average`, `predict_takes_a_candidates_folder` | |
| Misread logs | `a_run_on_a_log_that_was_misread` | Yes |
| The folder of a `minimize` | `a_search_that_set_how_it_runs` | Yes |
| Tuples; `log` | `optimize/test_minimize.py`: `values_keep_their_types`; `optimize/test_space.py`: `a_wrong_space_is_refused` | |
| A noisy `best` | `optimize/test_whole_answers.py`: `a_noisy_winner_that_was_not_the_luckiest` | |
| `continue` many times | `a_run_that_is_refused_for_room`, in `ring/test_upgrade_of_a_full_archive.py` | Yes |
| Commands on a kept connection | `host/test_plain_commands.py`: `one_that_the_network_delays` | |
| A tunnel | `a_client_file_reaches_a_peer` | |
| An integer fitness | `an_integer_fitness_that_would_be_rounded_is_returned` | |
| A trained flight | `a_fork_that_names_a_trained_flight` | |
| A save that is not confirmed | `a_run_that_could_not_confirm`, which runs `run` again; `ring/test_unsaved.py` has the failures of `launch` and `minimize` | |
| A stall rule | `a_stall_rule_waits` | |
| `archive.disk_mb` below 0.001 | `a_run_with_too_small_a_budget`, `settings_that_a_release_took` | Yes |
| A watch through an outage | `a_watch_outlasts_a_long_outage`, with a fast clock | |
| Seeds of `simulate` | `a_seed_of_simulate` | Yes |

Writing them showed one step that did not work. "Raise it" did not say that the folder's own run file must be edited too, and a value that `configure` had stored
[crashed the peers](bugs/stored-setting-beyond-new-bounds-crashes-the-upgrade.md).
