# After Ctrl-C, load lacked a wildly good result

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** Ctrl-C came a second after a loss of 0. The search said "stopped and saved", and `load` gave 1.0001.

**Cause.** Such a record is evaluated again before it counts. Meanwhile it is only in the spool, which `load` did not read.

**Fix.** `load` takes it from the spool if a check was cut short, and warns that it was being evaluated again.

**Test.** `tests/optimize/test_whole_answers.py`: `test_load_keeps_a_record_whose_repeat_was_interrupted_apart_from_the_best`.

**Cost.** `load` could show a record that the check would have corrected. It now [keeps it apart](../repeated-records.md#stopped-runs).

**Tried and failed.** Considered and rejected: giving it to the check of a resumed folder too, where a fluke would have the search begin anew.
