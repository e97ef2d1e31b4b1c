# A run of 0.4.0 overwrote and deleted a user's files when it went on

**Found by** a model's audit of 0.5.0, and reproduced with the real 0.4.0.

**How it showed.** A problem filled in a template in place and cleared `*.csv`. Under 0.4.0 that was harmless, as each evaluator had a private folder that was tidied. Continued under 0.5.0, it overwrote the real template and deleted a file that no snapshot held. The run then stopped "with nothing lost". Only the changelog had warned.

**Cause.** 0.5.0 changed where a problem works, and applied that to runs whose problems were written for the old rule.

**Fix.** Every evaluator gets its folder from `Workspace`, whatever the command. Before that gives such a problem a folder of the user's, it is loaded, bred and evaluated in a throwaway copy: up to 20 structures, or 10 s, and at least one to its end. It is refused if a file of the user's is changed or gone there, or if no evaluation ends.

- "Such a problem" is that of a run with `format_at_init = 4` and a snapshot, which a restore keeps; that of its fork; and that of `try`, `init` or a new `run` in a project that holds such a run with the same factory. Earlier releases had no private folders, and `minimize` never had one on the caller's machine.
- The copy is of the project as it is now, since the files most at risk are those that the snapshot lacks. Ignored and declared files are links, as they were in 0.4.0, but in real folders: `glob("**/*.csv")` did not follow 0.4.0's links to folders, and does enter the real ones.
- `PYTHONPATH` and editable installs are led to the copy. Otherwise `__file__` would take the trial itself into the real project.
- A run that 0.5.0 has already continued is tried too. Its own scratch files, which the ledger knows, and a log that only grows, do not count. Nor do `outputs`, which are how a user consents.
- A pass is remembered with the names of the project's other files. The first design remembered it for good, but a problem that clears `*.csv` passes until the user adds one. A slow problem is tried once for each snapshot, since a trial holds up the peer's start.

**Options that lost.**

| Option | Why not |
|---|---|
| Always go on in a working copy | It has no neighbours and no ignored files, so a problem that reads `../data` or `.env` would stop |
| Advise `isolated = true` | It spares the files, but a copy is never tidied, so a template that is filled in in place would give wrong scores |
| Bring back the private folders for old runs | About 1,000 lines, kept only for old programs |
| Refuse every such run until the user vouches | Most problems write nothing, and people vouch without looking |
| Plant decoys such as `x.csv` | A problem that reads `*.csv` would fail on them |

**Rare structures.** A trial shows only what its evaluations do. A second model's problem cleared `*.csv` for one structure in 160, passed, and deleted a file with exit status 0. So `watch/guard.py` now raises in the audit hook, just before such a problem removes, replaces or truncates a file of the user's, or starts a command whose `rm` matches one. That evaluation is held even if the problem catches the error.
Isolating every such run was weighed again, and lost: a rare structure that removes data from a copy would change later scores unseen, while the real folder is watched.

**Limit.** The guard does not see what a program or native code does by itself, or a `rm` in a Python that the problem starts. It leaves alone files that come or change after the peer has started, since a program's scratch files look the same, and those of the snapshot, of which there is a copy.

**Tests.** `tests/ring/test_private_folder_runs.py`, with the real 0.4.0 and 0.5.0.
