# Alarms that are steady and true

## The problem

Four alarms were wrong on healthy rings. `slow` told a default pitch run to look for swapping. With all peers failing alike, `failing`
named a different few at each look. `EvoringRingDown` fired after a clean finish. One error with a varying file name made 156 causes.

## Failing peers

The limit was the lesser of 33% and three times the median plus 15. So near 33% it named whoever was above by chance: a moving average
over 50 evaluations has a standard deviation of 4.7 points there. Two questions had been mixed. Whether the problem fails often is now
one alarm that names nobody, and a peer is named only for being far above the lower quartile.

`status` is computed afresh at each request and on any peer, so it has nowhere to keep hysteresis. The gauge keeps it instead: it
reports a second share that follows the first with a deadband of 6 points, which steadies every threshold at once. A latch in the gauge
would have served one threshold only, and a longer window would have delayed the all-clear by hours where evaluations take minutes.

The first try named 4 of 600 like peers after 25 evaluations at 5%, as the quartile of short records is 0. The limit now has an allowance
that falls with the count. In `tests/model/test_alarms.py` (simulated: 3 and 40 peers, 3% to 90% failing, 200 looks each) no peer is named,
and the ring's alarm changes at most once. A share that sits within the deadband of a threshold can still change the alarm now and then.

## Slow peers

A peer's mean cost mixes its machine with its structures. Pitch trains each generation four times as long, so whichever peer is ahead
looks slow. Comparing CPU time with wall time would be direct, but says nothing of throttling, or of evaluations that wait for a GPU or a
server. So a peer is compared only with those that have made at least as many evaluations, and must also exceed their 90th percentile.
The price: a slow machine with many more evaluators than the rest is not named.

## A finish that Prometheus never saw

The rule was right, and its input was missing. A batch peer exits 5 s after the finish, and scrapes come every 15 to 60 s. A longer
linger for all would hold 600 machines for nothing, so only a peer that is being scraped waits, for one scrape or one and a half intervals.
Launchers also withdraw the targets of peers that had stopped before the finish.

## Causes

Masking numbers was not enough, and no pattern can tell that a plain word is a name. Quoted text, paths and printed containers are masked.
Where a traceback is known, the key is the exception's class, the line that raised it and the number of words. The line alone would join
all errors that one wrapper raises again.

## The thresholds

`evoring failures` shows each cause with its count, its peers, and the traceback and structure of its last time. Errors that differ only
in numbers, paths or names are one cause, as are those of one kind and length from one line of code. A peer counts its 32 commonest causes apart and the rest together, and the counts outlast its rows. They include
failures of breeding, which are no evaluations. `status` has the first line of the latest five.

`status` also gives each peer's version of evoring and a hash of the problem's code. It judges about the last 50 evaluations of each,
or the last 10 s of evaluating if that is more. A share of failures must move by up to 12 points before an alarm about it changes again.

| Obstacle | Raised | Headline |
|---|---|---|
| `failing`, naming peers | For a share of failures that is three times the lower quartile's and 12 points more, or 35 points more. A peer with few evaluations needs more. | Needs attention |
| `failing`, naming none | When [25 to 30%](bugs/status-passes-off-old-news.md) fail throughout the ring | Needs attention |
| `slow` | For a peer whose typical evaluation takes three times as long as on the peers that have made more, longer than nine in ten of theirs, and 20 ms more | Unchanged |

Structures differ in cost, so a slow peer that has made the most evaluations, as by having more evaluators, is not named.
