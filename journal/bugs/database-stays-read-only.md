# A database that was not writable at the start never became so

**Found by** a model that tested the core.

**How it showed.** Three peers started while their databases were not writable, which was mended after 5 s. They never evaluated or answered.

**Cause.** SQLite falls back to a read-only connection in silence, and it was kept.

**Fix.** A write that fails for that reason closes the connection, and the next opens it again.

**Test.** `tests/host/test_read_only_database.py`.

**Cost.** None.
