# An evaluation with a scratch file of a fixed name gets other structures' scores

**Found by** a model that tested the clients.

**How it showed** A function wrote input.txt and ran a simulator on it. With three workers, 7 of 9 calls of `minimize` returned with 21 to 31 of 100 scores wrong. The other two were refused with the advice `noisy=True`.

**Cause** All evaluators share one working folder, and only one repeat at the start looks for a difference. Problem classes have the same evaluators.

**Fix** None: the bug is open. A fix was made and taken out again. The docs and every refusal that advises `noisy` now name this cause first, with a temporary folder as the remedy.

**Test** `tests/known_issues/test_shared_scratch_file.py` shows the bug. `tests/optimize/test_guarded_scratch_files.py` has a right function that the fix hung.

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

## What is left to try

Refuse on scores, which cannot accuse a right function: once two evaluators have written one file, repeat more results than the one at the start. That costs right functions those repeats, and does nothing for a noisy run.
