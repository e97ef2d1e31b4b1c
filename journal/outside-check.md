# The outside check

## The problem

0.2.0 passed its own checker, and an independent one that was not kept, while it gave wrong answers on bad disks and under overload. The
simulator, its checker and the ring share their authors' assumptions. [blackbox/](../blackbox/README.md) was written from the promises
and the manual alone, by a model that had not read the peer or the simulator, and it stays in the repository.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How to know the truth | A structure carries its own fitness | The checker needs no id function or other code of the ring |
| How scores rise | By 0.1 a second, under exponential noise of 1 | With a steep rise the best hundred are all younger than P8's 5 s, and the check says nothing |
| Who may excuse | Only the harness's own list of faults | A peer's account of its trouble is what is being checked |
| The network | One namespace a scenario, an address in 127/8 a peer, nftables on input | No bridges, and nothing can leave. Delay is given up |
| Where event logs go | Outside the disk under test | Otherwise a full disk hides its own evidence |

## That it can fail

Against 0.2.0, 16 scenarios were played once each, at slept cost on a busy machine.

| Scenario | 0.2.0 |
|---|---|
| `unreadable-after-power-cut`, `unreadable-neighbours` | `new` in a started run, an empty archive, 404s that claim every peer was asked |
| `all-full-then-killed`, `stalled-then-killed`, `all-full-then-terminated` | `resumed` without 230 to 380 evaluations a peer; exit 0 unsaved |
| `one-full-at-the-finish`, `twin-on-a-full-disk`, `clients-hang-up` | No finish within 31 s |
| `tiny-budget`, `large-weights`, `poor-submits` | `top` omits the best |
| `uneven-machines` | One peer holds 475 entries, the others 26 to 98 |
| `crowded-rejoin`, `crowded-reads` | `lost` with copies in reach, and no majority 45 s after the trigger |
| `short`, `even-split` | Only that folders are readable by all |

The test suite also doctors a good record, in at least one way for each check.

## What it found in 0.3, before the release

All 18 membership scenarios that were planned from the design passed at once. The findings came from reading their event logs for
windows, such as the seconds in which few members vote, and from random mixes.

| Finding | Scenario |
|---|---|
| After a start without ids only the founder voted. Cut off then, it retired the other six, acknowledged on one disk and finished the run | `founder-cut-off` |
| Killed then, it left six of seven peers unable to read or retire | `founder-never-returns` |
| Two old voters retired nine members, eight of them still joining | `old-voters-cut-off` |
| `top` called ranks exact while all holders of better entries had just died, paused or come back empty | `three-neighbours`, `mixed-3` |
| Leaders that were lost with three disks left `exact_to` whole, to the finish | `three-neighbours` |
| After a majority had been paused for 8 s, reads of the best took up to 8 s for another 15 s | `pauses` |
| A dead newcomer's request to join was granted a second time, after its retirement | `mixed-9`, once |
| Leavers that crashed just before their exit came back as new members | `mixed-24`, `leavers-killed-once-removed` |
| A peer that had paused for want of a disk went on evaluating submits | `all-full-then-killed` |

With those mended, one run of all 70 scenarios on commit `210b83d` found no breach. It took 5 min 14 s on about 10 cores, at slept cost. The
second admission was seen only once and no scenario brings it about at will, so that run says little about its fix.

## The harness's own errors

- It counted refused submits as lost work of the islands. They now have a check of their own.
- It demanded 100 exact ranks where `init` had warned that 68 would fit. It now holds the ring to what `init` says.
- Its stalled syncs also stalled the event log, which looked like a lost token.
- It demanded a drain onto disks that were already full, which the ring rightly refuses. The disks now fill during the drain.
- It took a read that began before the finish for a final one, and named a newcomer that had no id yet.
- It launched a peer again that had logged `left`, which asks for a new member.
