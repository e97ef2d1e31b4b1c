# Two launchers held the same port

**Found by** CI, in one test of 4,622.

**How it showed.** A peer said "cannot listen on 127.0.0.1:46245 (--http): the port is in use", though its test had reserved that port. Another test's peer answered there.

**Cause.** `reserve` holds a port with a socket that has `SO_REUSEADDR` and does not listen, so that the peer can. Linux gives such a port to nobody who asks for any port, but to anybody who asks for it by number. A resumed launcher asks for its last ports by number. If another had been given one of them meanwhile, both held it, and the second peer to listen failed. Two calls of `minimize` or `evoring run` on one machine could meet in the same way. We inferred that this is what happened in CI; the double hold itself repeats every time.

**Fix.** A hold includes the name of an abstract socket, which only one process can have, and which ends with it. A drill takes its loopback subnet in the same way, where it drew one at random. Three tests that used a fixed or a released port now hold theirs. As root, each of pytest's processes has its own network namespace.

**Test.** `test_a_resumed_ring_does_not_get_its_last_port_while_another_holds_it_for_a_peer` and `test_drills_that_run_side_by_side_never_share_a_subnet`.

**Cost.** One more descriptor for each port that a launcher holds.

**What is left.** Launchers of earlier releases take no name. In an ordinary user's run of the tests, another test can be given the address that a stopped ring's folder still names.

**Rejected.** Binding without `SO_REUSEADDR` is exclusive, but fails for a minute after the last peer's connections have closed, so a restart would move the dashboard. A user namespace would isolate an ordinary user's tests too, but a process cannot leave it to install a package.
