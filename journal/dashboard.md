# The dashboard

0.2.0's page was right while all went well. It stayed green without a majority and after `evoring run` had exited, its chart of the
best could go down, and its throughput was wrong for a minute after any change. Most of that was not the page's fault.

## Throughput

It was the growth of the ring-wide count over 60 s. But counts reach a peer in lumps, and after a pause or a partition all at once. A
shorter window would forget sooner and overshoot further, and at 2,000 peers a lap of the token alone takes 20 s. So each peer now
measures its own rate and puts it in its row, and the ring's rate is the sum over the peers that are up. A stale row is a slightly old
rate, where a stale count was a wrong one.

Five simulated peers, 0.2 s an evaluation, a fault of 20 s; the worst answer of any peer after the fault has ended:

| Fault | Too high by, before | Within 10% after, before | Too high by, now | Within 10% after, now |
|---|---|---|---|---|
| One peer paused | 37% | 61 s | 1% | 12 s |
| One cut off | 29% | 62 s | 1% | at once |
| Two crash | 9% | 46 s | 1% | 2 s |
| One returns with an empty disk | 40% | 12 s | 2% | 2 s |

A fixed window of 10 s would mostly read zero when an evaluation takes minutes, so it runs from one change of the count to another and holds
at least four. The price is a few bytes in each row, and a stall shows only after four of the longest recent intervals.

## The best that went down

A peer that wakes from a pause takes a sample with its own clock, which is right, and the best that it last heard of, which is old.
Then it merges the others' history. On real peers paused for 20 s, that showed in one run of two. Our simulated pauses and partitions never showed it,
and two tests that we first wrote for it passed on the old code; the test of the table itself and the one on real peers replaced them.

The obvious fix, a running maximum, has a trap. A restarted peer can hear of the best before it hears how long the ring has run, and
would date today's best back to its crash. The maximum would then flatten the whole curve, for good, on every peer. So a peer takes no sample until it has
merged another's table.

## Seeing the finish

`evoring run` stops its peers within a second of the finish, and the page asks every 3 s. Keeping the peers up longer would slow every short
run for the sake of a page that is seldom open. Instead one request always waits at the peer, and is answered at the finish. That works in a hidden
tab too, whose timers the browser slows. Its answer has all that the page shows, since no later read may get through.
A browser opens only six connections to a host, so six such tabs would block a seventh. One tab holds a lock and tells the others.

The last counts arrive up to a lap after the finish. The page asks every 0.2 s for a while, but its final count can still be a few seconds' work short, and it says so.
In six short runs, half of them with the tab reported as hidden, it showed the finish and the final best each time.

The answer first had only the news, and then the best too. The page read the rest while `evoring run` waited for it: 8 s at most, and 1.5 s after the first page had said that it was done.
Two tests of that failed by chance. With eight busy loops and four browsers on four cores, they failed in 4 of 16 runs, and in 0 of 32 after these changes:

| Fault | Change |
|---|---|
| A peer says "finished" before it has synced that, and counted a page as waiting only afterwards. In between the launcher could stop it | A page counts from its request until its answer is written. Both timers and the page's word are gone |
| One refusal from a peer that was stopping marked the final best as not current, for good | Each reading has the state and epoch in which it was asked for, and whether it still holds follows from those |
| The last reads raced with the exit | The answer has the best, the leaders with the first 100 structures, the lineages, the members, the failures, the sample, the front and the niches. Older answers that arrive later are dropped |
| "Only the first 2 ranks are sure to be exact" stood under a list whose every leader was exact | Archived candidates below the leaders are shown without a rank |

The first three were found by reading, each has a test that fails on the old code, and they were not measured apart. Three of the four failures had lost the best.
The fourth looked like a race and was none, so the timers were a wrong guess. A run that lasts a few seconds archives leaders that are later outdone, and `top` lists them after the rest:
2 candidates after a stop at 0.5 s, and 10 after one at 7 s. Load only made the test's run longer.

The answer goes out incomplete if the peer closes first, or after 20 s. `evoring run` waits 10 s at most.

## Smaller decisions

- **One verdict.** `model/health.py` gives the badge and the first line of `status`. Writing it once showed that the command line had
  the same fault: a finish that waited for a dead peer did not "need attention".
- **No framework.** The page builds fresh elements and some 40 lines copy the differences into the old ones, so focus, scrolling, selection and
  open rows survive without code of their own. At 2,000 members the ring is one path for each state, and the table shows 50 rows and a search box.
- **Not current is not faint.** The old page dimmed itself to half, which no contrast survives. Now it loses its colour, and a test computes the
  ratio of every text in both themes.
- **Fitness against a metric** uses the leaders, each read once. A page of the archive would be a fair sample, but makes the peer ask every other.
- **Ancestors** end where the ring has not kept them. The history of evaluations has no index by id.

## What the page costs

The page reads `overview` every 3 s, and `ring` once a lap of the token. It reads the top when the best changes or after 30 s, and at
every refresh in a run's first five minutes or while ranks are not exact. It reads each candidate once, and lineages and failures less often the
larger the ring is. A hidden tab asks every 25 s.

| Ring | Measure | Figure |
|---|---|---|
| 5 real peers, evaluations slept | CPU that an open page adds to its peer; to each other | 0.3% to 0.8% of a core in three turns; at most 0.2% |
| 2,000 members, made-up rows | CPU and traffic of an open page, without the reads of the best and the top | 0.2% of a core, 51 KB/s |
| | A refresh of everything, median and worst of 20; of that, drawing | 87 and 145 ms; 13 and 36 ms |

These are from `python -m tests.web.measure_dashboard real` and `large`, in headless Chromium on a busy 32-core machine.
