# A temporary trial folder with a read-only part was left behind

**Found by** a model that tested the library.

**How it showed.** As an ordinary user, a program made a read-only folder in `trial().dir`, outside a ring. That stayed in the temporary folder.

**Cause.** Only lasting checkpoints were made writable before they were removed.

**Fix.** The same function removes temporary trial folders, and the scratch folder of `minimize`.

**Test.** `tests/host/test_checkpoint_folders.py`.

**Cost.** None.
