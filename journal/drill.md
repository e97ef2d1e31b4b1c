# The drill: faults without privileges, and machines without a channel

## Where network faults come from

A drill has to run on a laptop and on borrowed machines, and the product may have no test switches.

| Option | For | Against |
|---|---|---|
| Network namespaces with netem and a firewall | Real packets are lost | Needs root; does not reach across machines |
| A proxy between peers | No privileges | Peers learn each other's real addresses; all traffic costs the drill's CPU |
| Wrap the peer's ports in a drill-only entry point | No privileges; the same on 75 machines; also gives disk and clock faults | Sits above TCP and SQLite |

We built only the third; the others were weighed, not measured. What it cannot show is left to faults from outside, which
the checker takes as a list. Scenarios with no such fault, the `kestrel` ones among them, run the plain `evoring peer`.

The peer must learn of a change at once. With polling, a partition would be in the history before it was in force, and a
finish declared in that gap would look like a breach of P7. A signal kills a peer that has not yet set its handler, and a
pipe fills while a peer is paused. So the peer keeps the conditions file open and calls `fstat` on every use of a port: a
link count of 0 means that the file has been replaced.

## Silence is SIGSTOP

SIGKILL closes connections, and neighbours notice at once, which flatters every repair time. A stopped process closes
nothing. Its kernel still acknowledges TCP, so it is a frozen host and not quite a pulled cable. It cannot lose unsynced
writes, so a power loss counts as applied only when the disk is then replaced. That is why `kestrel` ties the third of its
crashes that end with an empty disk to silent vanishing: the standard load then has both kinds of death, and a drill can
apply all of it.

## Nothing outlives the drill

The peers join the process group of `sh -c 'read _; kill -KILL 0'`, whose input only the drill holds. That needs no list of
pids, which could be reused, and no `preexec_fn`, which is unsafe beside threads. It also ends stopped peers.

## No channel between machines

Every machine derives the schedule, the addresses and the keys, and every phase has a fixed time. The price is that a victim
who depends on the moment, such as the token's holder, cannot be agreed on, and is reported as not applied.

A restarted drill passes the past actions through the same code without signals. Its own log of launches tells which disk
changes are still due, so there is no separate progress file that a power cut could leave behind.

## Logs small enough to carry

600 peers at 50 ms make 5 million evaluations in 7 minutes, and we wanted all logs within 64 MiB: 13 bytes an evaluation.
An id alone is 16 random bytes.

Our first plan was to cut ids to 6 bytes and drop the fitnesses that nobody had read. On paper that came to about 10 bytes,
and it would have weakened the check that every answer is what the fitness function gave. But id and fitness both follow
from the structure, which is three small numbers. The pack stores those in columns, and the reader computes the rest. We
also cut a new child's random number from 53 bits to 32.

One machine of 8 peers, `kestrel-fast` for 300 s in a ring of 16, slept:

| Part, compressed by itself | KB |
|---|---|
| The fitness log, 58,603 evaluations with their children | 371 (6.3 bytes each; 238 are the random numbers) |
| The audit's islands | 135 |
| Archive ids on disk, and `archived` events | 151 and 123; these shrink in a larger ring |
| The whole pack | 695 |

## What the first drills found

- The first run on real peers hung at the stop, with every peer silent. The simulator had just found the same loop.
- Of the 43 named scenarios, `wiped-ring` failed, and the fault was the drill's: its operator never sent the second `start`
  that a wiped ring rightly waits for. `power-cut-two-gone` left P5 unexercised for a like reason. The drill now follows the
  simulator's two rules.
- `twin` breached P2 in one run of two: the new process reported one candidate as unreadable while its holders were up.
- We guessed 140 MB of disk a peer for `kestrel`. With 48 peers the mean was 270 MB, and the worst 398.
- We assumed that full islands mean a steady ring. With a cheap fill they do not: the 48 peers archived 7,200 of their 9,900
  entries afterwards, and each had bred about 150 children ahead, sized by the fill's cost. The machine was overloaded in
  this run, so its times mean little.
- The drill itself took 6% of a core for those 48 peers and 100 requests a second.
