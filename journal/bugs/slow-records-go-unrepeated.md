# A very slow function's records were listed without a repeat

**Found by** a model that listed the limits of the promises.

**How it showed.** With evaluations of over 10 minutes, one fluke set a false best for good.

**Cause.** Such records were listed at once to save time. Those with checkpoints were never repeated, since a repeat resumed only on its own peer, and might have outlasted every machine.

**Fix.** The exception is deleted. The checkpoints of a record's repeat belong to no peer, so whoever adopts the record goes on with it.

**Test.** `tests/peer/test_records.py`.

**Cost.** A slow function's records are listed up to three evaluations later, and each repeat takes two evaluations. A slow training that varies must now be declared noisy, like a quick one.
