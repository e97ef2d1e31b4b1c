# `status` passed off old counts as current, and was silent about a best that it held back

**Found by** a model that paused real peers while it watched `status` and the dashboard.

| How it showed | Cause | Fix |
|---|---|---|
| A peer that woke from a pause of 30 s gave its old counts as current | Counts had no age | They have one, by the ring's clock. A peer whose counts are over 3 s old has a census taken before it answers. After 20 s they are an obstacle |
| It also said that no token had been seen | The silence included the pause | Only time awake counts |
| The dashboard stayed green for 15 s | The verdict waited for reads of candidates to time out first | The page reads the verdict every 3 s while other reads are pending |
| With one of three peers paused, the best stood still | A result needs three copies, and the obstacle spoke only of outboxes | Each poll tells every peer the best score that is overdue, and `status` says when that beats the best |
| A third of the evaluations failed for 54 s under "healthy" | The threshold of 27% and the deadband of 6 points added up to a third, and the average covered 30 s | See below |

**The alarm for failures.** Three simulated gauges began to fail a third of their evaluations. The table has the median time to the alarm over seven seeds, and how many runs raised it at a share of 20%, where it should stay off.

| Window, threshold, deadband | 50 ms an evaluation | 200 ms | 800 ms | Alarms at 20%, of 21 |
|---|---|---|---|---|
| 30 s, 27%, fixed (before) | none in 100 s | 84 s | 96 s | 0 |
| 30 s, 27%, narrowing with the noise | 57 s | 62 s | 96 s | 0 |
| 10 s, 27%, narrowing | 21 s | 24 s | 96 s | 0 |
| 10 s, 24%, fixed | 21 s | 18 s | 72 s | 0 |
| **10 s, 24%, narrowing** | 16 s | 18 s | 72 s | 0 |
| 10 s, 23%, narrowing | 14 s | 18 s | 72 s | 4 |

With slow evaluations the alarm still takes about 90 of them on each peer.

**Test.** `tests/peer/test_true_status.py`, `tests/model/test_alarms.py` and `tests/web/test_dashboard.py`.
