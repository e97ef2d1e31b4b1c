# A program as the fitness

## The problem

An engineer with a simulator had to write a Python wrapper, and the first one that people write runs the solver in the project's folder. evoring then takes turns to keep the scores right. Under 0.5.0, an edit of an unrelated note every 5 s cut a solver of 0.5 s from 215 evaluations in 30 s to 60 to 72. `evoring.Command` is the wrapper that they should have written. [The manual](../docs/commands.md) has its rules.

## What it reuses

| Need | Taken from | Weighed against |
|---|---|---|
| The search | `FunctionProblem`, of which it is a subclass | |
| No edit reaches a run | [Isolation](isolation.md), which is its default. The template is read from the evaluator's own copy | Reading the snapshot's store with the watch paused saves a copy, but a script that names the real project would go unseen, and the store has no links |
| No process is left | The program stays in its worker's group. The fork server's mark finds those that leave it | A group of its own makes `killpg` easy, but the kernel would no longer end it with the peer, and `setsid` escapes both |
| No folder is left | `TemporaryDirectory`, which the fork server removes. A lock lets the next load sweep what a power cut has left | Folders under the ring's `trials/` are swept already, but that is often on NFS |
| The last output | The worker's pipe, to which the program's output is passed on | |

## Decisions

**`{name}`, for the parameters' names only.** `str.format` would need every brace of an OpenFOAM dictionary escaped. In SPICE, `{R}` for another name stays an expression. The one clash that gives a wrong score without an error is a Python script's `f"{x}"`, so such a script is refused until `fill` says which files are meant. A suffix such as `.tmpl` is safer still, but makes users rename a working case.

**Odd text reaches a shell in a variable.** The first design was `shlex.quote`. That is right only outside quotes, and a regular expression can misjudge those, as in `"$(echo "{t}")"`. A variable is never parsed again. Inside a script or a longer quotation nothing is safe, so odd text is refused there.

**The last mention of a figure counts, even if it is no number.** Taking the last *number* would score a diverged solver by its last good iteration.

**Result files are left out of the copy.** A case that has been run by hand holds an old result, and many solvers exit with 0 after an error.

[Reading a result](reading-results.md) has an entry of its own.

## What went wrong first

- **Under `minimize`, files over 1 MB were copied from the disk,** and left to the watch on undeclared data. An edit in mid-call that changed only a tenth of the space passed its check, and 3 wrong scores counted. That watch repeats one known result, so it is a net and no proof. `minimize` now holds the whole template in memory, and the same trial has none.
- **Each failure cost a new worker,** as after any exception, though no user code had run in it. With 56% failing, 400 evaluations of the example took 38 s on 3 busy cores. Keeping the worker made that 10 s, in one run each. But the worker then began its next evaluation before the peer had read the failed one's output, so the failure now carries that itself.
- **The example's optimum first lay at the edge of failing designs,** and 46% of 400 evaluations failed, at a share that did not fall. The search learns nothing from a failure. A model of where failures lie would help every function, and was not built. The manual advises a constraint.
- **A port from the manual alone found figures that were read wrongly, with no error.** The label `Cd` took a later `Cl/Cd = 30` or `delta Cd = 30`, and a nested JSON key overruled the one at the top. `column` skipped empty cells, and split `"wing 7"` and `1,5;2,5`. Preferring the plain mention would be as wrong for `final Cd`, so that clash now fails. A value too wide for `{x:6.2f}` shifted the deck's later columns.
- **That port also missed two things, which are not built.** A timeout keeps neither folder nor log: the fork server removes the folder before the peer knows the cause. And nothing writes the best design's deck, so it must be filled in by hand. With MPICH, each aborted or killed run left 2 MB in `/dev/shm`.

## Measurements

The solver takes 0.5 s of CPU, reads two files, writes two, and diverges in a tenth of the space. Each run had 30 s and 4 cores of an idle 32-core EPYC. The wrapper and `Command` took turns, three times. No score differed from the solver's formula.

| | Evaluations in each run | Mean |
|---|---|---|
| A Python wrapper with a temporary folder | 192, 193, 194, 189, 197, 190 | 192.5 |
| The same, while a note is edited every 5 s | 192, 201, 189, 190, 196, 179 | 191.2 |
| `Command` | 189, 195, 188, 195, 192, 190 | 191.5 |
| The same, while a note is edited | 191, 201, 188, 189, 196, 197 | 193.7 |
| The same, while the template is edited too | 192, 193, 194 | 193.0 |

So edits cost nothing that shows, and `Command` is no quicker than a careful wrapper. Both reach 80% of the 240 that the cores allow. These runs came before failures kept their worker.

By itself, a call took 12.7 ms where the bare program took 4.5 ms, on a busy machine. Of the difference, 5.8 ms were two `rmdir`s on its disk.

It was also tried with ngspice 39 for two objectives, a linked mesh of 300 MB, a fork after an edit of the template, and a joined machine without the project, both from a search file and from `minimize`. A program of two MPICH ranks left no process through aborts and timeouts. OpenFOAM was not tried.
