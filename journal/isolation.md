# A real copy for each evaluator

## The problem

Evaluations work in the real project, and a watch decides whether each counts. inotify does not say who used a file, so for a problem that starts programs the watch [guesses](who-used-a-file.md). Eight tests showed edits that it took for a program's own work, and that changed a noisy run's scores with no error. Three releases had each added a guess, and each guess had made a new hole.

The watch also costs time. Evaluations that share a scratch file take turns, so a machine uses one core.

## The options

| Option | Result |
|---|---|
| More guesses | A person's edit and a program's write leave the same events. No rule separates them |
| Mount namespaces with an overlay | Ubuntu 24.04 and Docker's default profile refuse the mounts, so the fallback would be the design. In an unprivileged overlay, renaming a folder of the snapshot failed |
| Landlock | Older enterprise kernels and gVisor lack it, and `cat a \|\| echo default` swallows a denial |
| A folder of links that is tidied after each call, as in 0.4.0 | `cp -r` copies the links, and a program then deletes the user's files through them |
| Real copies for every run | A throwaway prototype deleted the watch. It broke documented programs: `outputs` in the project, large inputs there, full paths and ignored files. It also costs each evaluator a project's worth of disk |
| **Real copies where the watch is weakest, and on request** | Chosen |

The first four were tried or read about before this work, and not again for it.

An exact run repeats scores, so a missed edit is soon caught. A problem without programs is seen whole through Python's audit events. That leaves the noisy run that starts programs, and there copies are the default.

## The choices

**No link for `outputs`.** The prototype linked them at first, and `cp -r models work; rm work/*.bin` deleted the user's file during `try`. So an output in the project is refused, with the advice to write `../models`. The user's own links stay links, as they have the same hazard in a plain loop. Links within the snapshot are part of its name, but only in an isolated run. Otherwise a fork of an older run would take an unchanged project for a changed one.

**`init` refuses rather than falls back.** A silent return to the watch would make the safe default depend on details that nobody sees. It tries the problem in the project first, as before, since only that shows which ignored files it reads, and then once more in a copy.

**A worker that replaces another goes on in its copy.** A fresh copy for each process is simpler, and no killed evaluation could leave anything behind. But every failed evaluation replaces its worker, and nothing tells scratch from results. A run in which a tenth fail would keep a folder of scratch files for each failure, until the disk is full. Pipes and sockets are removed for the new worker. They hold nothing, and a problem that makes one for its solver could otherwise never start again.

**What is left is not carried into the next process's copy.** That would bound the number of kept folders. But the user may be editing them, and after a power cut an unsynced copy would pass for the problem's work.

**A janitor removes the copies of a killed process.** The prototype left that to the peer's next start, so a killed `try` or `export` left a copy for ever. The janitor is a shell that waits on a pipe, and becomes a Python only if there is work. It waits for a lock that the workers share, so it never removes a file under a living one. If it dies too, the next command in that project on that machine does the same.

**Only unchanged files are removed:** those with the inode, size and times that evoring gave them, or with the snapshot's contents. A copy is made under a draft's name, so one that is half made holds nothing of the problem's.

**One check of the watch stays.** A solver that fails leaves the last evaluation's output, which then gives a wrong score. In a copy every event is the evaluator's own, so that check needs no guess about the user.

**A noisy problem is loaded twice in its copy by `init`.** In the project, a load that fails on its own leftovers stops the second evaluator at once. With copies every first load succeeds, so that would show only after a failed evaluation, perhaps days later. An old reproduction found this, whose load creates a table in a database.

## Measured

Wall seconds of `evoring run` with one peer, three alternating runs of each, on four cores of a busy machine with ext4.

| Run | In the project | Isolated |
|---|---|---|
| 200 evaluations that sleep 0.1 s and share a scratch file, 8 evaluators | 38.2, 37.2, 36.3 | 6.5, 5.9, 6.0 |
| 200 trivial evaluations, a project of 245 MB, 3 evaluators | 5.0, 5.1, 6.0 | 6.3, 6.6, 6.6 |

Copies on a network's file system, and hundreds of evaluators on one disk, were not measured.

## What a copy gives up

- A load that prepares a file outside its copy takes no turn. It is [held instead](what-cannot-be-seen.md#where-the-argument-failed), where that shows.
- A problem that edits its own template is not held. It scores as a plain loop does. That reproduction's evaluations also delete rows for good, and only 0.4.0's tidying gave them a whole database each time.
- A server that the user has started in the real project reads the real files. A full path in a text file of the snapshot is refused, and one that Python or a command uses holds the run. One that a program computes is not seen.

## What the default broke

A second model ran noisy problems that follow the manual of 0.5.0, whose right score was known, for 40 to 150 evaluations. Those in the first three rows were all scored rightly by 0.5.0. Every run ended with status 0.

| The problem | Isolated by default | Now |
|---|---|---|
| Its script has a scratch file in the real project, by a full path, a variable or `../project` | It lost its turns. 26 to 32 of about 92 scores were another structure's | `init` refuses it |
| Its script reads an ignored file by a pattern, or takes a default | All 55 scores had the default | `init` refuses it |
| One structure in 16 looks for a private or an ignored file | 10 wrong scores, or 10 failures | Those evaluations are held, and the file is named |
| Its solver sometimes fails, and its output is in `ignore` | Held for the output that `init` had left in the project | They count as failures |
| It reads `../g*`, and the project is a mount point | All 52 scores had the default | It is held |
| It began in the project, reads an ignored file, and is resumed isolated | 54 of 109 scores had the default | A noisy run cannot be moved into copies |

**Only `init` watches the real project.** The turns that `minimize` gives to programs' scratch files would have kept the first case running. But a person who saves a file twice during a long evaluation would then cost that evaluation, which is what isolation is there to end. A wrong refusal costs seconds. To make one rare, the file must show in two trials, and not in a pause as long.

The setting was also among the terms from which the ring's key comes, although it may be edited. A peer that restarted with the edit could not have talked to the others.

These held: an ordinary user with a joined machine that lacks the project, a kill of every process including the janitors, weights of 20 MB, a full disk, and a solver that goes on writing after its timeout.

These remain:

- A problem that fills in its template in place gets a plain loop's wrong scores, if `init` does not see that in the project. An edit that is right each time, such as `s/^x=.*/x=5/`, makes the same events.
- Each start leaves a folder for each evaluator that has written. A short run and an export with a scratch file of 20 MB left 96 MB.

## A first program that starts after `init`

Such a run went on in the project, with the weak watch that nobody had chosen.

| Option | Result |
|---|---|
| Move it into copies then | The last row above: 54 of 109 scores changed, and no repeat can show that |
| Isolate every noisy run | It breaks the documented programs of the first table, for problems that need no copy |
| Discard only the evaluations that start one | A structure that needs the program would be put off for ever, in silence |
| **Hold the machine until the user chooses** | Chosen. Every score so far was made without a program, so all stand |

`isolated` therefore has a third state, unset. The listener that `init` uses leaves a mark, which also holds each later worker's load. A run of 0.5.0 had no such setting, and goes on as before. A program that only native code starts is seen by neither.
