# A continued noisy search kept its old winner

**Found by** a model that tested whether answers are true.

**How it showed.** A budget went from 20,000 to 24,000. `best` stayed at -9.5 while all of `top` were near -13.3. A contest that a `stop` had cut short was not made up for either.

**Cause.** The last contest was skipped if it would be less sure than the one before, unless the run had grown by a quarter. A dropped contest counted as held.

**Fix.** Any further work ends with a contest. If that is far smaller than the winner's, the rival must lead by two standard errors in the rounds that choose, so luck seldom replaces a sure winner and the new figure stays unbiased. After a contest without a winner, the next is due once the run has doubled.

**Test.** `tests/peer/test_contest.py`.

**Cost.** At least 20 repeats for each continuation.
