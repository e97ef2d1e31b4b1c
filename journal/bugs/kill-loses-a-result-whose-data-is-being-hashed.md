# A kill lost a result whose data was being hashed

**Found by** a model that went through the known faults.

**How it showed.** An evaluation read a data file that had a new time and its old contents. The peer was killed while it hashed that file, and the result was gone after the restart.

**Cause.** A worker spooled a result only once its inputs had passed.

**Fix.** The worker spools it at once, as a `Doubted`. The next process takes it up if its own check passes with the same states of those files. Older releases skip such an entry, and so does a reader of stopped folders.
The first test of this bug touched the file after the evaluation had read it. No process can keep that result, since the file may have been edited and put back: a live peer evaluates it again too. Any new time of a declared input counts as such a change.
At first a result was not spooled if it also waited for a repeat [for a shared file](live-backup-lacks-a-held-best.md). Its entry now has its parents too, and the next process repeats it before it takes it up.

**Test.** `tests/ring/test_held_results.py`, which also shows that results of wrong data are dropped.

**Cost.** A peer with such an entry restores its islands only after its first check has passed, and after that repeat. A reader of stopped folders leaves a result that lacks its repeat.
