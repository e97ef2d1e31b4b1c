# A bundle is whole, lost or unsure

**The problem.** The port knew only whether it had a bundle. An error of a few seconds therefore looked like a loss to the archive, the collector and other peers, and [cost 20 of 20 entries](bugs/passing-read-errors-delete-weights.md).

| State | Shown by | The peer |
|---|---|---|
| Whole | A sync or a check | Serves and confirms it |
| Lost | A wrong hash, or its absence from the folder that had it | Says that it lacks it, and lets any result take the row |
| Unsure | Any error, or its absence from another folder | Lists the entry, confirms nothing, and tells others that it may have it |

In every state a row names its file, so the collector spares it. A named file that is not whole is read again after 1 to 8 s, and fetched from other peers meanwhile.

| Choice | Other options | Why |
|---|---|---|
| An unsure entry stays listed | Forget it, and put it back later | Pages, `get`, `lost_entries` and the hand-over would each have needed a case. A database that cannot be read is already treated so |
| An open handle tells a deleted folder from one that is away | Compare devices and inodes; call every absence unsure | A deleted folder's inode may be used again. Without the difference, a search whose weights were deleted would stand still for 15 s, and its finish for 2 minutes |
| Unsure becomes lost after 2 minutes in which a probe file can be written and read | Never; after a fixed time | One bad sector would hold up the finish for ever. A fixed time would give everything up in a long outage of the storage |

None of the other options was built.

**The simulator** has the same states. `unreadable_disk` takes `bundles = "unreadable"` or `"absent"`, and a simulated deletion fails the run if it takes an intact file that is not had while a row names it.
So does a row that is written before its bundle is there. From seed 10^12 on, random scenarios draw those faults, and repeats that tie. Of the first that do, with 3 to 8 peers:

| Taken out | Scenarios that fail |
|---|---|
| The unsure state, the reading again, and the names of lost rows | 11 of 20 |
| The traits, from the store's order of two results | 6 of 30. Before the check of each row and a higher share of repeats that lead, 0 of 20 |
| The storing of a listed repeat | 0 of 30, so only its own test guards that |
| The outbox's release of an outdone result | 0 of 30, likewise |
