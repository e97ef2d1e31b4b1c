# A file that was ignored later still went to joiners and forks

**Found by** a model that tested the clients as an ordinary user.

**How it showed.** A user ran a search locally, added a private file to `ignore`, and resumed with `--listen`. The invitation listed the pattern, and the first machine to join got the file. Likewise, `evoring fork run.toml` took in a new file that the search file ignored, and that `update` had rightly left out.

**Cause.** An edit of `ignore` reached the run file, and nothing compared it with the snapshot. A fork took today's project under the first day's patterns.

**Fix.** A ring is not opened, and no invitation is written, while the latest snapshot holds an ignored file. The message names `evoring update`, which takes it out. A peer also refuses to send such a file, since an earlier invitation may exist. A fork without a search file follows the rule of `update`.
Skipping the file in a download would not do, as a machine checks the whole snapshot. A backup still holds the snapshot as it is, because a restore needs all of it.

**The rest, in 0.6.0.** That covered only patterns that had reached the run file before the peer started. Now a peer looks at the project's search files for each request, and `backup` does too, which then stores no snapshot and says that it is incomplete. An update takes the union of the likeliest search files. Here all of them must agree, or a second search in the same folder could stop this one's backups. A file stays withheld after the update, since the old snapshot is still on the disk.

**What failed.** The first version checked the run file before the edit had been copied into it. It wrote no invitation, but opened the ring. The tester's script showed that.

**Tests.** The last three of `tests/ring/test_updates.py`, and `tests/ring/test_later_ignores.py`.

**Cost.** Whoever ignores a file of an open ring's snapshot must run `update` before the next start with `--listen`.
