# A clean folder for each evaluation

Since [evaluations run in the real folder](real-folder.md), this no longer holds for a problem of the user's.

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
The kernel does not say whether a program appends, so a shell's `>>` log at first kept only its last lines. Now the text of commands and scripts is searched for `>>` and `tee -a`.
Such a file is still cleared, since a score may be read from it, and its pieces are joined. Joining every file, or every `*.log`, would fill `TMPDIR` with reports that a plain folder overwrites.

## What it costs

Real workers and no sleep, on a busy machine, with a project of 1,000 files. One run of each, timed through the pool, whose own share is about 140 µs.

| Each evaluation | Before | After |
|---|---|---|
| Writes nothing | 140 µs | 153 µs, which is within the noise. The added call alone takes 1.1 µs |
| Appends to a log | 350 µs | 430 µs |
| Writes the same file | 680 µs | 980 µs |
| Writes a file with a new name, and runs no program | 0.6 ms | 24 ms with a new worker each time; 1.1 ms as built |
| The same, in a problem that cannot be forked | 0.8 ms | 53 ms with a load that does nothing; 1.2 ms as built |
| Writes nothing, beside 20,000 declared files | 164 µs | 150 µs |
| A worker's first program, beside 20,000 declared files in the project | 2 ms | 2 s, which the timeout does not count |

Unique names are ordinary, so a new name counts as a repeat of a like one: the two differ in a number, or in a long part of equal length.
A cache with a file for each key looks the same. But a call that counts on a cleared file makes fewer files, or names that file to Python or to a program, and either has it made again.
That rule first covered every call, and gave a wrong score: a call made one new file, while `cat 1.?` missed a remembered one. No event tells of a file that a program has not found.
So a call that runs a program and leaves a new name now costs a new worker, 24 ms or a whole load. A folder in `outputs` or from `tempfile` avoids that. Native code in the worker could miss a file in the same way; no such case is known.
Leaving new files in place until something opens one was rejected, because inotify does not see `os.path.exists`.
The links of an unfolded folder are hard links to one set for each peer, so that evaluators do not multiply the inodes.

## Edits that inotify does not see

It misses an edit over NFS or through a mapping, but it does report each file that a process on this machine opens or reads. So the evaluator looks at those, and at the files in its `/proc/self/maps`.
On NFS the reader's `open` should have refreshed the attributes by then. That is reasoning: the tests edit through a hard link in another folder, which is as silent, and none ran on NFS.
Looking at all files after each program would make a 4 ms evaluation pay for thousands of files, and would miss native readers. Holding results until the next look would delay each by seconds.
Beside 5,000 declared files, an evaluation that reads one took 395 to 558 µs in four runs, and 382 µs in one run before. Evaluators also see each other's reads, which was not measured.

## Programs that skip links

`find -type f` and `grep -r` found none of the declared files, and `find ../data` did not enter that link. Only the last row was built, after reasoning about the others.
A trial in the shell then confirmed two of them. A hard link changed the file's ctime, and was refused across file systems.
A bind mount in a user namespace did show `find` a real file. But a rename into it failed with `EXDEV` even on one file system, and `rm -r` on the private folder deleted the real data.

| Option | Why not, or why |
|---|---|
| Hard links | They need the same file system. Each changes the ctime by which every peer knows an edit, so all would hash the data again whenever one starts |
| One copy for each peer | Data is declared because it is too large to copy |
| Bind mounts | They need user namespaces, which containers and some distributions forbid, so machines would score differently. Setuid programs stop working in one |
| Refusing such commands | It must recognize the same programs as the last row, and then stops ordinary use |
| **Scripts first in `PATH`** | They see the real arguments however deep the call is, and act only if the walk can meet linked data |

`find -L` everywhere would let `-delete` follow an evaluation's own link into the user's files. So it is added only inside declared data and without `-delete`. Elsewhere `-type f` becomes `-xtype f`, which needs GNU's `find`.
A walk starts Python, which took a `find` from 5 to 24 ms on a busy machine. A plain `grep` passes only through the shell, and took 4.7 ms with and without it.

## What has no fix here

| Case | Why |
|---|---|
| Another program skips links, or `find` tests sizes from above the data | Only a copy, a mount or a hard link is a real file |
| A program opens its own log for appending | Its events are those of a report that is overwritten |
| A program that outlives evaluations keeps one of many declared files mapped, and it is edited from afar | Its reads make no event. The look for 1% of the time stays as the net |
| A native `rename` into an output fails with `EXDEV` | The kernel refuses it across file systems, and across bind mounts too. Private folders on the project's would often be on NFS, where a stall stops every evaluation. A local stand-in for the output would not be shared while the call runs. Python's renames and `mv` work |

## Leads that were false

- A file that the snapshot leaves out is linked, so `os.path.exists` finds it. Only one that is added later is missing, as intended.
- `WorkerPool.reload` is how a peer takes up an update.
