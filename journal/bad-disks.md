# Disks that cannot be read, or will not save

## The problem

Version 0.2.0 knew full, slow, old and damaged disks, and mostly one at a time. On a shared file system, or in a ring on one machine,
all disks fail together. That showed three faults, which the checker passed because the simulator could not produce them.

| Fault | What 0.2.0 did |
|---|---|
| Reads fail for a few seconds after a power cut | Gave up after 2 s and took the disk for empty. On three real peers with `pread` failing for 7 s: all said `new`, and 200 of 200 entries gave a 404 |
| No sync returns, or every disk is full | Kept evaluating, exited 0 on SIGTERM, and then said `resumed` with an eighth of its work |
| One disk is full | Never finished, although three successors held that peer's state |

## A read that fails

| Option | Verdict |
|---|---|
| Retry for longer | The same fault, later |
| Retry for ever inside the store, so that a failing disk is only a slow one | No caller would change, but handlers pile up until pings are dropped, and a client gets no reason |
| End the boot at any failed read | The least code. But a hiccup of the file server restarts the whole ring, and the best then waits for every peer |
| Raise. A start retries, a handler stays silent, a client gets a 503, and anything else ends the boot | Chosen |

The same three real peers now answer 503 with the error, and then say `resumed` with all 200 entries.

Four more places confused a failure with an absence:

- **SQLite words `EIO` as "malformed".** So a passing fault led to a rebuild from what could be read, and only a recovery during the rebuild
  stopped that. The database now reads the file itself before it believes in damage. A part that stays unreadable for a minute is a bad
  sector, and is given up, but only if all such parts are under a tenth of the file.
- **A value with a wrong checksum read as absent.** It is now damage, which the report names.
- **A file that vanished was created again** when the connection was reopened. It is now waited for.
- **A database that could not be upgraded**, on a full disk, would have read as having no tables.

One case stays. An unmounted file system whose mount point is writable looks just like a wiped disk. The peer then gets its state from
its copies, or waits for an operator's `start`, and the real folder is untouched.

## Work that nothing saves

A restart can report only what left a trace. So the work must be bounded, and the traces used.

**The bound.** Evaluation stops 10 s after the state was last on any disk, and the queued children are put off, not dropped. Two simpler
rules were rejected on paper. By the age of the last saved version alone, a ring whose syncs take 12 s never evaluates. By the age of the
oldest unsaved result alone, a ten-minute evaluation is begun on a disk that has been stalled for nine. So a save counts from its end if
nothing has happened since, and otherwise from when its version was taken.

**The traces.** A peer's row in the ledger now counts the evaluations that it has made, not those that it has committed, so any peer that
stays up is a witness. If the whole ring is killed, the spool is one: it is overwritten in place and never synced, so it mostly works on a
disk that is full or stalled. If no sync returns and the power then fails, every disk is bit for bit as it would be had the power failed
when the stall began. No report can tell those apart; the bound is all that is left.

**Recalling losses.** A list of losses is unbounded, and the last 32 cover four minutes at 600 peers. So each peer has two counts and a
time, in its state and in its row of the ledger. A wiped peer takes them from its copies or from the ring.

## A full disk among good ones

Being done now needs the state on any disk, as P2 does. We also found that a full disk kept a ring of under ten from ever voting after a
power cut: registering a boot waited for a sync. It needs none, since a peer that forgets the boot has a new one itself, which already
fails the crash vector.

A second process with a full disk used to evict the first. The first now asks it whether it can store, and if not takes a higher boot id.
Refusing to start on a full disk would have been simpler, but after a crash such a peer does useful work from its copies.

## The event log

It was written on the loop and never synced. A thread now does both. A kill could then lose a `done` that the ring had already acted on, so
the loop waits up to 50 ms for such rare events to reach the file.

## What earns its keep

A review proposed removing the spool and the salvage of damaged databases. `python -m tests.peer.measure_rescues`, simulated:

| | With | Without |
|---|---|---|
| Spool: kills that lost finished work, at 0.8 s an evaluation | 0 of 60 | 17 of 60 |
| The same at 50 ms | 0 of 60 | 51 of 60, 2.7 evaluations a kill |
| Salvage: peers that lost their islands when all 6 disks were damaged at once | 3 of 120 | 21 of 120 |

Both stay. Without the spool a crash loses more than the evaluation in flight, and `resumed` would hide it. Salvage is needed for rings
of one and for exports anyway, so sparing larger rings would add a branch and remove nothing.
