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
