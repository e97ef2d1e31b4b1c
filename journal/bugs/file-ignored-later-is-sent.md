# A file that was ignored later still went to joiners and forks

**Found by** a model that tested the clients as an ordinary user.

**How it showed.** A user ran a search locally, added a private file to `ignore`, and resumed with `--listen`. The invitation listed the pattern, and the first machine to join got the file. Likewise, `evoring fork run.toml` took in a new file that the search file ignored, and that `update` had rightly left out.

**Cause.** An edit of `ignore` reached the run file, and nothing compared it with the snapshot. A fork took today's project under the first day's patterns.

**Fix.** A ring is not opened, and no invitation is written, while the latest snapshot holds an ignored file. The message names `evoring update`, which takes it out. A peer also refuses to send such a file, since an earlier invitation may exist. A fork without a search file follows the rule of `update`.
Skipping the file in a download would not do, as a machine checks the whole snapshot. A backup still holds the snapshot as it is, because a restore needs all of it.

**The rest, in 0.6.0.** That covered only patterns that had reached the run file before the peer started. Now a peer looks at the project's search files for each request, and `backup` does too, which then stores no snapshot and says that it is incomplete. An update takes the union of the likeliest search files. Here all of them must agree, or a second search in the same folder could stop this one's backups. A file stays withheld after the update, since the old snapshot is still on the disk.

**Machines that have joined** have no search file, so they went on sending the file to the next joiner. Now the machine that sees the pattern or the mode records a *ban* (`evaluate/project/bans.py`), and every machine obeys every ban that it knows.

| Option | Verdict |
|---|---|
| Ask the ring before each file is sent | A poll for each of thousands of files, for each joiner, and no answer once the laptop is closed |
| Put the names into the config | A partition without a majority could ban nothing, and `backup` and `invite` run outside the peers |
| Sign an update by itself | A peer has no operator's key, and taking a file out can change scores |
| Push once, then gossip | Chosen. A ring without bans sends nothing |

The push goes to every member that is up, before the refusal is answered, so a joiner that turns to its next contact is refused there too. A member that was down hears it from the gossip, in 15 s on average, and a joiner first asks all its contacts. A peer looks every 15 s, so that the word spreads before the laptop goes. Only the machine that set a ban lifts it, and only while it sees the file and a search file: a volume that is away looks like a pattern that was removed. No peer sends a file that its latest update has taken out.

A wrong guess: peers of a ring without `--listen` did not look, to save their time. But `evoring invite` lets a machine on the same host join such a ring, and the test of a member that was down waited for ever.

## What no machine can know

An edit of a search file sends no message. Until some process of evoring on that machine has read it, and a message has got from there to the sender or the joiner, their states are the same as if there had been no edit, and then they must send the file or nobody could join while the first machine is off. The only other design is to refuse every join while that machine is out of reach, which makes it a manager.

**What failed.** The first version checked the run file before the edit had been copied into it. It wrote no invitation, but opened the ring. The tester's script showed that.

**Tests.** The last three of `tests/ring/test_updates.py`, and `tests/ring/test_later_ignores.py`.

**Cost.** Whoever ignores a file of an open ring's snapshot must run `update` before the next start with `--listen`.
