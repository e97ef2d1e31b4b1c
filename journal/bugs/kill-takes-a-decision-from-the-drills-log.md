# The checker raised a false alarm when a kill took a decision from a peer's log

**Found by** the test suite, on a loaded machine.

**How it showed.** A drill that kills peers just after the start ended with "decided epoch 2 with only peers [0, 1, 2, 3] in reach; the voters were []", and knew of one epoch only.

**Cause.** Only its decider logged a config, and without that line the checker takes the ring for unstarted. A thread writes a peer's events, and also syncs them, so on a busy disk a line can wait while the other peers already follow the config. That run's logs were gone, so the kill is inferred: it also lacked one peer's `joined`, and taking the founder's line out of a real drill's logs gives the same message.

**Fix.** Four members, which change with the epoch, add the config to their `epoch` event. If no `decided` has a config that peers followed, and a kill can have taken that line, the drill's reader takes it from them, with the first follower as its decider. The killed process must have outlived the config before, and written no later line. At first any kill in the drill was enough, which a model that reviewed the checker found too loose. No check is excused.

**Test.** `tests/proving/drill/test_unwritten_decisions.py`.

**Cost.** Four more copies of each config in the ring's event logs. The alarm remains if the decider and all four lose their lines.

**Tried and failed.** Rejected: excusing the checks of an unknown config, since nearly all checks read it. Also writing the line before the config is sent, since a stalled disk would then stop the peer.
