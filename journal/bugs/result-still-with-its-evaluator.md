# Lists were called exact without a result that its evaluator had yet to hand over

**Found by** a model that checked a record of 60 peers on six busy cores, with joins. Exact lists lacked results that were 5 to 8 s old.

**Tried and failed.** Three drills of that shape, on six, three and two cores of a machine with a load of 60, kept P8 in 2,600 lists. So the cause was found by reading, and it is not proved to be that of the first sighting.

**Cause.** A peer answered each poll for its outbox, and knew nothing of what its evaluators had finished. Between the function's return and the hand-over, a worker packs the weights, flushes the problem's files, asks the watch,
and may wait for a check of new inputs, as after a join. It does all that at a lower priority than its peer. Two more things hid the wait afterwards: it counted as part of the evaluation, and a result's age
was used only by a peer whose own loop lagged. A worker that is held in the flush of a log shows the bug every time.

**Fix.** As the function returns, the worker writes the time and the score into its shared memory, and withdraws them after the hand-over. The peer reads those notes at each poll, and one that is over 1.5 s old
ends the exact ranks at its score. A result's wait now always counts from that return, by the evaluators' own clock.

| Other option | Why not |
|---|---|
| Give workers the peer's priority | Peers would then miss heartbeats on a full core, and a blocked worker would hide its result as before |
| Read each worker's waiting time from `/proc` | It sees only starvation, takes a system call for each worker, and spoils every rank, as the score is unknown |

**Test.** `tests/ring/test_late_results.py`. A late result that is too poor to rank spoils nothing.

**Cost.** One read of the clock for each evaluation, and one write to shared memory for each that may be kept.

**What is left.** The ring cannot know a result before the function has returned it, so a function's own log can be ahead of the 5 s.
