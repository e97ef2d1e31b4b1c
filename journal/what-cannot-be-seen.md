# What cannot be seen, and so is a condition

After [isolation](isolation.md) and the test for shifts, 16 tests of wrong scores remained. Each was either fixed or argued to be beyond any design. This file has the arguments for the [conditions](../docs/guarantees.md#one-fitness-function), and what fell to them.

There are only two ways to learn that a function has changed: by its scores, or by what it uses.

- **Scores.** In the tests of `minimize` the change is 1, under noise with a standard deviation of 2,900. To find a shift of 0.00035 deviations with five standard errors takes about 200 million draws, and the tests make twelve. Whatever the budget, a smaller change passes it.
- **Uses.** A program or a native library may read anything. Only root may watch a whole file system, and tracing is refused in many containers. What can be watched does not say why a file changed: a person's edit and a program's write leave the same events.

So the user must say what the function depends on. Each condition has a test that saying so is enough.

## Unseen data and settings

| Case | Why no design can tell | What holds |
|---|---|---|
| A program of a noisy function finds data elsewhere, imports a module now and then, or has data beside its outputs | As above. A file that appears beside a program's outputs is what its outputs look like | The call is refused until it has `inputs=`. An edit of what is listed there is a change |
| Native code reads a file in a fork, or where fanotify is refused | inotify does not tell that read from the user's `cat`. Refusing every native library would refuse numpy | The same, with `inputs=` |
| A variable is read by a computed name from a copy of the environment that a program also gets | The copy is a plain dict. Comparing all variables would refuse every resume from a new shell | A variable in `environment=` is compared |
| A library's setting is made outside the function | It may live in native code, and a module's variables also hold its caches | A setting that the function makes is part of its code |
| Rows are added to an undeclared file that a command names, during an evaluation or at its kill | That is exactly how its log behaves. Taking it for data would cost every logging evaluation its checkpoints, so one on short-lived machines would never end | Declared, it costs the checkpoints |
| A machine loses an undeclared file that `init` did not see read | `if exists: read` is how a cache is used. Refusing would stop each machine whose cache is cleared | Declared, its loss refuses the machine |
| A server that the user has started reads the real project | Nothing connects its read with the evaluation that asked for it | A helper that an isolated problem starts reads the copy |

The tests are `tests/optimize/test_declared_data.py`, `tests/host/test_declared_logs_and_caches.py` and `tests/host/test_isolated_from_edits.py`.

A function that says `inputs=[]` although its program has data has broken the condition. The refusal makes that a statement of the user's, where it was an assumption of evoring's.

## Evaluations that disturb each other

Here the score is not a function of the structure at all, and a plain pool of processes gives the same wrong numbers. To put them right, evoring would have to know which sharing was meant.

| Case | The same traces come from | What holds |
|---|---|---|
| An evaluation leaves a file that changes later scores | A cache. Removing it would cost each evaluation the cache, and 0.4.0, which did, deleted users' files | The scores are a plain loop's. A temporary folder gives right ones |
| A constructor opens a table with `"w"` | A settings file that each load must write anew. [Appending instead](bugs/constructor-wipes-its-table.md) was built, and broke those | The rows are those of two plain programs. With `"a"`, none is lost |
| Evaluators share a scratch file among the `outputs`, or across machines | A table that they lock correctly. Across machines the same path is mostly two files, and a network's file system tells of no other machine's writes | A name of its own for each evaluator, or isolation, gives right scores |
| A load prepares a shared database, or a file that only its program knows, or one that machines share | A load that only reads it, or that takes a lock | A draft that is renamed is never seen half written |

The tests are in `tests/host/test_like_separate_programs.py`.

A model that had written none of this checked both tables, and found that they hold. The premise on uses is the weaker one, since a sandbox can forbid undeclared reads without root. But that only enforces the same declaration, and reaches no server.

## Where the argument failed

**A noisy scratch file outside the project.** A plain pool gets it wrong too, but `minimize` already got it right on one machine, by claiming each file that Python writes. So it was no limit of design. Runs of a search file now do the same for files outside their working folder and their `outputs`, under a lock of their own.

**A declared variable.** The first draft of the table said that `environment=` closes that case, and its test failed: only machines that joined were held to it. Each evaluation now counts as reading those variables.

**A load that rewrites a shared file, in an isolated run.** The watch gives such loads turns, and isolation had dropped that, for the very runs that get it by default. An isolated problem is now held if its load rewrites a file outside its copy in place, at the same size, and an evaluation then reads or names it. `init` loads twice before it isolates a run, so it refuses most of them at once.

**Pruning by reports on old data.** A report names only 16 of its files, and an evaluator compared only those that it had read. Now all are entered in one log, and a change of any clears the reports. An earlier attempt had feared the cost of hashing files that an evaluator does not need. But the user's cache has the digest of each large one, from the evaluator that read it.
