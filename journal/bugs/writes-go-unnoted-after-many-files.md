# After 1,000 files, a function's own cache passes for data

**Found by** a model that tested the clients, by reading.

**How it showed** A noisy function read its cache, then 1,000 files, and then wrote the cache. The call raised, as if its data had changed.

**Cause** The limit on listed files also stopped the notes of writes.

**Fix** Writes are always noted. Only those to files older than the call, or listed, make a line, so the list stays bounded.

**Test** `tests/optimize/test_many_files.py`.

**Cost** A `stat` for each write past the limit.
