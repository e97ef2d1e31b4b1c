# The page missed the last best if that took over 0.2 s to read

**Found by** a model that ran the tests under load.

**How it showed.** The test of a reload failed once, at a load of 70.

**Cause.** Probably the fixed 0.2 s that the answer at the finish allowed, however long the peer stayed.

**Fix.** It waits for up to 4 s, but only until the server begins to close.

**Test.** The last two tests of `tests/web/test_dashboard_finish.py`.

**Cost.** Word of the finish can come up to 4 s later.
