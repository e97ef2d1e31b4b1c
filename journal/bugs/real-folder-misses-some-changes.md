# The watch on the real folder missed some changes, and mistook others

**Found by** a model that tested the working folder after its first fixes.

**How it showed.** Each was a noisy `run` of three peers. The first five were repeated, passed without their trigger, and exited 0. The last three were seen once, with no control. The causes are from reading.

| Trigger | Effect | Likely cause |
|---|---|---|
| `ln -sfn v2 data`, with both versions in the snapshot | 103 and 135 of 150 scores wrong | `tree.py` knows files by where links led when the worker started |
| A file that a program reads by `cat data/*.csv` is removed early in the run | 12 of 15, twice | `pins.py` counts it as an input only after three calls |
| One of the modules that are imported by `glob` is removed | 88 and 133 of 150 | `pins.py` ignores listings for modules |
| A started Python compiles `inspect.getsource` of an edited module | 125 and 141 of 150 | That read passes for a traceback's |
| Native code in the evaluator writes and reads `sim.out` | 58 and 55 of 60 | `calls.py` rules a file out by its suffix |
| The user tails a CSV log of a problem that starts programs | Exit 2, at 3 of 24 evaluations | `calls.py` excuses only some suffixes |
| A program rewrites a file of which the snapshot has the header | Exit 2 at the start | `pins.py` takes that for an append |
| The problem runs `flock . COMMAND` | No evaluation ends | `turns.py` locks that folder itself |

**Cause.** The first five come from guessing whether a read or write was the problem's. Those guesses were added so that unrelated activity would not hold a run, and they err towards counting the score.

**Fix.** [Evidence replaces most of those guesses](../who-used-a-file.md). That covers the removals, `sim.out` and the tailed log. It also covers three bugs that had only tests: a native read of an edited `.toml`, a file added under a name that the problem looks for, and a run held by an unrelated reader. For the rest:

- A link is switched if the snapshot has other files at its target than under its own name. A use of the target then holds the run.
- A started Python's `tokenize` reads the snapshot, as the evaluator's did already.
- A file counts as appended to only if it still begins with all that the last call left, and not just with the snapshot's header.
- Turns use locks on the folder's bytes, which `flock` does not meet.

**Test.** `tests/host/test_changed_project.py`.

**Cost.** Each evaluator takes a fanotify group. The next in line for a turn polls, and is up to 5 ms late. An evaluator does not wait for the turn of one from an older release, so a machine's peers must be upgraded together.
