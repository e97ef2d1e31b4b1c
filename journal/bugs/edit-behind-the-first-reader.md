# A noisy `minimize` kept the score of a program that had read its data just before an edit

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** The data was edited during the first evaluation. That one's score was listed beside those of the new data.

**Cause.** A file gets its stamp when its first reader ends. One that had changed by then was taken for a log.

**Fix.** Nothing tells the two apart, so the evaluation is made again, which is right for both. A worker does that once. Each try now has the whole timeout, where three had shared one. Refusing instead would end every search whose script looks at its old log before it appends.

**Test.** `tests/optimize/test_edits_during_a_call.py`.

**Cost.** With such a log, each worker can make one evaluation twice in a call.

**With `trial()`.** A repeat would resume from checkpoints of the old data, so at first the score still counted. The checkpoints are now discarded, and the evaluation begins anew. A native library's cache that another worker writes can so cost each worker one training in a call.

**What is left.** The score of a trial still counts if it has started a process, since a program's log would cost whole trainings (`tests/known_issues/test_edits_during_a_call.py`). It also counts after a resume or notice, or machines with short lives might never end it. A function that changes an object of the space cannot be repeated in place.
