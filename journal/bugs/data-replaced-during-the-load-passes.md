# The hash was of the file as it is now, not of what the worker had loaded

**Found by** a model that tested the clients.

**How it showed.** A noisy newcomer loaded a stale file, and the right one arrived while its constructor still worked. It passed, and evaluated on the stale data.

**Cause.** The digest is read from the disk, after the load.

**Fix.** Where the hash decides, a worker that has not started yet compares each file's state with the one that it loaded. If one differs, it is replaced.

**Test.** `tests/host/test_other_data.py`.

**Cost.** Data that is staged again during a load is loaded twice.

**Tried and failed.** Refusing the machine was rejected, since the copy may have had the same bytes.

At first any change since the read made a worker load again. A model that tested the fix had a constructor run a script that writes the same features each time, and each load then made the other workers stale: 74 loads in 50 s in place of 12, and 397 evaluations in place of 984. The next try left out every file that was written during the load, before it was read. A model that tested the fix then started a newcomer on half a copy, which was verified by the whole file: a best of 7.55 where 10 is the least. Such a file is now hashed as it is opened, and compared by contents (`tests/host/test_outputs_beside_data.py` and `tests/host/test_data_read_in_steps.py`). Hashing every file so was rejected, as the load would have to read all its data twice within its timeout.
