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
| Each launcher forks in place when it hears a signed update | It would serve `join`, `launch` and `run` too. But launchers that share a folder would have to agree on moving it, each would have to follow a chain of successors from its own run file, and someone would have to start the new ring. Not built |
| Back up, fork the backup, and restore | All data passes through one machine, and results between the backup and the stop are lost |
| `up` moves each host's folder aside, and imports it | Chosen. It needs a fleet |

**What the tests found.** A second rescoring was refused only while `status` said `importing`. With a host away it says `not_imported`, so the second went ahead, and every launcher then refused to fork half an import. And since an old client's file now reaches the new run, `backup` with it would have added new scores to a backup of the old run. It, `export` and `reevaluate` now compare the run's id.

## Figures

Five hosts in network namespaces shared two cores with the client, on a busy machine. The first `up` took 17 s, and sent each host 56 MB. Three upgrades in a row followed, each to another wire version and with one host switched off. Each sent a host 1.3 MB, and the longest gap between two evaluations of a host was 3.4 to 4.7 s. `best` answered at once after each. The command took 19 s, of which 10 were the wait for the absent host.

The target that 50 hosts take under twice as long as 5 has not been measured, since 50 would share those two cores. All steps run side by side, so the client's uplink decides: 50 times 56 MB is 22 s at 1 Gbit/s and 2 s at 10. One host alone took 9 s, so the first `up` should miss the target on the slower link. Upgrades and resumes send too little for that to matter.

Two more wrong guesses showed in those runs. Hosts were given each other as `--join`, so one on which another run had the port turned all others away; they are now only addresses where peers were last seen. And a module on `PYTHONPATH` that has no version is in no list of the run's packages, so the build also follows the problem's imports.
