# A drain could leave a state with one holder

**Found by** a model that listed the promises.

**How it showed.** By reading: a drained peer went once each island state was on two peers, of which its owner could be one. That is the single neighbour's snapshot which a ring never accepts after a crash.

**Cause.** [One rule](../leaving-with-two-copies.md) served both notice, which has a deadline, and a drain, which has none.

**Fix.** A drained peer without notice waits until every state that it holds, and its own, is on three disks, or on all that are up and have room. The owner's may be one. That is what a ring [accepts](../third-copy.md) while a crashed holder is awaited.

**Test.** `test_a_drained_holder_waits_while_the_owner_would_have_one_holder` and the next in `tests/peer/test_holders_after_a_drain.py`.

**Cost.** A drain takes one more copy of each state.

**Tried and failed.** A drain first waited for all three holders ("Have a drain wait for every copy of every state, whatever it weighs"). One slow third holder then held it up, which `test_the_owner_gives_its_state_a_third_holder_once_a_drained_one_has_gone` forbids.
And when nine of twelve peers with weights of 20 MB are drained, the three that stay must each fetch every state. The leavers were then still there 30 s after the last fault, where two copies let them go after 14 s. So two remain enough if only three members stay and the weights are large.
