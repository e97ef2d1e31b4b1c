# A restored run's `top` lacked results that its history had

**Found by** a model that restored whole backups of a live ring of three peers, in 5 runs of 5, before any release had backups.

**How it showed.** The finished run said `exact_to` 200. Its `top` lacked 9 to 299 results, once the best of all, which its count and its history included. All were made while the backup ran.
At 1,000 results a second, `export` of a whole backup also said that it lacked 452 entries.

| Cause | Fix |
|---|---|
| The counts and the history were read after the last inventories | They are read between two rounds, so a round of inventories always follows them |
| An inventory reads the disk, and a result is counted up to a second before it is committed | The peer commits first. If that takes over 2 s, the inventory names the ranks in its outbox |
| A leader could be displaced between its inventory and its fetch, and a restore of a whole backup set no gap for it | No rank from there down is exact. Up to three more rounds fetch the leaders that displaced it, which usually makes all ranks exact again |
| A whole backup named leaders that it had not fetched, which `export` took for damage | It names only those that it holds. A restore sets a gap for any other |

**Options not taken.**

- Reading the history before the first round is as sound. But that round may take long, so the history would be old, and most of its leaders displaced before they were fetched.
- Checking the leaders against the history's rows would need every row decoded at each backup.
- Calling no rank exact would be true, and of no use.

**Result.** The same script lacks nothing, with `exact_to` 200, in 13 runs of 13: slept evaluations of 20 ms and 3 ms, random and ever rising fitness, weights of 2 kB and 100 kB. Three runs with the old order lacked 3, 159 and 678.
The complaint of `export` came in none of those three, so only a test with a planted leader shows that fix.

**Test.** `tests/ring/test_backup_cut.py`.

**Cost.** Each inventory makes its peer commit once more. A backup may hold results from its last moments that its count and history do not include.
As on a live ring, the history may have rows of a peer that was down, whose last results were only on that peer. `backup` names such peers.
