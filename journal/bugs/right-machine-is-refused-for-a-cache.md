# A right machine of a noisy run was refused for a cache, and the refusal named no file

**Found by** a model that read the code for faults.

**How it showed.** One peer was rebuilding a cache that `init` had taken for data. A newcomer was refused meanwhile.

**Cause.** A worker told of its outputs only when its evaluation had ended.

**Fix.** It tells at once, before it opens the file, and the peer keeps that on its disk. Every refusal names the data and source files that differ. For what Python does not see written, the refusal offers `outputs` in the run file; the hash that it offered before was of no use for a file that keeps changing.

**Test.** `tests/ring/test_right_machines_stay.py` and `tests/host/test_other_data.py`.

**Cost.** None.

**Tried and failed.** Until its evaluation ends, a log that another program has appended to looks like data that has got more rows. Letting it pass would trade a refusal for a wrong answer, so that case still needs `outputs`.
