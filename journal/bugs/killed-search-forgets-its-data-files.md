# After a hard kill, minimize had no record of the files that the function read

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** All processes were killed and a data file was corrected. The same call resumed in silence, with false scores in `top`.

**Cause.** The list was in shared memory, and reached the folder only when the launcher ended.

**Fix.** Evaluators write the list in the search's folder, before each read. The launcher hashes new files as they appear, so that a copy with another time still passes.

**Test.** `tests/optimize/test_whole_answers.py`: `test_a_kill_of_every_process_leaves_the_record_of_the_data`.

**Cost.** Data is hashed while the search runs, not after it. The small scratch folder in shared memory is still left behind by such a kill.
