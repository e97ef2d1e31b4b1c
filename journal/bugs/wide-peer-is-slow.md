# A peer with 192 quick evaluators did a fraction of its work

**Found by** an earlier model's benchmark of a wide peer.

**How it showed.** With 192 evaluators and slept evaluations of 50 ms on an idle machine of 32 cores, `b3b1de5b` made 355 to 1,074 evaluations a second, where 0.4.0 made 3,758 to 3,766. Some runs made none for 10 s, and `status` said that no peer took copies of some islands.
Two narrow peers ran beside it. All three had their data in the project's folder, and the fitness appended to a log there.

**Cause.** Each evaluator watches the project, and gets the events of every process. A profile showed them busy with those, for two reasons.

1. A folder is watched before it is listed, and only the listing shows that it is a tool's. Its watch then stayed. So each evaluator decoded and dropped an event for every page that the other peers' databases read or wrote, 3,500 to 7,000 a second even at that low rate.
2. Each evaluation's append to the log made three events in each evaluator. All were decoded and judged, one with an `lstat`, although only the first few of a call told anything new. Reads of a data file cost nearly as much.

**Fix.** A folder that turns out to be a tool's loses its watches, with those below it. An event that has changed nothing is skipped when it comes again in the same batch, until another event changes something.

| Evaluations a second, on an idle machine | 64 evaluators | 192 evaluators |
|---|---|---|
| 0.4.0 | 1,253, 1,259 and 1,255 | 3,758, 3,766 and 3,765 |
| Before | 432, 416 and 296 | 537, 1,074 and 355 |
| The first fix, `caf91bef` | 1,175, 1,192 and 1,198 | 2,755, 3,082 and 3,105 |
| Both, `585408d8` | 1,187, 1,199 and 1,202 | 3,324, 3,329 and 3,385 |

The last two rows were timed alternately, for 8 and 15 s after a warm-up. The first two are from earlier runs.

**A wrong guess.** We suspected the rule that evaluation waits for its copies. In one profiled stall an evaluator did mostly wait for jobs, but the runs with the fixes had no long stall and no obstacle, with that rule unchanged. We infer that it had rightly waited for peers that the events had slowed.

**Test.** [test_busy_folder.py](../../tests/host/test_busy_folder.py) counts events, and compares a watch that skips repeats with one that does not.

**Cost.** The fix has none, but the peer is still 4% slower than on 0.4.0 with 64 evaluators, and 12% with 192. The kernel still hands each event to every evaluator; one watch for each machine would be a new design. After a call that has met others' events, an evaluator also searches for helper processes, which took about 1 ms an evaluation on a busy machine. A log [no longer sets that off](../untouched-calls.md).

With 192 evaluators it reaches 80% of its rate 6 to 7 s after its launch. In one trace, 2 s of the start were the deliberate wait for the first copy of its first results.
