# Restoring a private file overwrote the user's data

**Found by** a model that tested the evaluators.

**How it showed.** An evaluation ran `ln -f` of a declared file over the project's sample. The declared file then had none of its 10,000 rows.

**Cause.** Changed files are restored in place, and so through any hard link.

**Fix.** A file with another name first gets an inode of its own.

**Test.** `tests/host/test_users_files.py`.

**Cost.** One copy of such a file.
