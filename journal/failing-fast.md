# Whose failure is it?

Failures are instant, so an outage of 2 s [spent a whole budget](bugs/short-outage-spends-the-budget.md). But a structure that always fails must count, or a search with
a large failing region would have no end. The error does not say which it is. We weighed these rules, and built only the last.

| Rule | Why not |
|---|---|
| Go by the kind of error | A solver that a bad structure has crashed also refuses connections. It is used only for disks |
| Back off after a few failures, and count those | A few on each of 192 workers is a budget |
| Count a structure at its second failure | Each failure is paid twice, and one broken GPU would fail the same structure twice |
| Run a known structure after each failure | With 30% quick failures, the search would take 43% longer |
| **Hold the failure until the slot's next job has a score. Run a known structure only after two failures, or if no job comes** | Chosen. At 30% that is about 10% longer. Both figures are arithmetic |

An evaluation that outlasts twice the failure's time, and 10 s more, is proof enough, so a control never costs hours. The evidence is that of one slot, since each may have its own GPU.

An outage that spares some structures cannot be told from those that it hits being bad. They count, as do up to two failures of a slot just before an outage ends.

## What the peer does

A job without an outcome waits in line again. After three such tries it is set aside, and one of those is tried now and then while the search goes on. That ends the choice between
[hanging on a full volume](bugs/minimize-hangs-on-a-disk-error-of-the-function.md) and [failing what writes there](bugs/killed-worker-or-full-disk-fails-a-structure.md#other-volumes), and the code that guessed which volume was full is gone.
After eight vain tries in a row the peer rests, with nothing queued, so that its share of the budget goes to others.

## What went wrong on the way

- **Setting a structure aside at its first disk error.** A test's function fails once for every structure, and then resumes from its checkpoint. Nothing ever succeeded, so nothing was tried again.
- **Not spooling a failure until its verdict.** A kill would then lose failures that had counted. It is spooled at once, and taken back by a later entry.
- **Leaving a broken machine its structures.** It failed so quickly that it claimed all 24 points of a grid before the healthy peer had one. It then stopped, as nothing had ever succeeded.
  A peer that has only failed now passes its structures on, and stops only if the peer that it asks fails too.
- **Letting a held failure take a place in the queue.** `minimize` queues one job for each worker, so no next job came. Every failure waited up to half a second, and then paid for a control.
- **Counting vain tries in `evoring failures`.** It showed 42 where the history had 29. They have their own count.

## Long outages

`minimize` ran with 2 workers and a budget of 100 slept evaluations, and its function raised from 6 s on. There was one run of each.

| Outage | The call's patience | Result |
|---|---|---|
| 280 s | 5 minutes | It went on by itself: 100 scores and no failure |
| 300 s and 330 s | 5 minutes | It raised after 300 s. The same call resumed: 100 scores and no failure |
| 330 s | 30 minutes | It went on by itself: 100 scores and no failure |

Five minutes is about one restart of a server, and a script that raises then may cost a night. Waiting longer costs little, as the call says after 3 s that it waits. So it now waits 30 minutes.

A notice leaves no time for a control, and every held failure used to count then. So a stop during an outage cost each slot a failure or two. They now count only if the slot has had a score and knows of no outage.

## Results

Real processes with slept evaluations, one run each.

| Case | Now |
|---|---|
| An outage of 2 s, evaluations of 1 s, a budget of 40 | 40 scores |
| One of two peers fails everything, in a noisy run with a budget of 40 | 40 scores |
| The same on a grid of 24 points | All 24 have a score |
