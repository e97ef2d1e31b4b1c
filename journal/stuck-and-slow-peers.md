# Stuck and slow peers

## The problem

A peer whose evaluation was blocked for two minutes left the ring "running, and healthy": the watchdog waits for three timeouts. A peer that became ten times slower was named after 70 s, with a third of its true time, since its cost was an average of 50 evaluations. Both should be named within 15 s, and a sound ring with uneven or very long evaluations should raise no alarm.

A long evaluation cannot be told from one that hangs. CPU time does not help, since a sound one may wait for a GPU or a server. So the only evidence is the jobs that have ended.

## Stuck

Each row has the peer's longest usual job, how long its jobs have been silent, and how many children it had evaluated when its oldest job began. The relay compares them within its group, as for the other outliers.

| Rule | What went wrong |
|---|---|
| Silent for four times the longest job | One block that ends teaches the ring that two minutes are usual. So a first spell of long jobs on a peer does not count. Found by thought, and pinned by a test that blocks three times |
| The same, after any 10 evaluations | Random structures may cost nothing and children minutes. So only children count |
| A limit that falls with the square of the children so far, to its floor at 100 | With one evaluation in ten taking a minute, every evaluator soon sits in a long one, and hundreds of short ones have ended by then. What counts is how many had ended when the first long one *began* |
| A spell counts at once if it began among a peer's first 25 children | Readings are up to 2 s late, which made such spells seem to begin later. 16 of 40 runs with 3% of long jobs on 8 evaluators raised an alarm, and none once the lateness was allowed for |

## Slow

A shorter average would be noisy for uneven costs. Instead the average begins again after a *step*: five costs in a row above 98% of the earlier ones, or two that are far above all of them. The step must last 5 s.

| Version | What went wrong |
|---|---|
| A peer in doubt reports the least cost of its step | When all peers slow down within seconds, the first to be sure was blamed. A peer in doubt now raises its bar for the others to three times that |
| Two far costs are a step on any peer | Evaluators that began together end their first long jobs together: 15 of 40 runs with 8 evaluators raised an alarm. A step must now have as many results as the peer has evaluators |

## Results

On three real peers with evaluations of 0.2 s, a tenfold slowdown was named after 9.7 s, with its true time. Blocking all was named after 11.8 s. Blocking one while another was ten times slower took 18 s, since the slow one's jobs were then the longest.

False alarms, in a model of four peers (`timeline` in `tests/model/test_alarms.py`): of 40 runs of ten minutes, how many ever named a peer.

| Lengths | Stuck, with 1 / 8 evaluators | Slow |
|---|---|---|
| Lognormal with a sigma of 1, 1.5 or 2; exponential; uniform from 1 to 40 s | 0 / 0 | 0 / 0 |
| 0.2 s, but 10% take 60 s | 2 / 0 | 0 / 0 |
| 0.3 s, but 3% take 30 s | 2 / 0 | 1 / 0 |
| Pareto, with an index of 1.5 | 8 / 0 | 0 / 0 |
| 0.3 s, but 0.5% take 30 s | 28 / 1 | 2 / 0 |

The last row cannot be mended while a block is named within 15 s: one job of 30 s after 200 of 0.3 s is exactly what a block looks like. So the message says "seem stuck", gives both times, and makes the ring `degraded`, not in need of attention.

## Three weeks

Runs of ten minutes hid the larger fault. The memory of a long job halved in an hour, needed two on the same peer, and ended with the process. So jobs that come a few times a day were new each time.

- **Stuck.** A second memory halves in three days, passes to the next process in the row, and is pooled: two such jobs on any peers of a group count. A peer is then named only after three times that length.
  Only jobs with a result enter it, or two timeouts would hide every later hang. It is ignored while most peers, and at least three, are silent, since rare jobs do not coincide.
- **Slow.** Two long jobs in a row, after 200 short ones, passed for a step. Two costs now make a step only if they are twice any earlier cost that proved to be none. Otherwise it takes five.

The table counts the alarms of one modelled run of three weeks, with four peers of one evaluator and a look every 10 s. The first change moved only the first column, and the second only the second.

| Lengths | Stuck, before / after | Slow |
|---|---|---|
| 2 s, but 1 in 20,000 takes 60 s | 167 / 2 | 0 / 0 |
| 60 s, but 1 in 1,000 takes 9 minutes | 25 / 2 | 0 / 0 |
| 2 s, but 1 in 2,000 takes 30 to 300 s | 3 / 2 | 2 / 0 |
| 2 s, but 0.5% take 30 s | 0 / 0 | 17 / 0 |
| Pareto, with an index of 1.5; lognormal, with a sigma of 1.5 | 0 / 0 | 0 / 0 |

The price: after two blocks of two minutes that ended well, one peer's next block is named after six minutes, and not after 15 s. One outage that two peers shared counts as two blocks. `timeout_s` still ends a job that hangs.
Letting the first memory last for days was not built, since its limit grows faster than the job: two such blocks among jobs of 0.3 s would hide the next for 80 minutes.
