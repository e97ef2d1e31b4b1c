# The dashboard showed no best after `evoring run` had finished

**Found by** a test of the dashboard on three busy cores, once [its requests were signed](dashboard-key-goes-to-a-relay.md): it failed in 4 of 12 runs, against none of 6 before.

**How it showed.** The page said that the run had finished, with a dash for the best fitness.

**Cause.** The answer that waits for the finish had no best, so the page had to ask again before the peers exited. `evoring run` stops them within a fraction of a second, and signing made the page a little slower.

**Fix.** That answer has the best, if it can be read in 0.2 s.

**Test.** `tests/web/test_dashboard_finish.py`, where no other request gets through.

**Cost.** One read of the best at the finish, for each page and watch.

**Tried and failed.** At first an answer to `top` that was on its way at the finish replaced that best. A model that tested the fix delayed such answers by 4 s, and the page gave 2.18 as the result, for a true 5. An answer to `top` now replaces only the best that it was asked after.
