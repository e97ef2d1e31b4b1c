# The outside check of 0.5.0

## On `5dd78638`

110 of 124 scenarios passed on a machine with 2 to 7 runnable processes a core, and one was skipped.

| Scenarios that failed | Cause |
|---|---|
| Six in which `top` lacked a result, or a restart did | The watch on the project repeated evaluations, since the harness writes there too. That shows when fanotify is unavailable, and other jobs had probably used up its 128 groups. Plain Python problems are no longer repeated for that |
| `finders-of-records-die`, `records-under-a-slow-check` | The harness's problem takes planted structures from the project by a rename. They are now declared as `outputs` |
| `crash-during-start` | [An open bug](bugs/founders-crash-before-their-first-sync.md) |
| `crowded-reads`, `crowded-rejoin`, `readers-at-30-peers`, `readers-at-56-peers` | Overload is the likely cause. They were not run on an idle machine. In another run of the first, results that `top` seemed to omit had reached their peer 3 s late. The rest was not traced |

## On `0bfdb552`

All but those four heavy ones ran, and 119 of 120 passed. In `configure`, a restored peer's only filled island held none of its last results.
Its population had just been cut to 8, and all 8 were migrants that beat its own best of 3.82. So that is a false alarm, and the check is unchanged.

## Records of clients

A model that had written none of the ring recorded requests under random faults. Three runs on `b3b1de5b`, with 64 faults, had no breach.
Of nine on `2dce7304`, with 70,967 requests, seven were flagged, though none lacked an acknowledged entry at its end. Four flags came with an operator's `recover`, and two were miscounts of the checker.
Flags on missing rows of the history, and a count of failures that briefly included disk errors, were not traced.
