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

## On `93cc08ff`

Of the 120 lighter scenarios, 86 passed and 34 failed, with 3 to 8 runnable processes a core. They were not run again on an idle machine, so overload is only the likely cause of most. No breach that the checker printed was of a lost acknowledged entry.

| What failed | Cause |
|---|---|
| Mostly, `top` called too few ranks exact, or reads were refused | The refusals say that the peer is overloaded |
| Repair, the report of a loss, some acknowledgements and a finish under churn were late | Not traced |
| In `wide-peers-interrupted`, a kill lost one finished result | The check allows 0.1 s from the function's return, which a starved evaluator [can exceed](untouched-calls.md#three-failures-that-had-not-been-traced) |
| In `fork-through-a-power-cut`, no rank is exact after the finish | One old folder is never read, and a stopped fork with an unread folder now calls no rank exact. So this failed at any load. The scenario [was wrong](changed-tests.md#a-fork-that-never-gave-up-its-lost-folder), and has been replaced |

## Records of clients

A model that had written none of the ring recorded requests under random faults. Three runs on `b3b1de5b`, with 64 faults, had no breach.
Of nine on `2dce7304`, with 70,967 requests, seven were flagged, though none lacked an acknowledged entry at its end. Four flags came with an operator's `recover`, and two were miscounts of the checker.
Flags on missing rows of the history, and a count of failures that briefly included disk errors, were not traced.

Two other models made 11 records on `107d421d`, and 12 on `fe7aafab` and `93cc08ff`. The first found [lost weights of islands and other bugs](bugs/README.md). The second had 76,660 requests and 240 faults, nine of them `recover`.
One of those twelve was flagged, since failures for an absent volume were logged after 3 to 5 s, where the checker allowed 3. That checker caught 69 of 73 planted falsehoods. The misses that were looked at were deleted rows of the history.
