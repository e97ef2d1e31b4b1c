# The remedy for mixed scores cut an import short

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** `status` advised ending the peers and forking, while the late folder that showed the difference was still being imported.

**Cause.** The obstacle appears with the sample of that folder, which comes first.

**Fix.** The remedy begins with letting the import end.

**Test.** `tests/peer/test_samples.py`.

**Cost.** None.
