# The run owns its inputs

## The problem

0.3.0 inferred what a fitness function reads and writes. It scanned source for names of files and scripts, followed listings, and judged from the times of files whether a change was an edit or an output.
Three separate guessers did that, for rings, for forks and for `minimize`, in 2,358 lines with the check. None saw native code. Each round of testing found another case, and nine known issues
were left, in both directions: wrong scores were accepted, and right machines were refused.

The two errors cannot both be removed, since an edit by a person and a write by the problem's own program leave the same traces.

## What was weighed

Only the last row was built. The others were judged by reasoning.

| Option | Why not, or why |
|---|---|
| Trace system calls | It sees native code, but needs ptrace or fanotify, which clusters deny. It still cannot say what a rare structure will read |
| Mount an overlay for each worker | It needs user namespaces |
| Require every input to be declared | No existing program would run, and a forgotten file would be silent |
| **Copy the project, and declare the rest** | An edit cannot reach the copy, so nothing has to tell it from an output |

## Choices that were not obvious

- **Private folders are temporary, and not in the peer's folder.** They hold links to the project's neighbours and to large inputs, which `scp -r` of a peer's folder would follow. A peer must also evaluate while its own disk is full or stalled.
- **Three levels of neighbours are linked.** Otherwise `glob("../data/*")` would find nothing, and give a wrong score in silence.
- **Small files are copied.** Root writes through a link to a read-only file. The linked ones are watched like declared inputs, and the stored copy is repaired at the next start.
- **Logs are not ignored by their endings.** `result.out` may be a simulator's scratch file, which a link would share, and `flight.log` may be data. The price is that a fork scores everything again after a log in the project has grown.
- **The list of files is in the run file.** A machine without the stored copy can then say which file of its own differs.
- **Versions of packages are beside the snapshot, and not in its name.** They are known only after a load, which needs the snapshot, and a lazy import would make the name depend on which structures `init` drew.
- **An update is a signed file, and no part of the ring's config.** The files must be copied to each machine anyway. Peers need not agree on when they switch, as both snapshots give the same scores.
- **`minimize` uses the peers' notes of files,** in place of a recorder of its own. A noisy call now stops before a score of changed data counts, so it can be resumed once the data is restored. Before, its folder was given up.

## One load for each slot

At first a peer loaded the problem once, and each fork moved to a copy of the loader's folder. Paths from the load then [led to the wrong folder](bugs/loaded-paths-lead-to-another-folder.md).

| Option | Why not, or why |
|---|---|
| Detect a use of the loader's folder, and then load alone | It was built, in 24f5556. No hook sees native code, or a path in a file that a program reads |
| Load under `/proc/self/cwd`, which differs by process | `Path.resolve()` and `os.getcwd()` give the real folder |
| Share one load and its folder until anything writes there | A folder's time misses a file that is overwritten. inotify would see all but writes through a mapping, and is the way to try if the memory is needed. Every evaluation under way at the first write, and its checkpoints, would have to be dropped |
| Mount each copy at the same path | It needs user namespaces |
| **Load in each slot's folder, and fork only that slot's workers there** | The two folders are one, so nothing has to be detected |

The price is one load for each evaluator, in time and memory, as in 0.3.0; [the fork server's figures](fork-server.md) show how much. Replacing a worker is still a fork, and one look at each file of its folder. `minimize` and the pitch problem have no private folders, and still share one load.

## What it costs

One run of each, on a busy machine, for a project of 1,000 files of 5 KB, by timing the calls in one process:

| Step | Time |
|---|---|
| Taking the snapshot | 0.4 to 0.5 s |
| Laying it out, at each start of a peer | 0.2 s |
| A worker's folder, once for each slot | 0.1 s; 2 ms if the files are declared as an input instead |
| Each evaluation | 0.9 µs; 12 µs with one declared file |

The change was expected to save 1,000 lines, and saved none. About 1,700 went. The snapshot, the folders, updates and their messages took about 750, and the net for what is undeclared took most of the rest.
A noisy run would accept other outside data without that net, which 0.3.0 refused, and `minimize` has nothing else. So it stayed.

## Wrong guesses

- Declared inputs were first verified after the load. A constructor that had read half a copy, or an empty mount, then passed once the data was right. They are now verified before it, and must not change during it.
- Files were hashed first and copied after the trial evaluation, so `evoring run > run.log` refused its own log. The copy is now what is hashed.
- A file that is newer than the evaluation that reads it was taken to show that the evaluation adds to that folder. Three tests then missed a file that was added a moment before. The folder must have changed since the evaluation listed it.
- A file that was first named to a program stayed uncompared even after Python had read it, and half a copy passed.
- Every variable that the function reads was compared on resuming, so `threads=2` began a new search. The variables that evoring sets are left out.

## What cannot be known

| Case | Why |
|---|---|
| A noisy run, or a slow one before its first result, depends on an undeclared variable or on the machine | There is no score to repeat; see [One fitness](one-fitness.md#what-is-left). A variable that the code reads may be a host's name or a password, which right machines differ in |
| Undeclared data that only another program or native code reads | Python sees at most its name, and the same program may write it. [What the net makes of a name](bugs/undeclared-data-goes-unnoticed.md) |
| Evaluations share a scratch file outside their private folders, or in `minimize`; and the fitness is noisy, clashes are rare, or the machines differ | A lock makes the same uses of a file right, so only a repeated score can show a clash. [The measurements](bugs/function-with-a-scratch-file-gets-wrong-scores.md) |

The net is not a pure record. An undeclared file is watched no longer once it has changed under four tries of one evaluation, or the job would never end. A listing with unread files is not compared if the problem runs programs, which may add to it.
The first net had only these two rules, and [missed much that 0.3.0 had noticed](bugs/undeclared-data-goes-unnoticed.md).
