# Weights in a moved folder pass for gone after a restart

**Found by** a model that read the code.

**How it showed.** A store was opened while its plain `bundles/` was moved away. After the wait of two minutes, it called their files gone. If no other peer has them, `lineages` and backups then [do without those results](long-absence-deletes-the-islands.md) until the folder is back.

**Cause.** Only a volume of its own leaves a mark. A moved folder looks like a deleted one.

**What failed.** In `36a647e6`, a process that started without its folder never called a file gone. That broke the last test of `tests/peer/test_absent_storage.py`. It would also leave every backup incomplete after a real deletion, and forget its doubt at the next restart once it has new weights.

A hard link between a file in the folder and one beside it would show a move. It was not built, since a move to another file system is a copy and a deletion, and looks like any other deletion.

**Fix.** Only an operator can tell the two apart. A peer that finds its whole folder missing or empty, at a start or later, renames `bundles.used` to `bundles.away`. While that file exists, it calls no weights gone. The rename needs no room, and outlasts restarts and newer weights.
It also means that a folder which was given up does not count as used, so the next start does not doubt it again.

**Test.** The first two of `tests/results/test_whole_backups.py`.

**Cost.** After a real deletion that took the last copy of a member's weights, backups are incomplete until the operator deletes `bundles.away`, as their message says. The file stays if the folder comes back, and then matters only if another last copy is lost.
