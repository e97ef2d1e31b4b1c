# Seals, backups and restores

## The problem

A run could not be backed up without stopping every peer. Forks had eight known issues and two more bugs, and their 1,500 lines had grown one fix at a time. Most of those fixes answered one question in a new place: which old folder is the latest, and so which copies are needed? Exports answered it a second way, and opened each database up to ten times.

## One list

An *inventory* is what one database holds, without the weights (`peer/inventory.py`). A running peer and a stopped folder give the same one. A *seal* is the merge of any number of them (`results/seal/merge.py`). It drops a version of a peer's islands only if another holds all of its work, so no folder has to be chosen. Exports, histories, backups, forks and restores read seals, and fetch records by ref from whatever has them.

| Option | Verdict, by argument and not by measurement |
|---|---|
| Copy each peer's database, with SQLite's backup API | Entries come three times and islands four, nothing is incremental, and a restore needs as many peers |
| Page through the archive, and fetch weights one by one | A request and a lookup for each entry, no islands, and everything passes through one peer |
| **Merge inventories at the client, and fetch batches from every peer** | Built. Any peer relays for one that the client cannot reach |
| Also write a seal at the finish | Not built; see below |

### No seal at the finish

The first design had one. It would be worth building if it made the code smaller or closed a way to a wrong answer.

- **It would replace nothing.** A run that a signal or a power cut ended has no such seal, and neither has any folder of a release. Every line of the merge stays for those.
- **What it would say is on the disks already.** The finish is a config, which names the members, and every disk has the index of the leaders. What a seal adds is the list of the other archived entries. But the reader needs their records too, and it counts the members that it has not read.
- **It would be a new way to be wrong.** After a `continue`, or on a folder that was away at the finish, an old seal would look like the last word. A reader would have to ask which is later, the seal or the databases, and that question is what the merge removed.
- **The finish would wait for it.** With local disks one peer would have to gather every inventory and copy the sum to a majority.

It would gain one thing: a count of the entries missing from a finished run whose folders were deleted later. Today such a reader is told only that some may be missing. `evoring backup` after the finish gives the exact list, with the records.

## The backup

A live ring does not stand still, so it is read in at least two rounds; `results/backup/taking.py` has the argument. Two first rules were too strict, and a test that killed two of five peers under a backup showed both. It demanded the history from every peer that had ever answered, and every result in the outbox of a peer that had since died. Neither had been acknowledged, and it waited for both until its time was up.

A third rule was [too lax](bugs/backup-passes-for-whole.md).

A fourth [waited for a member that no longer existed](bugs/backup-waits-for-a-member-that-died-with-its-peer.md).

A live backup also [read its history too late](bugs/restored-top-lacks-counted-results.md).

**Old losses.** While a member is unread, every lost disk and retired member counts with it. At first they counted for ever, so after two of them any member that was down made every backup incomplete.

| Evidence that repair has run since | Verdict |
|---|---|
| The time of the loss, against the unread member's last saved state | It compares two machines' clocks, and a skew would call a backup whole |
| The members' tallies | They lack what a cut-off side has acknowledged |
| A poll in which every member vouches for its segments, under one digest of all incarnations | Sound without any timing, but a new protocol for the token's holder |
| **Each peer notes on its disk when every member has been up for 20 s with no copy missing** | Built, in `peer/healing.py`. It reads what `status` reads, and sends nothing. It trusts that a member which is up and reporting hears of a restart within that time |

A member that has been down since before the losses still makes a backup incomplete, until it is started or retired.

**A paused peer** cost 30 s for each request that met it: a real backup took 60 and 91 s in two tests. A short timeout would fail on slow disks. So the client now asks on the side whether the peer is alive, as it does for commands, and gives up on a silent one after 5 s for the rest of the round. A backup of 6 peers then took 5.9 s for 1.1, and 15.9 s if the paused peer was the first address given.

An incomplete backup gets its own seal beside the last whole one. Otherwise an hourly job would replace a good backup with a bad one in the very outage that it is for.

Measured with `tests/ring/backup_at_scale.py` and variants of it, once each. Evaluations slept, and the peers and the client shared 3 cores. Times include about 1 s to start the command.

| Peers | Results | Limit | Backup | CPU of each peer |
|---|---|---|---|---|
| 6 | 4,301 of 100 KB | Loopback shaped to 1 Gbit/s | 84 MB/s, 67% of the link | 0.29 s |
| 4 | 70 of 8 MB | The same | 78 MB/s, 62% | 0.40 s |
| 8 | 5,765 of 100 KB | A disk of 1,450 MB/s | 134 MB/s, 9% | 0.34 s |
| 24 | 16,668 of 25 KB | A disk of 1,360 MB/s | 82 MB/s, 6% | 0.14 s |
| 24 | The same again, 8 MB new | | 3.8 s | 0.10 s |

So it keeps up with an ordinary link, and not with a fast local disk. There the 3 cores were the limit: a megabyte cost the client 5.5 ms and the peers 4.7. An hourly backup costs a one-core peer about 0.003 points. While the first one runs, it takes 3 to 8% of that core.

The 24 peers were also backed up four times while one was killed every 2 s, one in four with its disk. Each backup was whole, after 6 to 16 s. The last was restored on 5 peers in 25 s, with all 63 acknowledged submits and an exact top 1,000. A repeat on 4 cores, after the fixes above, took 8 to 10 s for each backup and 21 s for the restore.

## The restore

| Option | Verdict |
|---|---|
| Write peers' databases from the backup | It fixes the number of peers, and calls entries archived before they have three copies |
| Keep the run's id, and begin a generation | The backup has no secret, so the keys are new anyway. An old folder would then pass the check of the run's id, and bring its config |
| **A new id, and the importer with every score kept** | Built. The first config carries the counts as those of former members. Reads are refused until the import ends, or acknowledged entries would give 404 |

## The importer

With local disks no process sees every folder, so there is a seal for each old id, and the run state merges what they say of the whole (`peer/consensus/owed.py`).

- **All that a seal lists is imported, copies included.** The old importer took a copy only once it had judged the owner's folder stale, damaged or lost. That judgement is gone. Before it sends a member, a reader asks the heir whether it has it, so a copy costs one small message.
- **The owner of an id scores it, and keeps the verdict on its disk.** Before, each holder scored its own copy unless the new ring had kept another's result. A real fork of three peers made 124 evaluations for 124 results, where 0.3.0 made 168. It was no quicker for that with evaluations of 50 ms: 8.9 s against 7.4, in one run each. This also spreads the work when only one machine has the backup. A result that raises an error is still tried twice, because one outage of a millisecond would otherwise lose it.
- **A hub shares out the folders.** They used to ride in each peer's row on the token. One coordinator for all results was rejected: it would hold the whole run's list, and its progress would need a home.
- **A folder has a name, and not a time.** An earlier fix had rejected names because they have no order. They need none: the other peers' copies say in which folder the id last ran, and the version vector says whether a folder has taken over from that start. A copy that is started alone gets a new name and convinces nobody.
- **The budget keeps room for each folder that is still owed,** however late it comes. An import that needs more than the whole budget is still made, and the command says so beforehand. Cutting it short would lose acknowledged entries.

A fork that keeps the old scores [takes over the old floor](bugs/fork-forgets-the-old-floor.md).

Three guesses were wrong. One of 160 random simulated forks called too few ranks exact, because a reader counted a score as overdue that another peer had only just made. Old tests caught the other two. A result that was a member on two old peers went to only one heir. And a result's new owner took it as a migrant onto its open island while the verdict was being synced, so it could no longer enter its own island.

## What is left

- Each peer scores an equal share of the ids, so the narrowest machine sets the pace of a fork.
- A restored run's plot of progress begins at the restore.
- The simulator runs the importer, for forks and restores. Taking a backup is tested only on real processes.
