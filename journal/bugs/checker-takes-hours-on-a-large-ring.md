# The checker took hours to judge a large ring that had shrunk

**Found by** a model that ran `evoring simulate --random 1 --elastic --peers 200-600 --first-seed 41000100`: 505 peers, of which about half are drained.

**How it showed.** The command printed nothing for 45 minutes of CPU, and was ended. A profile showed it in the check of P8, on one `top` for over 10 s.

**Cause.** For each `top` with too few exact ranks, and each of up to 1,000 results, the checker worked out anew which disks must hold the result. That goes through every start and exit of a process, and at each through all copies so far.

**Fix.** It works that out once for each result, as far as it is asked. No verdict changes.

**Test.** `tests/proving/check/test_cost_of_many_tops.py` compares the two ways and counts the work. It has no time limit, and the seed above has not been run to its end since, so the gain there is not measured. With `--peers 200` it passes.
