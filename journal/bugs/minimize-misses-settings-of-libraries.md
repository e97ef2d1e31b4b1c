# `minimize` missed a new filter of warnings

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** The function's hashes stayed the same when warnings became errors.

**Cause.** A library counts only by its name and version.

**Fix.** `optimize/resuming/settings.py` reads the settings of six libraries, and a change is a doubt. Others are still missed ([a condition](../what-cannot-be-seen.md)), since a setting may live in native code, and a module's variables also hold its caches.

Two general ways were tried on `csv.field_size_limit`. A hash of the library's plain variables was the same for limits of 9 and 99. A hash of its native module's writable memory differed between two starts with the same limit, so no search would resume. Only a call of the library's own getter tells, and nothing marks a function as one.

**Test.** `tests/optimize/test_unseen_edits.py`.

**Cost.** A folder that was made under such a setting raises one doubt after the upgrade.
