# A drain that could not end said to wait

**Found by** a model that read the journal.

**How it showed.** When one of three members that stay went down during a drain, `status` said of the leavers: "Wait. They exit by themselves."

**Cause.** A drain waits until its entries have all their copies, and the advice did not depend on whether they could.

**Fix.** The advice names the peers that it waits for, and three remedies. A deadline was considered, but would leave acknowledged entries with two copies, which nobody has asked for.

**Test.** `tests/peer/test_blocked_drain.py`.

**Cost.** None.
