# The first machine waited for vanished joiners without a word

**Found by** a model that tested the Python library and joining.

**How it showed.** A call never returned if its grid had run out, or if it had a smaller budget than the ring.

**Cause.** The launcher dealt with absent members only at the ring's own stop rules. A space counts as run out only once all members agree, and new rules need a majority.

**Fix.** It also names them, with the command that gives them up, when the rest find no new structure, or when the rules that the caller wants are met. Its peers then [rest](run-overruns-rules-that-the-ring-cannot-take.md) until the ring has taken those rules.

**Test.** `tests/launch/test_hosting.py`, and the last test of `tests/optimize/test_listen.py`.

**Cost.** The call does not return until the user runs that command. Giving members up after a minute, as an earlier release did, can lose results that only they hold. Machines that have joined and are still up go on under the old rules meanwhile. Asking whether the peer here is done failed, since it is not until the others are stuck too.
