# After a restore, new failures were hidden by the copies of an older table

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** A peer was put back to an older folder, and started cut off for 25 s. `failures` then gave it 300 of its 512, and called 212 uncounted. With no cut, the larger copy arrived before its first failure, and the count was right.

**Cause.** A peer counts on in one file across restarts, and of two copies the larger is taken to have everything. After a restore there are two lines of that file.

**Fix.** A start that is not `resumed` begins a new table. The same steps then gave 502 of 502.

**Test.** `tests/ring/test_failures_after_a_restore.py`.

**Cost.** One more small file for each such start of a peer that has had failures.

**Tried and failed.** Rejected by reasoning: a new table at every start. Tables are never deleted, `failures` fetches them all, and a peer may restart hundreds of times.
