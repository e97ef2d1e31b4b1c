# A fork of a finished ring waited for the folders of machines that had joined it

**Found by** a model that tested the operator's tools.

**How it showed.** `run --from runs/a` never finished, and advised giving up the joiners' folders, though `runs/a/gathered` had the whole result.

**Cause.** A fork knew only peers' folders, and a backup that `--from` names itself.

**Fix.** `run --from` imports the gathered result if a member's disk is absent and that result is whole, intact and current. It decides once, and notes that in the run file as `fork.is_of_gathered`. Letting each peer decide was rejected without being built: the parts of a backup and the old peers have the same numbers, so a joiner that read its own folder would mark an unread part of the backup as done. For that reason such a run refuses a joiner's `--from`, and a fork's run file that other machines may share, as with `launch` or `--listen`, still imports the folders.

A later tester gave the joiners up with `recover`, so that no member's disk was absent. The fork then read the disks alone, and lacked 16 of 30 acknowledged entries. A first fix (1d1357d0) compared the gathered result with the disks, and refused the fork if they lacked entries. That can be judged only if every member's disk is in the one folder, so another tester's forks still lacked 14 and 9 of 30: after a new machine had joined, and after `fork.without`. Refusing those too would have refused sound forks of a ring that had been continued.

So the comparison and the refusal are gone. A fork of the folders now reads the entries and the history of `gathered/` as part of the first member's folder beside it.

**Test.** `tests/ring/test_fork_of_a_gathered_ring.py` and `tests/results/test_gathered.py`.

**Cost.** The gathered result is read once more when the fork is made. In a fork of the folders, one peer goes through all of its entries.
