# A noisy `minimize` mixed scores from two versions of its data

**Found by** a model that tested the clients, from reading. It was then shown on real processes.

**How it showed.** A data file went from 100 to 0 during the call. The result ranked scores near 0 and near 100 together, with no word. Without `noisy`, the same call raised.

**Cause.** The peers of a noisy run go by the run file's hashes, and `minimize` records none. It keeps its own list of files, and compared that only before a resume.

**Fix.** It also compares that list every 5 s, and before it returns. The call raises and names the file, and the next call begins anew.

**Test.** `tests/optimize/test_data_changes_in_a_noisy_call.py`.

**Cost.** A `stat` of each file every 5 s. A noisy function that reads a file which another program keeps changing now needs a `version`, as it did to resume.

**Tried and failed.** At first the refusal was not recorded. A model that tested the fix restored the file, and the same call resumed with the wrong scores. The folder is now marked.
A file that is wrong only between two looks still passes, and is a known issue. To see that, each evaluator would have to hash a file whenever its time has changed.
The first fix also raised for a file that the function itself had read and deleted.
