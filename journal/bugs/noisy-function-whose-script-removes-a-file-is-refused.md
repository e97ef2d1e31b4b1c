# A noisy `minimize` was refused if its script removed a file that it had read

**Found by** the model that made the [fix for a function's own files](noisy-function-that-moves-its-work-folder-is-refused.md), as a case that it left.

**How it showed.** The function read a file that was older than the call, and ran `sh clean.sh`, which deleted it. The call raised "changed during the search", and its results could not be loaded.

**Cause.** Since the [fix for removed data](noisy-minimize-mixes-scores-when-a-data-file-is-removed.md), such a file could go only if Python removed it or a command named it.

**Tried and failed.** A file was allowed to go until an evaluation that read it had ended with it in place. An evaluation under which it went was made again, so that no score of the old data would be kept.
A model that tested this fix found that a function which caches its data repeats the evaluation with that same data. The call returned, and the next one listed 10 scores of each data set, with no warning. The fix was undone, as wrong scores are worse than a refusal.
Replacing the evaluator after such a loss might mend that, and was not tried.

Rejected: excusing every file that goes while a program runs. A search that runs a simulator would keep scores of data that its user had removed.
Also rejected: undoing the fix for removed data. That bug put 409 wrong scores in a `top` of 800, in silence.

**Test.** `test_a_script_may_use_up_a_file` in `tests/optimize/test_hidden_changes.py`. It has [since been closed](../what-minimize-cannot-see.md).
