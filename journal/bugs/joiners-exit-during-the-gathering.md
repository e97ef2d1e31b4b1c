# Joined machines exited in the middle of the gathering

**Found by** a model that tested `minimize`.

**How it showed.** With `--exit-when-finished` and 400 KB of weights, the result had 547 of 1,200 rows.

**Cause.** A peer left 5 s after the finish, whoever was reading it.

**Fix.** A live backup asks every peer for no records every 3 s, and a peer stays for 10 s after such a request. Counting only real reads would not do, as a peer may wait minutes for its turn.

**Test.** `tests/ring/test_chains.py`.

**Cost.** Such machines exit up to 10 s after the gathering ends. A launcher that is paused for over 5 s at the finish still misses them, and says so.
