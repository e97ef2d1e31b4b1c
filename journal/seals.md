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
| Also write a seal at the finish | Not built. Most runs are forked after a signal and not after a finish, so the merge is needed anyway. With local disks no machine could write the whole seal without first gathering it, and a `continue` would outdate it |

## The backup

A live ring does not stand still, so it is read in at least two rounds; `results/backup/taking.py` has the argument. Two first rules were too strict, and a test that killed two of five peers under a backup showed both. It demanded the history from every peer that had ever answered, and every result in the outbox of a peer that had since died. Neither had been acknowledged, and it waited for both until its time was up.

An incomplete backup gets its own seal beside the last whole one. Otherwise an hourly job would replace a good backup with a bad one in the very outage that it is for.

## The restore

| Option | Verdict |
|---|---|
| Write peers' databases from the backup | It fixes the number of peers, and calls entries archived before they have three copies |
| Keep the run's id, and begin a generation | The backup has no secret, so the keys are new anyway. An old folder would then pass the check of the run's id, and bring its config |
| **A new id, and the importer with every score kept** | Built. The first config carries the counts as those of former members. Reads are refused until the import ends, or acknowledged entries would give 404 |

## The importer

With local disks no process sees every folder, so there is a seal for each old id, and the run state merges what they say of the whole (`peer/quorum/owed.py`).

- **All that a seal lists is imported, copies included.** The old importer took a copy only once it had judged the owner's folder stale, damaged or lost. That judgement is gone. Before it sends a member, a reader asks the heir whether it has it, so a copy costs one small message.
- **The owner of an id scores it, and keeps the verdict on its disk.** Before, each holder scored its own copy unless the new ring had kept another's result. This also spreads the work when only one machine has the backup. A result that raises an error is still tried twice, because one outage of a millisecond would otherwise lose it.
- **A hub shares out the folders.** They used to ride in each peer's row on the token. One coordinator for all results was rejected: it would hold the whole run's list, and its progress would need a home.
- **A folder has a name, and not a time.** An earlier fix had rejected names because they have no order. They need none: the other peers' copies say in which folder the id last ran, and the version vector says whether a folder has taken over from that start. A copy that is started alone gets a new name and convinces nobody.
- **The budget keeps room for each folder that is still owed,** however late it comes. An import that needs more than the whole budget is still made, and the command says so beforehand. Cutting it short would lose acknowledged entries.

Two guesses were wrong, and old tests caught both. A result that was a member on two old peers went to only one heir. And a result's new owner took it as a migrant onto its open island while the verdict was being synced, so it could no longer enter its own island.

## What is left

A fork takes the members from the folder with the highest epoch. If it is also given a disk from the other side of a `recover`, with a higher epoch, it owes that side's members, and those folders of the true side that some peer sees. It would not miss the folder of a machine that joined after the `recover` and never turns up.
