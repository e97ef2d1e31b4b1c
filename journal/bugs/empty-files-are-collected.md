# A result whose files were empty lost them at a restart

**Found by** a model that tested large weights on real peers, and had written none of the code.

**How it showed.** `evaluate` returned a folder in which it had saved no bytes. The result was acknowledged, and all three peers were restarted. `get --files` then failed for good, and `lost_entries` was 0. It did so in both of two runs, and not with a file of one byte.

**Cause.** A start finds the entries that have bundles by an index on `size > length(body)`. This bundle added nothing to the size, so nothing named it, and every holder deleted it.

**Fix.** A bundle counts as at least one byte.

**Test.** `tests/peer/test_bundle_readers.py`.

**Cost.** None.
