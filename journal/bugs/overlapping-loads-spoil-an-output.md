# An evaluation is scored with an output that several loads wrote at once

**Found by** a model that tested the last fixes before 0.5.0.

**How it showed.** The load began a file among the `outputs`, and appended to it two seconds later. Three peers loaded side by side, so the file had its second part three times. Only later structures read it, and the first one or two of them kept a wrong score.

**Cause.** Loads take turns only from the first read on. Since `78f5bb1a`, `Preparations.may_be_misread` lets that read count if no load is under way, whatever earlier loads have left.

**Fix.** `78f5bb1a` was undone, so the evaluation that meets the first read is made again after a load with a turn.

**Test.** `test_no_score_comes_from_an_output_that_two_loads_wrote_at_once` in `tests/host/test_ordinary_work.py`.

**Cost.** The user's first look at such a file repeats the running evaluations.
