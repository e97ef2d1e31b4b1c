# A backup exits with 0 without history whose two holders vanished meanwhile

**Found by** a model that read the code.

**How it showed.** In a mock of eight peers, both holders of a file fell silent after the first round. The backup had no history and named no lack. The command warns of unread peers, and the next backup adds their rows.

**Cause.** A backup does without two peers, but the history has only two copies.

**What failed.** `36a647e6` refused a backup that any two peers had left. A backup is meant to outlast that, as the first test of `tests/ring/test_backups.py` demands. A repeat would also have exited with 0 without the same rows, since those peers are then down from the start.

Lowering the number of peers that may vanish to the history's two copies is the same rule, and fails that test likewise.

**Fix.** A backup copies the history in its first round too, before anything else. So peers that die while it runs have given theirs. It names a lack once two members have never given their history, whether they were down from the start or their folders are missing.

**Test.** `tests/results/test_whole_backups.py`.

**Cost.** The segments that are still growing are copied twice. A backup with two peers down throughout now exits with 1, though those two may share no file. Nobody in reach knows the names of the files that only they have.

**A holder that had lost its disk.** That fix counted only members that did not answer. On five real peers, one holder of a history was down and the other came back on an empty disk. The backup exited with 0 without any row of that peer, from the ring and from stopped folders.
A wiped or retired peer now counts as it does for entries, until the ring has noted that its copies are back (`tests/peer/test_healing.py`). At first that note looked at the archive's copies only, so it came early if the history took 20 s longer. It now waits until no peer reports a file that lacks a copy. A peer that cannot list its history reports one, and a copy counts from its arrival.
