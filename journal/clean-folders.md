# A clean folder for each evaluation

## The problem

A private folder was restored only after a failure, so an evaluation [could score the output of the last](bugs/stale-files-in-a-private-folder.md).
Restoring it took one look at every file, which a cheap function cannot pay each time.

## Learning what has changed

Only the last row was built. The others were judged by reasoning.

| Option | Why not, or why |
|---|---|
| The audit hook | It does not see what a program writes, which is the very case |
| The folders' times | One call for each folder, and they miss a file that is overwritten |
| dnotify | It has no limit on instances, but needs a signal and a descriptor for each folder, and gives no names |
| **inotify** | One `poll` says that nothing happened. Otherwise only the names that it gives are compared and restored |

Where the kernel gives no instance or watch, or its queue overflows, every file is compared. Many systems allow a user 128 instances, and an evaluator takes one, or two with over 16 declared files.
So on a larger machine some evaluators are slower, and the user's other programs get no instance.

## Memory and files belong together

Removing a file is wrong if the problem remembers that it made it: a program compiled at the first call, or a cache. A new worker after every write is always right, but costs a fork, or a whole load.
So files follow the rule for variables. An evaluation that does not repeat a change which was undone is made again by a new worker, and from then on a worker leaves after any change. Three kinds of file are treated otherwise:

| File | Treatment | Why |
|---|---|---|
| Held open for writing, by the problem or a program of its own | It stays | Restoring it would corrupt a live database, or leave holes in a log |
| Only appended to by Python, or rotated from such a file | It stays, and its pieces are joined when workers change | Nothing reads it. Without the rule for rotation, a test lost 6 of 8 lines |
| Opened for update | The worker leaves | `dbm.dumb` keeps its index in memory, and changes the same files each time, so the general rule would not notice |

Cleared files are kept by name, the latest of each, which takes the room that a plain folder would. Failures used to keep every version, without limit; now the last three do.
So a log that a program appends to keeps only its last evaluation's lines, unless it is a declared output.

## What it costs

Real workers and no sleep, on a busy machine, with a project of 1,000 files. One run of each, timed through the pool, whose own share is about 140 µs.

| Each evaluation | Before | After |
|---|---|---|
| Writes nothing | 140 µs | 153 µs, which is within the noise. The added call alone takes 1.1 µs |
| Appends to a log | 350 µs | 430 µs |
| Writes the same file | 680 µs | 980 µs |
| Writes a file with a new name | 0.6 ms | 24 ms, for a new worker |
| The same, in a problem that cannot be forked | 0.8 ms | 53 ms, with a load that does nothing |
| Writes nothing, beside 20,000 declared files | 164 µs | 150 µs |
| A worker's first program, beside 20,000 declared files in the project | 2 ms | 2 s, which the timeout does not count |

New names are the price. Treating names that differ only in digits as one would avoid it, but a cache with a file for each key looks the same, and would be wrong in silence.
The links of an unfolded folder are hard links to one set for each peer, so that evaluators do not multiply the inodes.

## What has no fix here

| Case | Why |
|---|---|
| An edit over NFS, or through a mapping, of one of many files that only a program opens | inotify sees neither. Looking at every file each time would cost a cheap function its speed, and NFS caches attributes anyway. The look for 1% of the time stays as the net |
| `find -type f` and `grep -r` skip declared files | Only a copy, a mount or a hard link is a real file. Mounts need user namespaces. A hard link needs the same file system, and changes the ctime by which edits are known. A wrapper that adds `-L` would let `find . -delete` remove the user's data |
| `find ../data` does not enter that link | Unfolding it would repair this spelling, and break `find ../data/ -type f`. Unfolding the project's large folders made that trade, so that small and large ones behave alike |
| A native `rename` into an output fails with `EXDEV` | The kernel refuses it across file systems. Private folders on the project's would often be on NFS, where a stall stops every evaluation. Python's renames and `mv` work |

## Leads that were false

- A file that the snapshot leaves out is linked, so `os.path.exists` finds it. Only one that is added later is missing, as intended.
- `WorkerPool.reload` is how a peer takes up an update.
