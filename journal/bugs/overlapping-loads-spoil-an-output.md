# An evaluation is scored with an output that several loads wrote at once

**Found by** a model that tested the last fixes before 0.5.0.

**How it showed.** The load began a file among the `outputs`, and appended to it two seconds later. Three peers loaded side by side, so the file had its second part three times. Only later structures read it, and the first one or two of them kept a wrong score.

**Cause.** Loads take turns only from the first read on. Since `78f5bb1a`, `Preparations.may_be_misread` lets that read count if no load is under way, whatever earlier loads have left.

**Fix.** Open, and this one is untried: repeat an evaluation that may itself have made the first read. A load avoids the fault if it writes a draft and renames it.

**Test.** `tests/known_issues/test_late_fixes.py`, which is expected to fail.
