# A backup was called whole without being checked

**Found by** a model that compared the promises with the known limits. Beyond 2 GB, a repeated backup hashed only a part of its old files, so it could exit with 0 up to 63 times over a damaged one. And a backup of a search by `minimize` exited with 0 without the record of the files that the function reads, if the call's machine was down. A restore could then mix the scores of two functions.

**Cause.** The first was [a choice for speed](../large-indexes.md#checking-a-large-backup). The second was documented, and not counted among what a backup lacks.

**Fix.** Every backup hashes every file, and the code that chose among them is gone. A backup without that record is incomplete, and says how to get it.

**Cost.** Each backup reads the whole folder once. Three weeks of history, 150 GB, take 20 minutes at the 125 MB/s of a link of 1 Gbit/s. That is computed, not measured.

**What is left.** A backup is incomplete if any two members stay down, even if they share no file of the history. Only its holders know a file's name, so nothing shows that the two had none in common. Comparing rows with counts cannot tell a lost last file from the seconds that were never copied.

**Tests.** `test_a_large_one_finds_all_silent_damage_at_once` and `test_one_of_a_call_is_incomplete_without_the_record_of_what_the_function_reads`, in `tests/results/test_backup.py`.
