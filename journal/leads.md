# Leads

The models that tested evoring listed what they had seen only once, or only read. Another model then followed each lead, on `4d32dd1`. "Real" means separate processes on three shared cores, with slept evaluations.
Where a row says only "read", the entry and its test were read, and the case was not run again.

Three leads did not show in the obvious test, and did with one more condition: clients that hang up, holders that are not neighbours, and a restored peer that starts cut off.

## Losses and wrong answers

| Lead | Tried | Verdict |
|---|---|---|
| A drained peer exited with 100 of 3,605 rows handed over, under CPU load | Real, beside 12 busy loops: 3,611 of 3,611 rows, in one run | [Fixed before](bugs/drain-gives-up-history-at-a-short-cut.md) |
| A fork lacked 38 of a retired peer's 119 members | Real, with islands that had room for all: none of 108 was missing | Did not show in one try. [A full island drops its worst](bugs/fork-drops-islands-of-dead-machine.md) |
| A ring that was killed early evaluated 1,500 of 1,502 ids again | Real, killed after 12 s: 153 of 1,106, which is under 2 s of work | [Fixed before](bugs/resume-repeats-saved-evaluations.md) |
| With 1.5 s syncs, a finished ring showed no best | Real, with slept syncs: 15 of 15 | [Fixed now](bugs/finished-status-has-no-best.md) |
| The finish waits only 6 s for leaders to be archived | Read: now 60 s, unless disks lack room. Real, beside two writers that sync: all leaders archived in 8 of 8 | [Fixed before](bugs/finish-before-a-leader-is-archived.md) |
| A full page drops archived entries if their holders die during the read | Real: 0 of 8 kills. Simulated, with shared machines and a timed kill: it showed | [Fixed now](bugs/full-page-drops-an-archived-entry.md) |
| A deep `top` that a shallow one overtakes is short, yet exact | Real, with a kill every 7 s: none of 1,170 deep answers was short | Did not show. Polls have had no depth since [the index](index-of-leaders.md) |
| A stale `stop` or `continue` is applied late | Read. The test has both | [Fixed before](bugs/timed-out-command-undoes-later-one.md). Without a revision it is a known issue |
| Repair and recovery allow 7.5 s whatever a record weighs | Read | [Fixed before](bugs/repair-too-slow-under-packet-loss.md) |
| A replaced peer is restarted, and ousts its successor | Read | [Fixed before](bugs/replaced-peer-is-restarted.md) |
| A short outage fails the results that a fork scores again | Read | [Fixed before](bugs/outage-fails-results-that-a-fork-scores-again.md) |
| The ONNX recipe uses other windows than `predict` | Read | [Fixed before](bugs/onnx-recipe-uses-other-windows.md) |
| `status --watch --dir` trusts one disk | Real: it showed | [Fixed now](bugs/watch-trusts-one-disk.md) |
| With 2 copies, some segments are on one machine | Computed by the placement's code: it showed | [Fixed now](bugs/two-copies-on-one-machine.md) |
| The finish comes before a retired peer's state is adopted | Simulated: 0 of 310 with plain faults. With the operator's peer made to stop halfway, just after another change: 12 of 12 | [Fixed now](bugs/finish-comes-before-an-adoption.md) |
| A dead peer's closed history files keep one copy for 300 s | Read: now 15 to 90 s | [Fixed before](bugs/machines-replaced-one-at-a-time-lose-the-history.md) |
| A backup that is copied over a crashed folder meets a newer log | Real: it showed | [Fixed now](bugs/backup-meets-a-newer-log.md) |
| A fork reads neither the spool nor the spare copy of the best | Read | [Fixed before](bugs/fork-takes-stale-islands-from-a-disk-that-was-full.md) |
| After a restore, a peer counts on in its older table of failures | Real: only if it starts cut off | [Fixed now](bugs/failures-hidden-after-a-restore.md) |
| A fork with a budget of 13 made one evaluation too many | Real: in 3 of 24 forks | [Fixed](bugs/fork-search-spends-the-budget-of-its-import.md), unless the import is late or too large |

## Hangs, crashes and slowness

| Lead | Tried | Verdict |
|---|---|---|
| With only TCP cut, the smaller side had no token | Read | [Fixed before](bugs/no-token-where-only-tcp-is-cut.md) |
| With 3 s syncs, SIGTERM exited 1 | Read | [Fixed before](bugs/slow-syncs-block-the-finish.md) |
| A ring had not finished 40 s after `stop` on a busy disk | Real, beside two writers that sync: 1.4 to 3.7 s. With slept syncs of 1.5 s: 20 to 31 s | Did not show in 18 tries. [A likely cause](bugs/slow-syncs-block-the-finish.md#commands-that-never-got-through) was fixed before |
| 96 clients that fetched 8 MB of weights took a peer to 887 MB | Real: 392 MB at most with patient clients, and 5 GB with impatient ones | [Fixed now](bugs/impatient-downloads-fill-the-memory.md) |
| The disk's queue has no bound, spool files are deleted on the event loop, and a killed worker is awaited for ever | Read | [Fixed before](bugs/stalled-disk-stops-the-evaluator.md) |
| A fork waits for ever for a machine that was replaced in mid-import | Read | [Fixed before](bugs/fork-leaves-out-a-folder-claimed-by-a-peer-that-never-joined.md) |
| A TLS name that is not ASCII prints a traceback | Real: it showed | [Fixed now](bugs/odd-server-name-prints-a-traceback.md) |
| `reevaluate` gives a traceback at 1e308 | Real: it showed | [Fixed now](bugs/reevaluate-overflows.md) |
| An id that has moved to another folder of its machine keeps the first folder out | Real: it showed | [Fixed now](bugs/repaired-machine-cannot-join-after-its-id-moved.md#another-folder-of-the-same-machine) |
| A local `get` of an absent entry is slow under packet loss | Real, at 20% loss, and at 40% beside 8 other readers: 5 ms in the median, 0.13 s at most. One that is not local took up to 0.94 s | Did not show in 838 reads |
| A disk that hangs in a bundle's sync blocks `obtain_all` for ever | Simulated: the call does wait. In 20 s each other peer still made at least 8 of its 10 evaluations | No bug. Its callers need that disk anyway, and the holder answers offers that it is slow. `tests/peer/test_bundles.py` has it. One file that hangs while the database works was not tried |
| A fetch that is repeated after its last byte no longer counts against the limit of six, as `want.arrived` is never reset | Read | No bug. Every chunk is checked before a bundle counts as arrived, a failed sync ends the fetch, and the collector spares what is wanted. So no such repeat was found |
