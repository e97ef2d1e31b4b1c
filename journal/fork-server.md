# One fork server for every worker

Since [evaluations run in the real folder](real-folder.md), this no longer holds for a problem of the user's.

In 0.3.0 each worker of a peer was a new interpreter that loaded the problem, and `minimize` had a fork server of its own. A worker was kept after a
failure, since a new one cost a whole load. So one that an error had [left unusable](bugs/an-evaluation-leaves-things-for-the-next.md) failed everything after. And 192 workers held 192 copies of the data.

## When a load can be shared

A fork is not always as good as a load. It lacks the loader's threads and children, and shares its connections. Worst, every fork has the same
`self.folder = tempfile.mkdtemp()`, which gives wrong scores in silence. We weighed these designs, and built only the last.

| Design | Why not |
|---|---|
| Always share, with an option against it | Problems that worked would hang or mix their files |
| Fork before the load | It saves only the interpreter's start, and shares no data |
| One loaded server for each slot | Replacement is quick and names stay apart, but no data is shared, and threads are still lost |
| Load once as a probe, and again if that cannot be shared | A lone worker with a GPU would load twice |
| **The first worker loads while the others wait. It becomes the server if its load left nothing personal; otherwise each loads for itself** | Chosen. A wide peer whose problem cannot be shared starts in two loads' time instead of one |

A problem with private folders has [one loaded server for each slot](snapshot.md#one-load-for-each-slot), so the savings of memory below hold only for `minimize` and the pitch problem.

`evaluate/workers/sharing.py` lists what counts as personal. Any use of the system's entropy was to count, but `numpy.random.RandomState(0)` draws some
before it takes its seed, so nothing that uses scikit-learn would be shared. Unseeded generators are therefore found and reseeded in each fork. A seeded one keeps its state, except in a noisy
problem, where every replacement would repeat the same noise. Workers with different GPUs have different servers. We had no GPU to try.

A name that the constructor makes from the clock, from numpy's generators or in native code is not seen. If it is a path in the working folder, the first write to it makes that slot load for itself.

## Ending what an evaluation has started

A process group does not hold a program that starts a session. Control groups would, but users seldom may make them.

| Design | Why not |
|---|---|
| The worker adopts its orphans | It cannot reap them without stealing the statuses of the problem's own children, and a script that waits for a daemon to vanish would wait for its zombie |
| A keeper process above each worker | Twice the forks and page tables |
| A mark in the environment | `env -i` drops it, and `/proc` does not show it for a plain fork |
| **The server adopts all orphans, and knows whose they are by an inherited RLIMIT_LOCKS** | Chosen. Linux has ignored that limit since 2.4 |

The peer learns that a worker has ended only once its processes have too, so the next worker finds ports and a GPU's memory free.

## What is put back

The current directory, the environment and the umask are put back after every call. That alone gave 28 wrong scores in 30 to a function whose cached set-up sets a variable, as a model that tested it found.
Replacing every worker that has made a change is always right, but a function that sets `PYTHONHASHSEED` in each call would lose its compiled code every time. So the worker stays while each evaluation repeats the change.
The first that does not is made again, and from then on that slot replaces its worker after any change. Variables that an import sets stay, since it will not run again.

## Figures

`python -m studies.workers`, on 3 cores of a busy VM, with a function that costs nothing.

| | Each loads for itself | Shared |
|---|---|---|
| 24 workers with 200 MB of data: memory; start | 4,942 MB; 1.4 s | 302 MB; 0.4 s |
| 192 workers with the same | Not run | 993 MB; 1.0 s |

| One worker without data | 0.3.0 | Now |
|---|---|---|
| Memory, with its servers; start | 12 MB; 0.09 s | 23 MB; 0.17 s |
| A result | 0.11 ms | 0.11 to 0.14 ms, of which putting things back is 1.5 µs |
| A failure | 0.3 ms, and the worker is kept | 11 to 15 ms, with its replacement |

The aim was a millisecond for a replacement, and it was missed. On this VM a bare fork and exit of the same interpreter takes 1.9 ms. Of 11 ms, the parts were the fork (2.2), the exit (2.2), the failure with its
traceback (2.4), the spool's thread and the queue (1.3), and seven smaller steps. Most of that is probably the first write to each shared page. Importing the modules for tracebacks before the fork gave nothing. A spare worker that is forked ahead would hide the wait, but not the work.

A fork copies page tables. With 2 GB in one `bytes` object a replacement took 242 ms, and a bare fork 178. numpy asks for huge pages, and 2 GB of its arrays took 21 ms.

## One interpreter for all slots

With private folders each slot had a server of its own, and each server was a new interpreter. That was worse than 0.3.0, whose evaluator held 17 MB. Now one interpreter, the *nursery*, imports evoring and forks the servers.
`python -m studies.workers 192 0 0 1`, on 4 cores of a busy VM, one run each:

| 192 evaluators | Until all have loaded | Their CPU by then | Memory of each, after 20,000 results |
|---|---|---|---|
| Private folders, an interpreter each | 8.2 s | 27.2 s | 21.5 MB |
| **Private folders, one nursery** | 1.9 s | 3.2 s | 10.7 MB |
| One shared load, as for `minimize` and the pitch problem | 0.6 s | 0.5 s | 3.6 MB |

In a real peer with private folders, 25 KB of weights and 3,000 slept results a second, each of 192 held 16 MB. On the same 4 cores its first evaluation ended 2.5 s after the launch, and it reached 80% of its rate after 7 s.

The target of 5 MB is met only by the last. A private slot is three processes, and each pays for the pages in which Python has touched a reference count: 1.6 MB for the server that has not loaded, 3.2 for the one that has, and 3.7 for the worker.
Letting the nursery do the first one's work would save a seventh, but it would have to tell apart the orphans of all slots. Passing every slot's descriptors to one process at the start needs no protocol, but after `evoring update` each slot would be an interpreter again.

### Sharing data between private slots

This is not built, so a search file's problem still holds its data once for each evaluator. A constructor that maps its data, as `numpy.load(..., mmap_mode="r")` does, shares it through the page cache.
The obstacle is [a path kept from the load](snapshot.md#one-load-for-each-slot), which leads to the loader's folder. We would try these, in this order:

1. **One path, and a mount namespace for each worker.** The problem is loaded once, at `ROOT/work`. Each fork calls `unshare(CLONE_NEWUSER | CLONE_NEWNS)`, maps its own ids, binds its slot's copy over that path, and enters it again. Every kept path is then right, in native code too, and nothing has to be detected.
   Files that the load left open must be opened again, as `inheritance.py` does. A trial `unshare` at the start says whether the machine allows it; Docker's default profile and Ubuntu 24.04 do not, and keep one load for each slot. Inside, setuid programs do not work, and other users' files seem to be nobody's.
2. **One folder until something writes there.** All workers are forks in the loader's folder, and one inotify watch covers it. At the first event every evaluation under way is dropped with its checkpoints, the peer notes on its disk that this snapshot writes, and each slot loads for itself.
   It needs no privilege, and most problems never write. But it misses writes through a mapping, and a problem that writes only in a rare branch would multiply its memory in the middle of a run.

## What a replacement forgets

A search of 600 free evaluations, of which 80% failed, took 83 s against 10 s with 0.3.0. One cause was [a wait after each failure](failing-fast.md#what-went-wrong-on-the-way). The other was found by reading: each new worker believed that it had bred nothing, and so chose its children with the
Gaussian process that is meant for the first 96. That count now lives in memory that the forks share. On quieter cores the search then took 12 s, against 4 s. A problem's own counters and caches begin again in the same way, so costly set-up belongs in its constructor.
