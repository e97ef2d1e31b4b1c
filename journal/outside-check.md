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

## After the manual was rewritten

A second model, which had not read the peer or the simulator either, compared the new manual with the list of checks. It added 3 checks and 17 scenarios,
and narrowed three excuses.

| The check used to | Now |
|---|---|
| Drop P5 to P8 for the whole of a run with a mistaken `recover` | The split is a fault with a beginning and an end. Clients use both sides, and each side owes what was shown before |
| Accept one copy for as long as the harness kept the ring small | It also needs an epoch, in force at that moment, in which one member stays |
| Ask only that an absent peer leaves `down` after a requeue | It must be retired on time, and out of the members within 10 s of the last absent peer's time |

Six of the new scenarios are for recent fixes, so each was played once on `b69b13e`, from before them. All six fail there.

| Scenario | On `b69b13e` |
|---|---|
| `switched-off-after-the-drain` | `drain --until-left` returned early, and hundreds of each leaver's rows were lost |
| `finish-watched-everywhere` | `finished` with as few as 1,364 of 2,000 evaluations |
| `wrong-machines-make-no-majority` | Three wrong machines voted, and made a majority with two sound ones |
| `records-under-a-slow-check` | `top` called 10 ranks exact without a record that was over 5 s old |
| `finders-of-records-die` | A kill lost a held record. At first it passed: the next process evaluated the record again, and the count was not checked |
| `crowd-at-one-peer` | No answer for 5 s, and refusals after the crowd had gone |

On `ed6f451` the new scenarios found two faults, and three places where the manual promised more than the design.

| Finding | Outcome |
|---|---|
| 1,200 readers over TLS made a peer exit: it resumed reading on a closed connection | It did so in 2 of 5 runs, one of them after a first fix that missed TLS. With `9c8b981`, in none of 6 |
| Wrong machines that waited for the start founded the ring before their check of 6 s had ended, and stayed as members that were down | Fixed in `db53672` |
| A submit was acknowledged on one disk while six members were up, five of them leaving | The manual now counts the members that stay |
| A wrong machine votes during its check if it has a member's own disk | In the manual. The disk is sound, and the machine evaluates nothing |
| After a requeue with two absent, the first to be retired is listed as a member until the second is | In the manual |

### Every whole run

Evaluations slept, and 10 to 14 scenarios ran at once on 32 cores that other jobs shared. At least a tenth of the machine was idle during the third run, and a third during the last.

| Commit | Pass | Failure |
|---|---|---|
| `ed6f451` | 97 of 98 | `crowded-reads`: 46 of 100 ranks exact, 12.5 s after the flood. The check allows 10 s, and the manual 30 |
| `38398fc` | 112 of 115 | `packet-loss`, **a wrong answer:** 2 s after 40% loss, one `top` called its head exact, and lacked a better result of a live peer from 10 s before. `8586d7d` is for that |
| | | `crowded-reads`: 8 ranks exact for 0.7 s, before any fault |
| | | `crowd-at-one-peer`: 0 to 36 answers a second, from the same fault as the exit |
| `29ba642` | 113 of 115 | `crowded-rejoin`: two statuses said `finished` with 3,097 and 3,114 of 3,116 evaluations. The wait for the last counts is bounded, and **this is not fixed** |
| | | `records-under-a-slow-check`: the planted record was bred after 20 s, and missed the scenario's own wait of 30 s. That wait now counts from the breeding, and the scenario then passed once |
| `35cc440` | 111 of 115 | `id-moved-from-a-paused-peer`, **a wrong answer, not fixed:** on waking from 14 s, the old process called 44 ranks of its old list exact, and then exited. Its three earlier runs had passed |
| | | `crowded-rejoin`: as before, with as few as 3,646 of 3,696 evaluations |
| | | `finish-under-churn`: a peer was killed just after its `done`, and until it was back all said `finished` with 2,999 of 3,000. A run of 14 chosen scenarios on this commit had failed only there, with 2,989 |
| | | `crowded-reads`: 10 ranks exact for about a second, just after the `stop` |

`packet-loss` was then played 12 more times on `29ba642`. None gave a wrong answer, which says little about a fault that was seen once. One failed for
calling only 21 ranks exact until 12 s after the loss. The check's 10 s are stricter there than the manual's 30, and were left so.

When 200 readers open TLS connections to one peer at once, over half fail at their first try. They then get about 3,000 answers a second, and 1,200 readers get 600 to 1,800.

## The harness's own errors

- It counted refused submits as lost work of the islands. They now have a check of their own.
- It demanded 100 exact ranks where `init` had warned that 68 would fit. It now holds the ring to what `init` says.
- Its stalled syncs also stalled the event log, which looked like a lost token.
- It demanded a drain onto disks that were already full, which the ring rightly refuses. The disks now fill during the drain.
- It took a read that began before the finish for a final one, and named a newcomer that had no id yet.
- It launched a peer again that had logged `left`, which asks for a new member.
- It expected one side of a mistaken `recover` to find the other's entries, and a crowd's first handshakes all to succeed.
