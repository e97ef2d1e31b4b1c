# A peer that waited to join said that no copy was missing

**Found by** a model that tested the operator's tools.

**How it showed.** Its `status` said "none is missing" and "no peer lost work", while members counted 376 missing copies.

**Cause.** It has no counts, and its zeros were put into words.

**Fix.** `status` and the dashboard leave those words out at a peer that is no member. The JSON still has zeros, beside the obstacle `applying`.

**Test.** `tests/cli/test_words.py`.

**Cost.** None.
