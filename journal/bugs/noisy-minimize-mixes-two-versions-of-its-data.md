# A noisy `minimize` mixed scores from two versions of its data

**Found by** a model that tested the clients, from reading. It was then shown on real processes.

**How it showed.** A data file went from 100 to 0 during the call. The result ranked scores near 0 and near 100 together, with no word. Without `noisy`, the same call raised.

**Cause.** The peers of a noisy run go by the run file's hashes, and `minimize` records none. It keeps its own list of files, and compared that only before a resume.

**Fix.** It also compares that list every 5 s, and before it returns. The call raises and names the file, and the next call begins anew.

**Test.** `tests/optimize/test_data_changes_in_a_noisy_call.py`.

**Cost.** A `stat` of each file every 5 s. A noisy function that reads a file which another program keeps changing now needs a `version`, as it did to resume.

**Tried and failed.** At first the refusal was not recorded. A model that tested the fix restored the file, and the same call resumed with the wrong scores. The folder is now marked.
The first fix also raised for a file that the function itself had read and deleted.

## Data that is wrong between two looks

**How it showed.** A file was wrong for 15 evaluations, and then as before. The call returned those scores as its best.

**Fix.** When the function opens a listed file, its evaluator compares the size and both times, of which `ctime` cannot be set back. If one has changed, it adds the file's hash to the list before it hands over the result. A file with two hashes stays changed for good (`optimize/resuming/inputs.py`). An evaluation under which such a file was written is made again.

**Test.** `tests/optimize/test_data_wrong_for_a_moment.py`.

**Cost.** Two calls of `stat` for each listed file that a noisy evaluation opens. After a `touch` or `chmod`, each evaluator hashes the file once, and may repeat an evaluation. It does so only twice for a file, or a program that keeps rewriting the same content would stop the search. From then on it misses a change that begins after the file was opened, and is undone before any evaluator opens it again.

**Tried and failed.** Rejected without being built: raising at any change of `ctime`. A `chmod`, a hard link or a checkout of the same content would then end a long search for good.
