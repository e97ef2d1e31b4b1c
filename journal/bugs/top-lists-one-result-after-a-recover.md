# `top` listed one result after a `recover` at a newcomer

**Found by** a model that tested the core.

**How it showed.** After `recover` at a peer that was no member, `top` listed only the best, though that peer had made 32 results since. It called no rank exact. That would have lasted until there were `archive.size` new results.

**Cause.** An index that is shorter than the floor says is taken to be waiting for news, and `top` then lists the index as it was at the last sure poll. After [the fix that takes a stand-in's leaderboard to have been full](stand-in-calls-a-list-exact-after-every-disk-is-lost.md), no poll is sure, so that list was empty.

**Fix.** `top` lists what either has. The exact ranks are counted as before.

**Test.** `test_a_newcomer_that_stands_in_lists_all_that_it_has_though_no_rank_is_exact`.

**Cost.** None.
