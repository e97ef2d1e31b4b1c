# A call that touched nothing in the project

This revises [who used a file](who-used-a-file.md).

## The problem

On one machine, 60 to 80 peers shared a project folder in which other processes made files. The problem only appended to a log. In two of three runs all evaluators took turns, "since . changed in the project", and goodput was 10% and 43%. In one, restarts lacked results that had finished up to 200 s before, and said `resumed`.

**Reproduced** with 24 real peers in a user namespace that allows no inotify instance. Evaluations slept for 1 s, and another process made and removed a file every 0.3 s. After 20 s all peers were killed and started again.

| | Goodput before the files | With them | Finished, and lacking after the restart |
|---|---|---|---|
| 0.5.0 | 100% | 6% | 12, each 20 s old |
| Now | 100% | 99% | None |
| Now, with 64 peers and numpy loaded | 99% | 98% | None |

Each row is one run, on four busy cores. Evaluations that ended after the kill was sent are not counted.

**Cause.** Without inotify, or once its queue has overflowed, the watch walks the project and compares times. A folder's time tells of files that came and went, so "." counted as written. That reaches a call only if its process has listed a folder, and fanotify said that it had: it had seen the watch's own walk.

The missing results had the same cause. Each had been thrown away as possibly spoilt, and its repeat stood in line for a turn behind those of all other peers. They were never results, so no restart could say that it lacked them.

**Wrong guesses.**

- We expected an overflow. But 16 peers beside a process that made and removed files as fast as it could took no turn in 25 s. An overflow needs evaluators that are starved too, so the tests fake one. Which of the two losses the first runs had is unknown.
- We expected finished results that waited for a repeat outside the spool. Only [one kind](bugs/kill-loses-a-result-whose-data-is-being-hashed.md) did, and this problem could not make it.

## The rule

A call that has surely touched nothing in the project counts, whatever has happened there. Appending to a log is no touch. "Surely" means both:

- Python's audit hook, `os.stat` and fanotify show no use, and the problem has started no program and holds no file of the project open.
- Either no other process has used a file there, or the problem has no means to use one unseen.

Such a call skips the judgement. What changed meanwhile is noted for the next call that does touch something.

| Change | What it gains by itself |
|---|---|
| The watch's own walk is no listing by the problem | It ends the turns above, also for a problem that reads its data. A changed folder still reaches a call that has used files outside the snapshot |
| An untouched call is not judged | A switched link, or a look at edited data, repeats no such call. It saves a quarter of a quick evaluation's cost |
| An unread log sets off no search for helpers | It saves 0.8 ms for each evaluation that appends to one |
| A look takes only the events that are there when it begins | Before, it went on for as long as others made them faster, and a finished result waited unsaved meanwhile |
| An unread draft is judged by the name that it is renamed to | `sed -i` on a note costs nothing, as below |
| Only the problem's own read of a [prepared file](bugs/reload-rewrites-prepared-data.md) repeats an evaluation | The user's `cat` no longer throws away the running ones |

The draft was the stall of a simulator that runs in a temporary folder, on four busy cores. With a `sed -i` on a note every 5 s, 0.5.0 made 52 evaluations in 30 s. It is 112 now, against 121 undisturbed. An earlier pair of runs gave 41 and 101.

## What a call pays

The worker's own CPU time for each evaluation, from `tests/host/bench_evaluator.py`, before and after this change. The machine had a load of 50 to 100 on 32 cores, which about doubles every figure. The two ran side by side, each on one core. The quick cases had 25 rounds.

| Case, µs | Before | After |
|---|---|---|
| Quick, in batches | 266, 270 and 274 | 200, 203 and 211 |
| Quick, singly | 307 and 309 | 240 and 250 |
| After 50 ms, with cold caches | 704 and 707 | 643 and 607 |
| Quick, with a line in a log | 1,093, 1,079 and 1,061 | 245, 247 and 244 |

Alone in a loop, the watch's beginning and end of an empty call went from 54 to 32 µs. The rest is the folder's lock, four polls and the call's record. An evaluation that opens its log anew pays about 200 µs more, for the search for files that have stayed open.

## What the rule cannot cover

- **A call that starts a program is never surely untouched.** An unprivileged listener is told no process id but its own. Every case of `tests/known_issues/test_ordinary_projects.py` starts one, so all remain. [Isolation](../docs/inputs.md#isolated-evaluators) is for those. The same holds for native code without fanotify, and for a library that can reach a server, once others use the project.
- **A known input that is gone holds every call,** since a failed look leaves no trace.
- **A call waits while another has a turn,** as for a second run in the same folder. Nobody knows beforehand that it will touch nothing. To take the lock only at the first touch was not built: native code gives no warning, and a call that holds the user's own lock would deadlock.
- **The kernel still hands each append to every evaluator.** To ask for fewer events while calls touch nothing was not built either. Only inotify's event for an opening shows that native code has mapped a file.

## Edits without inotify

A second model spoilt a data file for moments beside 24 noisy runs. They read it through Python, `ctypes`, numpy or `cat`, with and without fanotify, and some shared the folder with a second run. With inotify, no score of about 31,000 was wrong. Without it, seven of eight runs had 1 to 10 wrong ones of about 800. One lasting edit gave 0.5.0 115 wrong scores of 420.

Only times are left then, and a file that changes during a call may be the problem's own. Such a suspect counted as unread, even after the repeat had not written it. Now only a file that is confirmed as the problem's does, and one that Python has read is known as an input.

Two edits of what only native code read still confirmed it. With inotify, a file that evaluations have read is an input, and no later write makes it the problem's. Without, no read is seen, so nothing became one. Now any evaluation that has counted may have read every file. A change that only times show confirms a file only before the first has.

We first let such a change confirm nothing at all. That held two sound problems of the tests, whose programs rewrite a scratch file that was left in the snapshot. The price now is smaller: without inotify, a problem that first rewrites such a file in a later evaluation is held, and is told both remedies.

## Three failures that had not been traced

**A kill lost a finished result** in `wide-peers-interrupted`, which allows 0.1 s from the function's return to the spool. It most likely has another cause. With 16 evaluators, a log outside the project and no turns, that time was at most 0.014 s in 192 evaluations. Beside four spinning processes a core, 8, 13 and 9 of 192 took longer than 0.1 s, and up to 0.29 s.
An evaluator runs at a lower priority, and can lose its core just after the function returns. We suspected the hand-over to the spool's thread. Writing directly left 7 and 14 of 192 over the limit, so that was not kept. Such a result is in flight, and is evaluated again. The scenario itself passed once more, at a load of 2.6 a core.

**`test_kills_at_any_moment_cost_at_most_the_evaluation_in_flight` timed out.** It needs 9 s of CPU in a worker of low priority, within 60 s. Four copies on one busy core timed out in 8 of 8 runs. The four whose logs were read had each done about 4,800 of 20,000 evaluations, so none had stuck early. Alone it passes in 10 s. It now runs with the tests that need an idle machine.

**`test_a_script_that_was_only_looked_at_may_be_edited` was refused a resume.** Load was a wrong lead. `test_scratch.py` installed the audit hook in pytest's own process, where it noted later tests' commands as hiding Pythons. The forks of `minimize` inherited that. It failed whenever the two shared a process. Those tests now use a process of their own; a user's caller never has the hook.
