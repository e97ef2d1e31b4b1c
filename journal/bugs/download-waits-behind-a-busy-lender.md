# A download waited behind the repair from one busy lender

**Found by** a model, [in the simulator](../one-scheduler.md).

**How it showed.** A download of large weights timed out during a repair, although another peer had them.

**Cause.** A fetch could pass those that waited only if its first source was another lender.

**Fix.** While most fetches wait for their turns, a further one begins with a source that none of them is asking.

**Test.** `tests/peer/test_busy_lender.py`.

**Cost.** That source may lack the bundle, which costs a round trip.
