# A fork waited for ever for folders that nobody was reading

**Found by** the simulator, in seed 84002110 with changing members, on `1a77f1b`. It fails on `5e82435` too.

**How it showed.** Two old folders were never imported, though every peer could read them. `status` said "The run has yet to import", and advised waiting.

**Cause.** A peer that opens a folder notes the copies in it at once, and the folder itself only when it begins to read. In between it may wait for room or for samples. Two peers crashed there, each with a folder that was not its own.
Afterwards each still told the ring that it had taken that folder, because of the copies, but did not count it as begun. Nobody else takes a folder that is taken.

**Fix.** Copies keep a folder taken only once it has been read. So such a folder is shared out again.

**Test.** `tests/peer/test_import_after_a_crash.py`.
