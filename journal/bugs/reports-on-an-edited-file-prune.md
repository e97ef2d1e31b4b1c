# Reports that were made on an edited file pruned sound evaluations

**Found by** a model that went through the known faults.

**How it showed.** A data file of the project was edited and then restored. The evaluation that had read the edit did not count, but its report pruned the next one.

**Cause.** A report's stamp covers only the files outside the snapshot.

**Fix.** An evaluation that has read an edited file stops using the rungs.

**Test.** `test_a_report_that_is_made_on_an_edited_file_of_the_snapshot_is_no_rival` in `tests/host/test_wrong_data.py`.

**Cost.** Such an evaluation is not pruned either.

## Undeclared data

A report on wrong undeclared data still pruned, if the two evaluators had read different sets of files. Its stamp was one digest of all of them, which says nothing about another set.

**Fix.** A report also holds a digest of the code, and of each of the first 15 files that its evaluator read. It is passed over if one differs from the reader's own.

**Test.** `test_a_report_on_wrong_data_is_no_rival_although_the_other_files_differ`, in the same file.

**Cost.** A report grows by 22 bytes for each such digest.

**What was left,** and has since [been fixed](../what-cannot-be-seen.md#where-the-argument-failed). Later files, and those that the reader has not read. Hashing those would read data that the problem may not need, and the watch would take that read for the problem's.
Passing over every report of another set would end pruning wherever a structure picks its files.
