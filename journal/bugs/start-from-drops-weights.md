# `start_from` dropped all weights if the best had none

**Found by** a model that tested calls of `minimize`.

**How it showed.** A baseline without weights led by size. The other members of the front were then exported with empty weights and no warning.

**Cause.** Whether results have weights was judged by the best alone.

**Fix.** It is judged by all that are kept.

**Test.** `tests/optimize/test_nothing_mixed_up.py`.

**Cost.** The kept results are read once even if none has weights.
