# `up` changed running hosts before the switch, and could leave them stopped or locked

**Found by** a model that tested the operator's commands.

| Trigger | What happened | Fix |
|---|---|---|
| Ctrl-C after a rescoring had copied new inputs | The peers saw them and exited, and neither run could start | Inputs that differ go to `staged/`, and the agent moves them between the stop and the start |
| A file was deleted from a declared folder | It stayed on the hosts, which refused the new run | A new run drops the files that an earlier `up` has sent and this one does not list |
| The terminal closed during a restart | All hosts stayed stopped | SIGHUP and SIGTERM are held off too. The stop also carries the start, which the agent makes if its input ends |
| The operator's network went away | The hosts' locks were held until TCP gave up, about two hours | The client sends an empty line while it waits, and a host exits after two minutes of silence |
| A package that only some structures import was upgraded | `up` sent the new version, and scores of both were mixed | `up` compares every pin, and the digests of modules that have none |
| `fleet.json` was deleted, as advised | `up` took the folder for a launcher's | It goes by whether the folder has had peers |
| `restored/` was deleted, and the first host taken out | The next host was told to import nothing, and never started | No host imports a backup that is gone |
| A retired host's line was deleted | `down` failed for it for ever | `down` forgets such hosts as `up` does |

The command also understated its cost twelvefold, since it did not count the archive.

**What is left.** Without `up`, a declared input that is edited in place ends the peers before the rescoring can ask them. The manual says to give new data a new name.

**Tests.** `tests/fleet/test_steps.py`, and `test_the_cost_counts_the_archive` in `tests/results/test_next_run.py`.
