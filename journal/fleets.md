# A fleet from one terminal

**The problem.** On five machines, a model that followed the manual needed 9 commands and 4 installs to start a search, and 15 commands to upgrade it. Both grow with the machines.

**The decision.** `up` is a client. It opens one `ssh` to each host, copies files, starts `join` there, and exits. No peer knows of it.

## Getting the build there

Hosts may reach no package index, and the evoring at hand may be a checkout that is in none.

| Option | Verdict |
|---|---|
| `pip install` on each host | Needs an index, pip and `ensurepip`, which Debian leaves out. It also resolves versions anew on each day |
| `pip download` here, and send wheels | Serves another Python, but needs an index here and a build of evoring, and fails for packages that came from git or a folder |
| One archive of the virtual environment | It has every tool of development, and an upgrade sends it all again |
| Copy the installed files that the run needs | Chosen |

The files are those that `importlib.metadata` lists for evoring, the run's packages and their requirements, and the folders of editable ones. Every host runs the same bytes, so a score cannot differ by a package. The price is that hosts need this machine's minor version of Python, and that a conda package which links to libraries outside itself does not import there.

One mechanism copies the build, the snapshot, the inputs and a backup: a list of sizes and times, as in rsync, which hosts may lack too. A new build takes hard links to the files of the last. The first design had a cached archive for each package, but then needed a second mechanism for inputs and a third to find files that a power cut had left empty.

`ssh -C` would compress the same bytes once for each host, so the client compresses each piece once. All bytes still leave one machine: hosts have no keys for each other, and a relay between them would be a second server to secure.

## The two programs on a host

`bootstrap.py` is sent as text and needs only the standard library. It copies files. All that needs to know a ring's folder is in `agent.py`, which runs in the new build and so is also its test: a build that cannot import the peer never stops one that runs.

The launcher is found by a lock that it inherits, and the peers by theirs, so `down` also stops peers whose launcher was killed.

**A wrong guess.** The folder of `up` has no peers, and the snapshot recognizes a ring's folder by its launcher's lock. So the first `update` took `runs/hill/fleet.json` for an edit of the project. `up` now takes that same lock. It also ignores the list of hosts, which tends to lie in the project.

## Upgrades

Two versions of the protocol never talk. Letting them would take about 1,500 lines, and every later change of a message would need two forms. So `up` copies and checks the new build while the old one runs, stops all hosts, and starts all. It does not if most members are not ready, since the rest would then lack a majority.

**Reads after the restart.** A restarted peer may be on an old disk, so after all have restarted they must hear from every voter. With one member down for days, an upgrade would end all reads until it was retired. Three ways out were weighed:

| Option | Verdict |
|---|---|
| Retire the absent member first | Gives up its disk for the sake of an upgrade |
| Count a majority of successors that carry the same crash vector | Unsafe. A twin can catch up between one peer's end and its successor's start, and the successor's higher count then hides that twin from the crash vector |
| The successor takes the old number plus one, and counts at once | Chosen. Every twin outranks it, so it is exactly a process that was paused |

The old process logs a token as its last event. The agent, which has watched that process end, hands it to the launcher in a variable, and the launcher gives it to the first new process only. That takes it only if the folder's mark and number of commits are unchanged. The token carries the ring's clock too, since no new era begins. `down` and a later `up` have no token, since anything may happen to a disk in between.

`tests/peer/test_handover.py` has both cases: reads go on with a member down, and a successor does not count once a twin has confirmed a best without it.

**A lone upgrade.** A peer knocked only at its `--join` addresses, for a quarter of a second, before it converted its folder. One that had no such address, or only those that its launcher had last seen, converted the folder and was then neither in the ring nor able to go back. A peer whose folder is yet to be converted now knocks for 3.5 s at every address that it knows, and at whoever calls it. One answer from its own release ends the wait, so a straggler of the old release cannot hold up the rest.

## A new fitness

Mending a wrong score on five machines took 14 commands: stop, fork, and then kill, copy and join again on each.

`update --rescore` is that fork, with no second import. The new run has the old one's secret, token and certificate, so clients' files stay good. It has another id, which enters the key of the peers' traffic, so an old peer that was cut off cannot give it a score. The id is the first run's, a count and a random part: the first names the certificate, and the count keeps an outdated folder of `up` from putting a host back.

The new run file replaces the old in one step, after the hosts have been checked and before any stops. From then on a host is in one of three states, and any `up` takes it to the last: it runs the old run, its folder has been renamed, or it runs the new one with `--from` naming that folder. A host that was away is no special case, as the import waits for every old member's folder.

| Option | Verdict |
|---|---|
| Each launcher forks in place when it hears a signed update | Chosen for `join`, `launch` and `run`; see below |
| Back up, fork the backup, and restore | All data passes through one machine, and results between the backup and the stop are lost |
| `up` moves each host's folder aside, and imports it | Chosen for a fleet, since `up` also brings new packages and inputs. Both ways move the folders by the same function |

**What the tests found.** A second rescoring was refused only while `status` said `importing`. With a host away it says `not_imported`, so the second went ahead, and every launcher then refused to fork half an import. And since an old client's file now reaches the new run, `backup` with it would have added new scores to a backup of the old run. It, `export` and `reevaluate` now compare the run's id.

### Without a fleet

The operator signs the next run's file, less its keys, and leaves it among the snapshots. `launch/succession.py` has the rest. It was first put off for three reasons, and each had a short answer:

| Doubt | Answer |
|---|---|
| Launchers that share a folder must agree on moving it | Each stops its own peers. Whoever finds none running moves them all, under a lock, and replaces the run file last, so a crash repeats the move |
| Each is started with an old run file | The folder's own copy counts, and only the signed word changes that. A newer invitation does not |
| Someone must start the new ring | The command does, also for `run`, so that only one ticket exists. It first notes the members and the settings, which the old ring can no longer be asked for when it is repeated |

A new folder inside the old one would have needed no move. But every `--dir`, `--from` and Prometheus's `targets/` would then have had to follow it.

**How the word spreads.** Updates are pulled from a random member every 15 s, which for 600 machines is about ten rounds, with the new ring idle. But a machine that has gone over looks down to the old ring, and still answers at its address. So a launcher asks only members that are down, and a healthy ring sends nothing between machines.

**A wrong guess.** SIGINT was taken to stop a peer without its leaving. With `--leave-on-exit` the first machine left the old ring in good order, so nobody missed it, nobody asked it, and it waited alone. Tests on one machine could not show that, since the command finds every folder there and leaves the word in each. Five network namespaces with separate folders did. A peer that has the word now stays a member on SIGINT.

In those namespaces one of two seeds was cut off, and another machine was killed just as it got the word. The others had gone over 11 s after the first, and the two followed within seconds of their return. The archive had only new scores, and its best was the best of the old run by the function's own log. The three waited 20 to 31 s, most of it for the killed machine. The new run now begins 20 s after the last arrival at the latest.

**Joiners waited for each other.** A tester killed the only launched machine just after its four joiners had fetched the word. Each moved its folder aside, and so looked like a machine that joins for the first time, which needs a member to answer. None did, and all four launchers exited. A folder that has been rescored now counts as one that has run.
A machine that died between its arrival and the start left the whole ring idle, since the command waited for as many peers as had arrived, and failed. After that wait, it now starts with those that are up.
With five machines in namespaces, these held: one away, two cut off, one or all killed during the import, one wiped, the command killed, two rescorings in a row, one away through both, submits throughout, and breeders with a budget. No old score was kept, and no answered submit was lost.

**The run's id** is a header of every answer and no field, since programs compare whole answers. A client refuses an earlier run than one that it has seen, or a machine that had missed the change could give it an old score.

## A host under a new name

A host's folder bears the name by which it is listed, since homes may be shared. When a machine's address changed, its peer moved by itself. But once its line was edited, `up` made a second folder there, took the first peer's answer for success, and advised draining a live member. `down` would have left that peer running, and `update --rescore` never began its new run. A folder now notes its machine's host name and id, and a newly listed host takes the folder of an unlisted one if both match.

## Figures

Five hosts in network namespaces shared two cores with the client, on a busy machine. The first `up` took 17 s, and sent each host 56 MB. Three upgrades in a row followed, each to another wire version and with one host switched off. Each sent a host 1.3 MB, and the longest gap between two evaluations of a host was 3.4 to 4.7 s. `best` answered at once after each. The command took 19 s, of which 10 were the wait for the absent host.

The target is that 50 hosts take under twice as long as 5. On three busy cores that the client and all hosts shared, it was missed, in one run each. Five of the 50 failed by a fault of the test bed:

| First `up` | Time | The hosts' CPU | `up`'s own CPU | Its `ssh`s and the trial | Sent |
|---|---|---|---|---|---|
| 5 hosts | 13 s | 15.5 s | 4.2 s | 1.9 s | 278 MB |
| 45 hosts | 78 s | 151 s | 9.6 s | 15.1 s | 2,507 MB |

So 86% of the CPU time was the hosts' own, 3.4 s each, which real hosts spend side by side. The client pays 0.47 s and 56 MB for each further host, 70% of that in `ssh`. For 50 that is 22 s of a link of 1 Gbit/s, so the first `up` must miss the target there. A repeat sends 0.6 MB and costs the client 0.16 s for each host. `python -m tests.fleet.many_hosts N` times the same steps.

On an idle machine of 32 cores, in three runs each, the first `up` took 11.2, 11.9 and 11.5 s for 5 hosts, and **38.6, 35.4 and 36.4 s** for 50, which is 3.2 times as long. The client's CPU time was 8 s and 41 s. The other three steps [meet the target](../docs/performance.md#starting-a-fleet).

Two more wrong guesses showed in those runs. Hosts were given each other as `--join`, so one on which another run had the port turned all others away; they are now only addresses where peers were last seen. And a module on `PYTHONPATH` that has no version is in no list of the run's packages, so the build also follows the problem's imports.
