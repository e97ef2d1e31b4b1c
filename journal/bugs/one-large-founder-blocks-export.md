# One submit with a 128-bit `founder` made `export` crash

**Found by** a model that tried inputs from public bug reports.

**How it showed.** The submit was acknowledged. From then on `export` ended in an `OverflowError`.

**Cause.** The leaders went to the process that averages them as MessagePack, whose integers end at 64 bits. A structure is JSON, whose integers do not.

**Fix.** They go as JSON.

**Test.** `tests/results/test_large_numbers.py`.

**Cost.** The scratch file holds the weights as base64, a third larger.

**Tried and failed.** A bound on `founder` was written and taken out: it would not have helped an archive that holds such an entry already.
