# A finished search swallowed `points` and `start_from`

**Found by** a model that tested the Python library and joining.

**How it showed.** With other stop rules that were met too, the point was never tried. Results that the earlier search gained later were ignored as well.

**Cause.** The launcher guessed whether the ring would go on, and took each earlier search only once.

**Fix.** If the ring has not gone on, the batch is taken back and the search begins anew. Later gains are a batch of their own.

**Test.** `tests/optimize/test_arguments.py`.

**Cost.** None.
