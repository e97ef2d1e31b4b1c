# A command that timed out at a paused peer undid a later one

**Found by** a model that tested the clients.

**How it showed.** A client set a budget of 2,000 evaluations while its peer was paused, moved on to the next peer, and then raised the budget to 1,000,000. The first peer woke and carried out the old request, and the run finished at 2,000.

**Cause.** Nothing in a request said how old it was, and a peer ran it to the end whether or not its client was still there.

**Fix.** The config counts the commands that another could undo. That count and the finish make the run's *revision* (`peer/reconfiguration/command.py`). The client names the last revision that it has heard, and the peer compares it inside the Paxos proposal. On a 412 a client that is still there repeats the command with the new one. A command that names none, as from `curl`, is dropped if its client has hung up by the time of the proposal.

A command that changes nothing makes an epoch too. Otherwise "keep it at 50,000" would not void an older "set it to 2,000", nor a proposal that one acceptor holds. `stop` makes no epoch, so that it works while peers catch up; the finish that it causes counts in its place. `drain`, `retire` and `recover` check the revision and leave it as it is, so many machines can drain at once.

**Test.** `tests/peer/test_stale_commands.py`, and the client's side in `tests/web/test_failing_peers.py`.

**Cost.** One more HTTP exchange for a client's first command, and an epoch for a repeated command. The config has one more field.

**Tried and failed.** Rejected without being built: a deadline in the request, which needs clocks and does not cover a client that gives up early; and the epoch as the revision, which joins would keep moving.

## Without a revision

**How it showed.** A plain request still undid a later command if it was read late and showed no hang-up. That is fixed where it waited at the peer or in the network, and open where a proxy held it.

**Fix.** A request was sent after its connection was opened, and after the last answer on that. The command has the revision that its peer knew then, and is tried under no other (`web/commands.py`). If the run has had another, the answer is 503. That is an answer too, so a client that is still there can repeat the command at once.

The command is also dropped if a hang-up has reached the machine. The peer sends nothing before the answer.

**Test.** `tests/host/test_plain_commands.py`.

**Cost.** Of two that are sent at once, one may get 503, and so does one at a peer that has not heard of the last. None did among 28 in a row, each at another of seven real peers, with each of curl, urllib, http.client, aiohttp and LWP. That was with the `100 Continue` described below, and before commands were dated from the last answer. A client that keeps a connection now gets one 503 if the run has had a command or a finish since it last used that. Both releases say to try again after a 503.

**What is left.** A proxy that keeps the request, hides the hang-up, and later sends it on a new connection or on one that is being reused, gives the peer the very bytes and timing of a new command from a client that waits. A new command must be carried out, so a peer cannot refuse it. Demanding a revision would stop every program that sends commands as the releases' manuals show. Over TLS a proxy cannot open the connection late, since the client takes part in the handshake. The kernel's times are allowed to be off by 20 ms. The manual's example names a revision.

**Tried and failed.** At first the byte to be acknowledged was the `H` of the answer itself, and on a newer revision the peer sent the next byte and tried again. A model that tested the fix broke both. If the peer then died, Perl's LWP took the lone `H` for a success in HTTP/0.9, and urllib raised an error that is no `OSError`. And `http.client` leaves its socket open after a timeout, so a paused peer woke, got its acknowledgement, and put an answered budget of 1,000,000 back to 500.

Next the peer sent `100 Continue`, and waited for TCP to acknowledge it. A model that tested the fix found that Node 20's `fetch()` throws at an interim answer that it did not ask for: 10 of 10 commands failed, and some took effect all the same. They had worked in the last release, so the interim answer was taken out.

Then a request on a kept connection was dated from its arrival, which spared its client the 503. One that the network delayed still undid a later command, if its hang-up was lost or its client had left the socket open.

By reasoning: `curl` follows no redirect unless it is told to, and a script could take one for a success. Closing idle connections at each new revision would fail readers too.
