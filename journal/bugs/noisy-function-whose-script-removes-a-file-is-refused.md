# A noisy `minimize` was refused if its script removed a file that it had read

**Found by** the model that made the [fix for a function's own files](noisy-function-that-moves-its-work-folder-is-refused.md), as a case that it left.

**How it showed.** The function read a file that was older than the call, and ran `sh clean.sh`, which deleted it. The call raised "changed during the search", and its results could not be loaded.

**Cause.** Since the [fix for removed data](noisy-minimize-mixes-scores-when-a-data-file-is-removed.md), such a file could go only if Python removed it or a command named it.

**Fix.** It no longer matters who removes a file on which no score rests yet. A file may go until an evaluation that read it has ended with it in place, in this call or an earlier one.
An evaluation under which it goes is made again, so no score of the old data is kept. After two of those, an evaluator takes the removals for the function's habit, and keeps the scores.

**Test.** `tests/optimize/test_script_uses_up_a_file.py`.

**Cost.** Up to two more evaluations for each evaluator of such a function. They are shown as failures, but not counted as such. Each file takes a second line in the list of files.

**Tried and failed.** Rejected: excusing every file that goes while a program runs. A search that runs a simulator would keep scores of data that its user had removed.
Also rejected: undoing the fix for removed data. That bug put 409 wrong scores in a `top` of 800, in silence; this one raises, and names a remedy that works.

## What is left

A script that removes a file which earlier evaluations have read and left in place still ends the call, unless it has a `version`. Scores rest on that file, and Linux tells an unprivileged process nothing of who has removed one.
