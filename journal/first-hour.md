# The first hour

A model that had read none of the code followed the README and docs from a fresh clone, on 2 cores. The ring itself gave
no trouble: kills, a wiped disk, a whole-ring kill and each HTTP request behaved as documented. The stumbles all came
after the search had finished.

## Extras that the main path needed

`make run` ended by suggesting `evoring export`, which then said "files are missing", as onnx was an extra. `evoring plot`
and `predict --plot` refused to run for the same reason.

| Option | Cost |
|---|---|
| Reword the note | The first export still has no ONNX file. |
| Install the extras in the Makefile only | `pip install`, as operations.md gives it, stumbles as before. |
| Make them dependencies (chosen) | The install takes 33 s for 22 s and 556 MB for 340 MB; `make run` from a fresh clone 68 s for 58 s. |

They are imported only by the commands that use them, so a peer pays nothing but the disk.

## Nobody to ask after the finish

`evoring run` stops its peers at the end, so the next things that anyone types, `best` and `top`, failed. Now they read
the disks. The highest entry on a disk would not do as the best: it may never have been acknowledged, and a resumed ring
could then name a lower one. So the answer is the register's, and only if every disk has saved the finish and the same
best. Anything less is refused as before.

## The slowest command

On an archive of 6,610 entries, most commands took under a second. Two did not.

| Export | Before | After |
|---|---|---|
| From a running ring | 11.7 to 12.0 s | 5.9 s spread over its 4 peers; 0.7 s with their disks at hand |
| `--top 1000` from disks | 4.4 to 7.6 s | 0.7 s |

The first guess was latency, and it was wrong: 1, 4, 16 and 32 threads read 492, 557, 563 and 560 entries a second, and
`local=true` 597. That fits the cap on the CPU that a peer gives its clients, which protects the evaluator and should
stay. So export asks up to 16 peers, and first looks at the databases on its own machine. It opens those without locks,
so that it cannot delay a checkpoint; the ring's listing still decides what is exported, and a record counts only if its
checksum holds. From a single remote address it is as slow as ever, and now shows its progress. A page of the API that
carries structures would end that.

`--top 1000` was quadratic twice: the best were sorted again for each record, and the manifest was written again for each
candidate.

## A tie

In the route example `evoring run` printed one winner and the export ranked another first. A route and its reverse have
the same length; the ring breaks a tie toward the higher id, and the export broke it toward the lower. No test had equal
fitnesses.

## A second hour, with peers missing

Another model did the same once the ring had begun to wait for absent peers, and then followed operations.md with 10
peers on loopback. The search, kills, its own problems, logs, export and prediction gave no trouble, and a space of 64
structures ended by itself after 64 evaluations. Starting the absent peer, starting its id on an empty disk and retiring
it each ended the refusals. The stumbles were in what the commands left unsaid.

| Stumble | Now |
|---|---|
| `start` was silent for its whole wait, which the manual sets to 10 minutes | It names the absent peers after 5 s. |
| `start` on a finished run said "The run has started" | It says which state it found. |
| `stop` did not mention that a dead peer would hold up the finish | It prints that obstacle. |
| In a log, `evoring run` repeated that peers were absent, with no id and no remedy | Both are printed once, and so is the pid of a peer that hangs. |
| Status showed a refused best as "none can be read yet" | "cannot be read now" |
| With 2 of 10 absent, `retire` was offered and then refused | operations.md has a table of what works. |

Two more came from reading the commands while fixing those, and were not seen in a run. `evoring run` waited for a
retired peer before its start. And `stop-rules` read the rules at one peer and could write them back through another, so
a cut-off peer's outdated rules would have undone an extension. It now reads and writes at one peer that has caught up. A
change by someone else between the two requests can still be overwritten; only a conditional PUT would close that.
