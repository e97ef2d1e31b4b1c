# `recover` said that about 0 acknowledged entries were lost when many were

**Found by** a model that tested the core under load, and a model that tested founding, recovery and upgrades.

**How it showed.** Four neighbours of nine died, the ring went on, and a fifth died: it said 0 for 48. Six of eight died while they were leaving: it said 0 for 121.

**Cause.** The loss is an absent owner's last count of its segment, less what a survivor holds of it. That was trusted whenever such a count existed. But entries archived after the owner's crash make up
for lost ones, and a leaving member owns no segment, so it was not looked at.

**Fix.** An absent member is now `uncounted` unless it voted, owned its segment, had all its copies confirmed, and went down with the majority. Then the command says "an unknown number", and gives the count only as a least one.

**Test.** `tests/peer/test_uncounted_losses.py`.

**Cost.** It also names members whose entries are all safe, such as one that had been down for an hour.

**Tried and failed.** Two ways to a true count were rejected on paper. Subtracting what survivors archived since the crash misses what went to fallback holders that died too. A sample of ids in each progress row
would make the token much larger for a coarse estimate.
