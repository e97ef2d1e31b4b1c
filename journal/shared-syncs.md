# Shared syncs for bundles

## The problem

Each bundle that a peer fetched had a thread and syncs of its own. The limit was raised [from 6 to 256 and then to 1,024](bugs/bundles-wait-for-each-others-syncs.md), and each further 1,024 still took a round of syncs.

## The options

| Option | Verdict |
|---|---|
| 4,096 threads | Tried earlier. It only moves the limit, and takes about a gigabyte |
| `syncfs` for every bundle | Rejected by reading. It flushes what the user's trainings have written too, so a healthy repair would wait for gigabytes that are not its own |
| Renaming first, and one sync for content and name | Rejected by reading. A power cut could leave a torn file under a whole one's name |
| **Own syncs for the first 256 files, and a group commit for the rest** | Chosen. A healthy disk seldom gets there |

The group commit is one thread (`host/bundles/group_commit.py`). Each `syncfs` covers the content of the files that came during the one before, and the new names of those before them. A file waits for three at most, and holds no thread.
`syncfs` reports a failed write once, to whichever caller comes next, so each file is also asked for its own error with `sync_file_range`. The protocol's limit on syncs is deleted.

## On real processes

The simulator counts one sync for a bundle, so deleting the limit was enough for its test. Real peers were not so easy. One of three was wiped, and took 2,500 entries of 270 KB onto a disk on which `fsync`, `fdatasync` and `syncfs` each slept 6 s.
These are single runs on four cores. The first two rows were on a busy disk beside other work, and the rest in memory.

| Design | All files have their names | All entries are confirmed | Most memory |
|---|---|---|---|
| The group commit alone | 79 s | 100 s | 500 MB |
| A wait for a sync is judged by the disk's present speed | 52 s | 70 s | 440 MB |
| The same, in memory | 40 s | 58 s | 630 MB |
| **No work for each waiting file** | 21 s | 42 s | 160 MB |

0.5.0 was not run again. It had needed 32 s for 1,000 entries, and 240 MB more memory.

- A wait's deadline was fixed when it began. On a disk that had only just become slow, three syncs passed for a hang, and the files were deleted and fetched again.
- Each waiting fetch asked twice a second whether the disk hangs, which looked at every other. Fetching fell from 200 files a second to 20. Each also kept its last frame in memory. The last row also saves the group one sync of the parent folder.

## Five syncs in a row

The time no longer grows by rounds, but it is not within 30 s on that disk. The bytes took 14 s to come, a file waits for three syncs, and its row for the database's two, or more at a checkpoint. The guarantees named five syncs for large weights for a while. That was a weaker promise and no fix.

## Side by side

Each of those syncs waited for the one before only so that a start could believe what it found: a final name meant whole content, and a row meant a file. So a start now checks the little that was under way, and nothing waits.

| What waited | Now |
|---|---|
| The name, for the content | The file is synced as `NAME.syncing`, beside its folder and, on a new disk, the folder above. The rename to `NAME` needs no sync. A start reads each `.syncing` file through, and keeps it if it matches its name |
| The group's second `syncfs`, for the names | Gone, for the same reason. A file waits for the one under way and its own |
| The row, for the file | As the bytes arrive, repair commits the result under `incoming/`. A start gives it a row if its file is whole, by the code that takes back results which were set aside, and otherwise deletes it |

So an entry outlasts a power cut two syncs after its last byte, like one with small weights. Its row, and so the confirmation to the sender, still follows up to two syncs later. That needs no sender, and nothing is deleted before it.

| Option | Verdict |
|---|---|
| The final name first, and the scrub to find torn files | Rejected. A torn file would pass for a copy for minutes |
| `.draft` for both a worker's file and one that is being synced | Rejected. A volume that is mounted late brings drafts that cannot be told from a live worker's, so they are not listed |
| The row itself beside the file | Rejected. It could replace an acknowledged result by one whose weights a power cut then takes, and the checker rightly forbids a row without its file |
| Holding the database's next commit until the file is synced | Rejected by arithmetic. Under a stream of files each commit takes two syncs, so an entry waits for four, and so does every vote |
| No sync of the folder, since ext4 and XFS sync a new file's name with it | Rejected. Nothing promises that, and side by side it costs no time |

On three real peers, a wiped one took 950 entries of 270 KB while each sync slept 6 s. From a file's last byte until it counted took 9.7 s in the median and 12.1 s at most (one run, in memory). Files that a kill left as `.syncing` were settled by the next start.
The cost is one more commit of a few hundred bytes for each repaired entry, which shares its sync, and a second thread for each file that has syncs of its own.

A model that had written none of this killed a wiped peer three times while it repaired 700 such entries, with syncs of 2 s. Each time it cut short or zeroed two thirds of the 78 to 134 `.syncing` files. That disk alone then gave every entry's right weights (one run).

## What is left

A checkpoint of the database still delays the next commit by three syncs, for small weights as for large. A slow disk makes one for each 200 MB or more of its log.
`syncfs` [has since been removed](bugs/repair-waits-for-other-programs-data.md), because an ordinary repair did get there.
