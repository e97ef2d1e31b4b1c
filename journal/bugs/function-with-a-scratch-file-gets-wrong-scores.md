# An evaluation with a scratch file of a fixed name gets other structures' scores

**Found by** a model that tested the clients.

**How it showed** A function wrote input.txt and ran a simulator on it. With three workers, 7 of 9 calls of `minimize` returned with 21 to 31 of 100 scores wrong. The other two were refused with the advice `noisy=True`.

**Cause** All evaluators share one working folder, and only one repeat at the start looks for a difference. Problem classes have the same evaluators.

**Fix** Files decide what to repeat, and only scores decide whether to stop. An audit hook notes the files through which an evaluation may pass data, and an abstract socket tells a worker that another uses the same one (`host/evaluator/scratch.py`).
The peer then has some of those results repeated before it takes them (`clashes.py`). A score that differs is kept out. A second within 64 results stops the peer, with the file's name and the remedy.
`minimize` raises at once, and the folder is neither resumed nor loaded. No evaluation waits for another, and a repeat has a timeout of its own. An evaluation that resumed from checkpoints is not compared.

These calls had 3 workers and 100 evaluations, which slept:

| The function | Before | After |
|---|---|---|
| writes, and its program reads 20 ms later | 4 of 4 returned, with 20 to 27 wrong scores | 9 of 9 were refused, one of them by the older check |
| writes, and its program reads at once | 4 of 4 returned, with 6 to 8 wrong scores | 9 of 9 were refused. With only 8 repeats, 1 of 6 returned 3 wrong scores |
| is right: holds a `multiprocessing.Lock` twice, or an `flock` | 12 s, 8 s | 16 s, 11 s |
| is right: reads a log to which its program appends; renames a cache into place; sends its program's output to one file | 8 s, 7 s, 8 s | 12 s, 10 s, 10 s |
| is right: fills a cache once; uses SQLite, a temporary folder, or a file for each slot; only writes a file | 4 to 9 s | 5 to 9 s, with at most 2 more repeats |

Ten other wrong functions were refused in one call each. They included all that the turns below had missed.

**Test** `tests/optimize/test_clashing_scratch_files.py`, `tests/host/test_scratch.py`. `tests/optimize/test_guarded_scratch_files.py` has a right function that the turns hung.

**Cost** Where evaluations share a file, each peer repeats its first 8 results at every start, and then 1 in 100. The first are up to 64 if they take 10 s together, and 3 if each takes 10 s.
If each takes over 10 minutes, they are repeated only at the first start. Each such result also waits for an answer from the peer. Other runs that are not noisy pay for one more audit hook.

At first a file was passed over if its folder was gone when the evaluation ended. A model that tested the fix got 16 of 31 scores wrong with a function that removes its work folder each time. Such files now count too.

## Tried and failed

**Taking turns.** An audit hook had each evaluation claim the files that it wrote in place, by an abstract socket. If two wanted one claim and the file was then read, the outcome was dropped and the evaluation made again.
From then on evaluations waited for their turn inside `open()`. That mended the first case. A model that tested the fix then found that it broke right programs:

| A right function that | With turns | Without |
|---|---|---|
| guards its file with a `multiprocessing.Lock`, twice an evaluation | Not ended after 120 s: one waits for its turn while it holds the lock. A lock folder does the same | 9 s |
| fills a cache with the same bytes, in 7 s of a timeout of 10 s | 3 of 6 evaluations time out, as the repeat shares the timeout | None does |
| reads its own line of a file to which a program appends | 71 s, one evaluation at a time | 12 s |
| holds its own lock once, briefly | 73 s | 14 s |

The sleeps in these functions make up their times. An evaluation whose threads each had a file hung past its timeout. Scores also stayed wrong if the function called `trial()`, whose lock passed for the user's own; if it removed the file before writing it; if native code or the same handle read it;
and after an evaluation that failed before it read its program's output. The timeout and the appended file could have been mended. The deadlock could not, since the hook cannot see most kinds of lock.
The fix was undone because it hung programs that had done all that the docs ask, and protected only some of those that had not.

**Only detecting a clash,** without waiting: the file no longer holds what this evaluation wrote, and was not just appended to. This was tried outside the product, with an audit hook, 3 processes and 100 evaluations of each function.
The file was compared at each read and each start of a program, or also at the end of the evaluation.

| The function | Wrong scores | At reads: missed | Also at the end: missed | Also at the end: false alarms |
|---|---|---|---|---|
| writes, and a program reads | 63 | 63 | 0 | 25 |
| writes, works, and reads | 83 | 83 | 82 | 0 |
| reads what its program wrote | 98 | 98 | 98 | 0 |
| writes and runs the program under a lock, and is right | 0 | 0 | 0 | 95 |

Python has no audit event for a write, a close or the end of a program. So what an evaluation wrote is learned only at its next event, which may be too late, and at its end a right function looks like a wrong one.

**Rejected without a trial.** A lock at every write would serialize all that write a log or fill a cache. A working folder for each evaluator breaks relative paths to data and outputs.

## What is left

A run from a search file has since got [private folders](../snapshot.md), which prevent a clash. The first four cases remain for `minimize` and for paths outside the project. The last two, which a model that tested the fix found, are closed: any refusal marks a search until it has been resumed, and Ctrl-C hands over a result that waits only for its repeat.

- **A noisy run.** No score can show a clash, and by the table above the files cannot tell a wrong function from one that holds a lock.
- **Rare clashes,** if fewer than two fall among the repeats. Results that were taken before a refusal also stay in a ring's archive.
- **Workers on different machines,** or in different network namespaces, with one shared folder: no socket joins them.
- **A file that only a program knows of,** which Python never opens and no command names.
- **A refusal by the older check** does not mark the folder, so `load` gave up to 58 wrong scores of 60 after the call had raised. A short `evoring run` can also finish, and exit 0, while its refused peers are being tried again.
- **Ctrl-C during a repeat.** The result is then only in the spool. `load` had 1 of 3 finished evaluations; a resume brought the others back, but without their rows in the history. This is new with the fix, which stays, as wrong scores are worse.
