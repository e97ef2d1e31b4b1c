# A wave of notices cost the ring its majority

**Found by** a model that reviewed the release.

**How it showed.** 14 of 20 peers with `--leave-on-exit` got SIGTERM within a second, and most exited 0 without leaving. A peer that got notice while it applied stayed a member for ever.

**Cause.** Each asked once, and was refused because the others were exiting.

**Fix.** A wish to leave is in the peer's gossip row, and the next config is a function of the rows. An applicant sees its application through, and then leaves. A peer that is still a member exits with status 3.

**Test.** `test_any_subset_leaves` and `test_a_peer_that_gets_notice_while_it_applies_is_no_member_afterwards`.

More is in [The next members as one function](../next-config.md).
