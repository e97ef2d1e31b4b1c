# A short cut emptied the islands of a peer that was fetching their weights

**Found by** a model that tested the copies of weights.

**How it showed.** A candidate was given up for good 3.4 s into a cut, though three holders had its weights.

**Cause.** The 15 s ran from the first want, and nothing brought a candidate back.

**Fix.** They run from the first failure. The candidate is then only set aside: the state goes on naming its bundle, so the holders keep that, and it returns to its island with it.

**Test.** The last in `tests/peer/test_passing_errors.py`.

**Cost.** The peer asks the ring for it every 5 s. The record is only in memory, so a restart meanwhile still costs it.
