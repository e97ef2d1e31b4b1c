# A command that timed out at a paused peer undid a later one

**Found by** a model that tested the clients.

**How it showed.** A client set a budget of 2,000 evaluations while its peer was paused, moved on to the next peer, and then raised the budget to 1,000,000. The first peer woke and carried out the old request, and the run finished at 2,000.

**Cause.** Nothing in a request said how old it was, and a peer ran it to the end whether or not its client was still there.

**Fix.** The config counts the commands that another could undo. That count and the finish make the run's *revision* (`peer/change/command.py`). The client names the last revision that it has heard, and the peer compares it inside the Paxos proposal. On a 412 a client that is still there repeats the command with the new one. A command that names none, as from `curl`, is dropped if its client has hung up by the time of the proposal.

A command that changes nothing makes an epoch too. Otherwise "keep it at 50,000" would not void an older "set it to 2,000", nor a proposal that one acceptor holds. `stop` makes no epoch, so that it works while peers catch up; the finish that it causes counts in its place. `drain`, `retire` and `recover` check the revision and leave it as it is, so many machines can drain at once.

**Test.** `tests/peer/test_stale_commands.py`, and the client's side in `tests/web/test_failing_peers.py`.

**Cost.** One more HTTP exchange for a client's first command, and an epoch for a repeated command. The config has one more field. A request without a revision is not covered if the network delivers it and loses the hang-up.

**Tried and failed.** Rejected without being built: a deadline in the request, which needs clocks and does not cover a client that gives up early; and the epoch as the revision, which joins would keep moving.
