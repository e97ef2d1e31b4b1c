# A peer went on after an exception in a handler

**Found by** a model that reviewed the design.

**How it showed.** By reading: a merge could be left half applied. The simulator stops at any exception, so it never ran what followed.

**Cause.** The transport logged the exception, and carried on.

**Fix.** The process syncs its event log and exits at once, without saving.

**Test.** `test_a_bug_in_a_handler_or_a_timer_stops_the_peer_and_a_restart_cures_it`.

More is in [A bug stops the peer](../crash-on-a-bug.md).
