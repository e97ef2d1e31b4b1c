# A disk that stayed full was held against the structure

**Found by** a model that compared the manual with the code.

**How it showed.** The manual says that no failure counts while the disk for checkpoints is full. But after 5 minutes, each try of an evaluation with 100 bytes of checkpoints was put down to its structure. It would count an hour later, or a minute later for a submit.

**Cause.** An evaluation's own checkpoints may be what fills the disk, and nothing looked whether they were.

**Fix.** The structure is in doubt only if its checkpoints take at least as much as the 1 MB that the worker has failed to write.

**Test.** `tests/host/test_outages.py`.

**Cost.** A look at those checkpoints after a disk error. A structure whose larger checkpoints fill what room is left still fails in the end, since it may need more than there ever is.
