# What a batch system and its file server do to a launcher

0.2.0 had run on a Slurm of one node with a local disk. Four faults appeared with several nodes and a shared folder.
`tests/ring/test_clusters.py` has each, and each test fails on 0.2.0.

## Seeds

A peer joined the eight peers that were started last. Tasks that start together are each other's last eight, so task 0
followed by tasks 1 to 3 made two rings, in 4 of 4 trials.

| Choice of seeds | Why not |
|---|---|
| The first and the last few; a random few | After a requeue of all tasks nearly every record is stale, so any sample can hold only the dead. |
| The peer reads the folder again and again | Steady load on the file server, and the peer would know about launchers. |
| Every recorded address | Chosen. |

A launcher records its own addresses before it reads the others'. Of any two live peers, the later therefore knows the
earlier, whichever others die. The peer samples that list for as long as anyone is absent, so its length costs no traffic.

A stale address may have passed to another run, and a refusal from a `--join` address ends a peer. So these are a second
kind, `--last-seen`, which skips the handshake. With one argument for each address, parsing took 0.08 s at 600 and 1.8 s at
4,000, so they are joined with commas.

## The locks of a dead node

An NFSv3 server keeps a client's locks until that client reboots and says so. Three were in the way: the launcher's, the
process's and SQLite's. A dead holder cannot be told from one that is paused or cut off.

| Option | Why not |
|---|---|
| Wait for the lock | A node may be down for weeks, and the run cannot finish without its peers. |
| A lease, then replace the locked files | A paused holder wakes and opens the new files by name. Safety would rest on a clock. |
| Rename the folder aside, and start in a copy under the old name | The same: the old process reopens its database and rotates its log by name. |
| Start in an empty folder of a new name | Safe, but if all nodes died, no copy is up and everything is lost. |
| Start in a copy of a new name | Chosen. |

No lock is broken, and no two processes share a folder. A wrong guess makes a duplicate id with an old disk, which the ring
must survive anyway. The wait of 15 s without a write or an answer only saves needless copies. The price is one folder left
behind for each takeover. We do not delete it, as its process may yet wake with results to hand over.

The launcher's own lock needed no takeover, only a narrower meaning. Its bytes now depend on the machine and its boot, so
it keeps out a second launcher here and cannot go stale. Between machines the process's lock already did that work.

## Refusals

Exit status 2 meant "starting again would not help", but a peer cannot know that. A missing file, a half-copied one, a
taken port and a late mount all look like mistakes. Sorting errors into passing and lasting would be wrong for the next one,
so the launcher goes by history. Every refusal is retried. It gives up only on peers that have refused from the first, for
10 s, when a person is probably still watching. The batch script waits 15 minutes, and systemd for ever. The one final
refusal is that of a process whose id a newer one has taken, as the two would oust each other in turn.

We first had systemd restart the launcher after any exit. Two machines with the same ids would then have ousted each other for
ever, so the patience is the launcher's own, and status 2 stays final.

## Load on the file server

The launcher looked at two files of each peer ten times a second. Restart reports come early in a life, so the interval is now half the
process's age, from 0.5 s to 10 s. inotify was no option: it misses other clients' writes, and instances are scarce.

| File calls a second for each peer (strace of the launcher, 4 peers, 20 s, from 35 s after the start) | |
|---|---|
| 0.2.0 | 19.9 |
| Now | 0.29 |

## A dead ring's alert

Every alert read a metric that only a live peer serves. The new one reads `up`. A batch job exits 5 s after the finish, so a
scrape usually misses that state, and a finished ring looks dead. The launcher therefore removes a finished peer's target file.

## On a real Slurm and systemd

`studies/deploy/slurm.sh` ran 12 peers in 4 tasks on 5 nodes (Slurm 22.05, slept cost, `SlurmdTimeout=20`). Every one of the 21
restarts said `resumed`, and all tasks ended COMPLETED.

| Event | Until its peers were started again |
|---|---|
| All tasks requeued | 135 s, of which Slurm holds them for 120 |
| A node silent, its processes stopped and its locks held | 189 s. Woken later, its peers handed over and exited. |
| A node killed | 154 s |

A second run, on conda-forge's Python 3.15 and with the hold cut to 10 s, requeued all tasks eight times; Slurm held none for
good. No start said `lost`. Of 105, 12 said `recovered` at first, as the other tasks were seconds behind, and then `resumed`. The three
peers that were taken over said `recovered` later, when the woken processes showed them a newer state.

Stopped processes on a local disk stand in for NFS here: their locks stay, as a server would keep them. That shows nothing about
NFS's caching of names and attributes. `studies/deploy/systemd.sh` made 15 restarts under systemd 252, all `resumed`.

## Locks, and Slurm's settings

An NFSv3 server keeps the locks of a node that has died. A launcher that meets such a lock waits until the holder has neither
answered nor written for 15 s. It then copies `peer-I` to `peer-I.1`, and starts the peer there. The old folder can be deleted.
If its process was only paused, that process saves its state and exits; the two never share a folder.
`evoring peer` by itself exits with status 1 at such a lock. Give it a copy of the folder.

Slurm's own settings (`scontrol show config`) decide how long a task is away:

| Setting | Default | Effect |
|---|---|---|
| `cred_expire` in `AuthInfo` | 120 s | A requeued task is held this long, with the reason `BeginTime`, and then queues again. A short time limit wastes this each time. |
| `SlurmdTimeout` | 300 s | A node's failure is noticed, and its task requeued, only after this. |
| `KillWait` | 30 s | From SIGTERM to SIGKILL. If it is shorter, give a smaller `--grace-s`. |
| `MaxBatchRequeue` | 5, where Slurm has the setting | A task that Slurm has requeued this often by itself may be held. Watch `squeue` for that, and use `scontrol release`. |
| `PreemptMode` | `OFF` | With `CANCEL`, a preempted task ends for good; submit it again. |
| `MaxArraySize` | 1001 | The most tasks. |

`studies/deploy/slurm.sh` runs the script on Slurm 22.05, with five nodes that are namespaces of one machine. It goes through a
start in batches, a requeue of all tasks, a node that falls silent with its locks held, a node that crashes, and the time
limit. Its shared folder is a local disk: no real NFS, Lustre or GPFS has been tried.

`studies/deploy/systemd.sh` runs the unit under systemd 252 in a container, through a restart, a killed launcher, a missing
data file, a reboot and the death of every process.
