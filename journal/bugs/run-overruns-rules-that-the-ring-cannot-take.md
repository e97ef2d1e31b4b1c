# `run` went on past new stop rules that the ring could not take

**Found by** the model that fixed [the same for `minimize`](first-machine-waits-for-ever.md).

**How it showed.** The only joined machine had vanished, and `run` was resumed with a budget that was already spent. It named `recover`, and kept evaluating.

**Cause.** New rules need a majority. Only `minimize`'s problem class knew how to wait for that.

**Fix.** The launcher keeps a file `resting` in the ring's folder while the wanted rules are met and members are absent. Its peers begin no children meanwhile. That replaces the wait in `minimize`'s evaluators.

**Test.** `tests/ring/test_old_stop_rules.py`, and the last test of `tests/optimize/test_listen.py`.

**Cost.** Each peer of a launcher that listens looks for the file a few times a second. Evaluations that its evaluators already have still end. If the launcher is killed, its peers rest until it is run again.
