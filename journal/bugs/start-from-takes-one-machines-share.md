# `start_from` took one machine's share of the results in silence

**Found by** interrupting a `minimize` that nine peers had joined, with 30 kB of weights in each result, and starting from its folder. The new search said that it kept 541 results, where the ring had over 627.

**Cause.** The first machine gathers the ring's results only at the finish. The warning about unread peers was suppressed for the check before a resume, which needs only samples, and `start_from` read the folder in the same way. The warnings about the front and the niches were not suppressed, so a resume showed those for no reason.

**Fix.** `start_from` says that the folder lacks results, and how to gather them. A resume does not warn.

**What is left.** It does not fetch the rest, since the other machines may be gone. Refusing would leave their user with no way to start from what remains.

**Test.** `tests/optimize/test_share_of_a_ring.py`.
