# The first machine waited for vanished joiners without a word

**Found by** a model that tested the Python library and joining.

**How it showed.** A call never returned if its grid had run out, or if it had a smaller budget than the ring.

**Cause.** The launcher dealt with absent members only at the ring's own stop rules. A space counts as run out only once all members agree, and new rules need a majority.

**Fix.** It also names them, with the command that gives them up, when the rest find no new structure, or when the rules that the caller wants are met.

**Test.** `tests/launch/test_hosting.py`.

**Cost.** The search goes on under its old rules until then. Asking whether the peer here is done failed, since it is not until the others are stuck too.
