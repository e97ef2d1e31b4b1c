# An edit of one of many declared files gets into scores

**Found by** a model that tested the snapshot.

**How it showed** One of 4,000 declared files was edited under a run, and restored. 41 of 400 scores were of the edited data, and one of them was the best.

**Cause** Over 16 files are looked at for only 1% of the time, and results between two looks counted. The regression test found a second cause: the states from the load were dropped, so the first look after it took an edit for the original.

**Fix** After each evaluation and report, the evaluator also looks at the declared files that Python opened, listed or named to a program. A change there starts the whole look at once. A file that only native code opens still waits for the next look. Closing that gap needs results to be held back until then, since a look at 100,000 files after each evaluation would outlast most of them.

**Test** `tests/host/test_snapshot.py::test_an_edit_of_one_of_many_declared_files_is_in_no_score`
