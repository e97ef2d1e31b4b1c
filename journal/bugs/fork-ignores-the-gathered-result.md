# A fork of a finished ring waited for the folders of machines that had joined it

**Found by** a model that tested the operator's tools.

**How it showed.** `run --from runs/a` never finished, and advised giving up the joiners' folders, though `runs/a/gathered` had the whole result.

**Cause.** A fork knew only peers' folders, and a backup that `--from` names itself.

**Fix.** `run --from` imports the gathered result if a member's disk is absent and that result is whole, intact and current. It decides once, and notes that in the run file as `fork.is_of_gathered`. Letting each peer decide was rejected without being built: the parts of a backup and the old peers have the same numbers, so a joiner that read its own folder would mark an unread part of the backup as done. For that reason such a run refuses a joiner's `--from`, and a fork's run file that other machines may share, as with `launch` or `--listen`, still imports the folders.

A later tester gave the joiners up with `recover`, so that no member's disk was absent. The fork then read the disks alone, and lacked 16 of 30 acknowledged entries. Now the gathered result is also taken if it has archived results that the members' disks lack. If it cannot stand for the ring, the fork is refused, and names the `backup` that merges both. Rows of the history that only the gathered result has do not count for this.

**Test.** `tests/ring/test_fork_of_a_gathered_ring.py` and `tests/results/test_gathered.py`.

**Cost.** The gathered result is read once more when the fork is made.
