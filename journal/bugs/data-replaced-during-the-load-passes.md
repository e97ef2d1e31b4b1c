# The hash was of the file as it is now, not of what the worker had loaded

**Found by** a model that tested the clients.

**How it showed.** A noisy newcomer loaded a stale file, and the right one arrived while its constructor still worked. It passed, and evaluated on the stale data.

**Cause.** The digest is read from the disk, after the load.

**Fix.** Where the hash decides, a worker that has not started yet compares each file's state with the one that it loaded. If one differs, it is replaced.

**Test.** `tests/host/test_other_data.py`.

**Cost.** Data that is staged again during a load is loaded twice.

**Tried and failed.** Refusing the machine was rejected, since the copy may have had the same bytes.
