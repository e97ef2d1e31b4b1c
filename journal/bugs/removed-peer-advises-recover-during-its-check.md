# A removed peer advised `recover` while it was checking its fitness

**Found by** the simulator, in seed 84001063 with changing members, on `b12f8fa`.

**How it showed.** Two retired peers came back on old disks in a run with evaluations of 130 s. Their `status` said that they waited for a majority, and named `recover`, though the ring was well.

**Cause.** A peer applies for a new id only once it has reproduced a result. `status` said so for a process that had never had an id, but not for one that had been removed.

**Fix.** It says so for both, and the simulator waits for both.

**Test.** `test_a_retired_peer_that_is_being_checked_is_waited_for_and_advises_no_recover`.
