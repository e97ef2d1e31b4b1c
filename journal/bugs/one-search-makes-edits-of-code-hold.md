# After one search of the project, editing code holds a problem that starts programs

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** Evaluations took 4 s in a shell script. After one `grep -r`, the user opened and saved the problem's module every 2 s for a minute. The run was held for that module, and made 6 and 14 evaluations in two tries, against 48 without the search.

**Cause.** The search sets `READS_CODE` to yes, so an editor's reads count as the programs'. Only an evaluation that is not doubted sets it back.

**Fix.** In part. Once an evaluation has read no code, reads that include the imported modules must recur in three evaluations in a row. A search during a machine's first evaluation still counts, since nothing yet speaks against it, and a wrong "no" lets an edit into scores.

**Test.** `test_code_can_be_edited_after_a_search_of_the_project` in `tests/host/test_ordinary_work.py`. The test of that name in `tests/known_issues/test_ordinary_projects.py` shows what remains.

**Cost.** If programs begin to read the imported modules only later in a run, an edit goes unnoticed for three of an evaluator's calls, and not for one.
