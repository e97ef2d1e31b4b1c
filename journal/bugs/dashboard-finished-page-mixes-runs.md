# A finished dashboard mixed runs, and called a continued run finished

**Found by** a model that tested the dashboard.

**How it showed** When the run file was begun again, the page kept the old counts beside the new best. When another run took the port, or the run was
continued elsewhere, it said that the run had finished and that its ranks were exact.

**Cause** A finished answer was kept against every answer of a lower epoch, and every error was taken for the peer's exit.

**Fix** Only an answer that was asked for before the finish is passed over. An epoch or a best that goes back clears the page. Only a failed
connection counts as an exit: a wrong key, a refusal or silence turns the page grey. After an exit the page says as of when it knows, that it cannot
see a continuation, and links to the other peers.

**Test** `tests/web/test_dashboard_truth.py`, in Chromium: the three tests of a finished page.

**Cost** None.

**Tried and failed** By reasoning: asking the other peers. The page may talk only to the one that served it.
