# The points of a batch shared an object that the function changed

**Found by** a model that tested whether answers are true.

**How it showed.** With `batch=16` and a model in the space, 14 to 35 of 200 listed scores were not their points'.

**Cause.** The change was noticed and the worker replaced, but the batch's scores were kept.

**Fix.** Such a batch does not count. The workers note which object changed, and from then on each point gets a deep copy of it. Copying every object from the start was rejected, since most are data that is large and only read.

**Test.** `tests/optimize/test_batches.py`.

**Cost.** One batch for each worker, once. An object that cannot be copied or compared, such as a connection, makes every point come alone.
