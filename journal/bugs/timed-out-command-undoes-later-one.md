# A command that timed out at a paused peer undid a later one

**Found by** a model that tested the clients.

**How it showed.** A client set a budget of 2,000 evaluations while its peer was paused, moved on to the next peer, and then raised the budget to 1,000,000. The first peer woke and carried out the old request, and the run finished at 2,000.

**Cause.** Nothing in a request said how old it was, and a peer ran it to the end whether or not its client was still there.

**Fix.** The config counts the commands that another could undo. That count and the finish make the run's *revision* (`peer/change/command.py`). The client names the last revision that it has heard, and the peer compares it inside the Paxos proposal. On a 412 a client that is still there repeats the command with the new one. A command that names none, as from `curl`, is dropped if its client has hung up by the time of the proposal.

A command that changes nothing makes an epoch too. Otherwise "keep it at 50,000" would not void an older "set it to 2,000", nor a proposal that one acceptor holds. `stop` makes no epoch, so that it works while peers catch up; the finish that it causes counts in its place. `drain`, `retire` and `recover` check the revision and leave it as it is, so many machines can drain at once.

**Test.** `tests/peer/test_stale_commands.py`, and the client's side in `tests/web/test_failing_peers.py`.

**Cost.** One more HTTP exchange for a client's first command, and an epoch for a repeated command. The config has one more field.

**Tried and failed.** Rejected without being built: a deadline in the request, which needs clocks and does not cover a client that gives up early; and the epoch as the revision, which joins would keep moving.

## Without a revision

**How it showed.** A plain request still undid a later command if the network delivered it late and lost the hang-up.

**Fix.** The peer does what the client would (`web/commands.py`). It notes the revision, sends the first byte of its answer, and waits for TCP to acknowledge it. A client that has hung up resets the connection, and one that is out of reach says nothing. So the client was still waiting after the revision was noted, and whatever it sends next voids this command. On a newer revision the peer sends another byte and tries again. No clock is needed for that.

A proxy acknowledges in its client's place. So a command that comes over a second after its connection was opened gets the revision of that time, and a 503 if the run has had another since.

**Test.** `tests/host/test_plain_commands.py`. A socket filter makes the client deaf.

**Cost.** A round trip for a plain command. Every answer begins with the same 7 bytes, so one that 7 others overtake gets 503.

**What is left.** A proxy that keeps the request, hides the hang-up, and later sends it on a new connection or on one that is being reused, gives the peer the very bytes and timing of a new command from a client that waits. That one must be carried out, so no peer can refuse this one. Over TLS a proxy cannot open the connection late, since the client takes part in the handshake. The manual's example names a revision.

**Tried and failed.** By reasoning: `curl` follows no redirect unless it is told to. An unasked `100 Continue` is not for HTTP/1.0, and shows in `curl -i`. Refusing whenever the revision has moved since the opening would fail two commands in a row at different peers, as the second may not have heard of the first.
