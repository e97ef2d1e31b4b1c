# Reports that were made on an edited file pruned sound evaluations

**Found by** a model that went through the known faults.

**How it showed.** A data file of the project was edited and then restored. The evaluation that had read the edit did not count, but its report pruned the next one.

**Cause.** A report's stamp covers only the files outside the snapshot.

**Fix.** An evaluation that has read an edited file stops using the rungs. Reports on wrong undeclared data are still rivals of evaluators that have read another set of files.

**Test.** `test_a_report_that_is_made_on_an_edited_file_of_the_snapshot_is_no_rival` in `tests/host/test_wrong_data.py`.

**Cost.** Such an evaluation is not pruned either.
