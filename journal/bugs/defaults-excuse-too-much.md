# `defaults` excused edits that had nothing to do with it

**Found by** a model that tested the Python library and joining.

**How it showed.** With no new parameter, 14 of 320 scores were stale. For a `partial`, changed data was excused too.

**Cause.** Any `defaults` excused one hash, which could also hold data.

**Fix.** Only a parameter that old results lack excuses anything, and only code. If it takes under two minutes, all kept scores are then checked.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** Up to two minutes. For a slower function, a second edit within excused code is still trusted.
