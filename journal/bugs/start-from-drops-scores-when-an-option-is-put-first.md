# `start_from` dropped every score if an option that is a function moved

**Found by** a model that tested the clients.

**How it showed.** `Choice([a, b])` became `[c, a, b]` or `[b]`, and the new search said that the scores did not hold.

**Cause.** An object of the space was hashed under its position.

**Fix.** It is hashed under its label and its parameter, by which an old result is carried too. Objects that share both share one hash.

**Test.** `tests/optimize/test_kept_scores.py`, which also edits the option that moves.

**Cost.** None. Lambdas are still told apart by their order, so moving one loses the scores.
