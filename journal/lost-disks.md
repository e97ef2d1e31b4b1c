# Telling a lost disk from a good one

Every restart may be from an old disk, so after most peers have restarted, they wait for every voter. That is not enough if the voters on the disks are not the voters of today, or if the
disks that had the best are all empty. Before this change such a ring answered with what it had, and called itself healthy.

## What a peer can know

| Disk | How it shows |
|---|---|
| Empty | It has no config |
| Damaged | The rebuild clears the mark. If the same process had read the run state before, its memory stands in for the disk |
| Files copied back | The mark that was saved with the run state is not the folder's |
| A snapshot of the whole disk | Not at all |

A disk stays *lost* until its peer has caught up, across restarts too. If most voters' disks are lost, nobody catches up until a later member is heard or an operator runs `recover`.
With half or fewer lost, every majority that ever synced a value includes a good disk, so nothing changes.

## The mark

| Option | Finds | Why it was taken or not |
|---|---|---|
| The inode of `peer.db` alone | `rsync`, which renames | Not enough: ext4 gives a deleted file's inode to the next one |
| The time of birth, or the inode's generation | Any new file | Python 3.11 has no `statx`, NFS has neither, and `cp` over a file keeps both |
| The time of change of an empty file | `cp`, `tar` and `shutil`, over the folder or in place of it | Not enough: `rsync` leaves an unchanged file alone |
| **The last, and the inode of `peer.db`** | All of those | Taken. `chown -R` is a false alarm, which costs a `recover` only if most peers restart together after it |
| Refuse after every cold start | Snapshots too | A requeue or a power cut would always need an operator |

A test then [restored with `rsync`](bugs/restore-by-rsync-passes-for-the-original.md) and kept that mark, so the witness's times now count too. A database that is put back alone, or
[loses its log](bugs/best-falls-when-most-logs-are-lost.md), has less than the witness says.

A running peer whose database is deleted writes it again, under a new inode. At first that made it a copy, and a lone peer refused reads after its next start. It now carries the mark over.

## Snapshots

While the later members are silent, no protocol can help. Take a ring of three that loses power at the moment of a snapshot, and the same ring that instead grows to seven and is then put back to it.
The three have the same disks and get the same messages. In the first case they must resume and finish, so in the second they do.

While a later member is up, it probes its absent members each second. So peers that have all just started now listen for 3.5 s before they take their epoch for the present, or say `resumed`.
That is the cost: 3.5 s after a power cut or a requeue, before the first evaluation and the first read. A restart in a ring that has a caught-up peer does not wait.

## `run` and `minimize`

Their peers are the whole ring, in one folder, so no later member exists and waiting can bring nothing. A folder that is copied to another machine must simply resume, and a script has no operator.
Their peers neither listen nor refuse. They report `recovered`, where a restored folder used to pass for `resumed`.

Having the launcher call `recover` by itself was considered. It has the same result, later, and with more code.
