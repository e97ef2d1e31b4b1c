# Backups, and what went on from them, passed for whole

**Found by** a model that tested backups on real processes, before any release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A backup exited with 0 without the entries that a cut-off side had acknowledged | It feared only neighbours, but any three peers can acknowledge | It counts the unread members, wherever they are |
| It lacked 7 of 20 entries when two holders were down, and the third was back on an empty disk | That peer counted as read | While any member is unread, every peer that has ever lost a disk or been retired counts with it |
| A restore on more peers called ranks exact that the old ring had dropped for room | The old floor was not carried over | No rank below it is exact |
| A fork could lack entries if a later backup replaced the one that it was importing | An entry's part depended on the islands and the members | It depends on the id alone |
| A fork passed over a damaged file of the history | It expected a copy in another folder | The import waits |
| A fork took an old whole backup, with no word of a later incomplete one | Only `restore` warned | Every reader does |

**Test.** `tests/ring/test_backups.py`, `tests/ring/test_restore.py` and `tests/results/test_backup.py`.

**Cost.** More backups are called incomplete that in fact lack nothing.
