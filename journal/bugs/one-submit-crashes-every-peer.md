# One submit crashed every peer, again and again

**Found by** a model that tested the clients.

**How it showed.** A structure whose evaluation kills its peer, submitted with `--wait 20`, crashed all 10 peers, 41 to 50 times in all.

**Cause.** The client took each crash for a dead peer, and tried the next.

**Fix.** The client tells a peer that was down from one that went down with the request in hand. After three of those, or two for a command, it raises `Deadly`, a kind of `Unsure` that neither patience nor `--wait` repeats. The message names the peers. This holds for every request.

**Test.** `tests/web/test_failing_peers.py`, `test_a_request_that_kills_its_peer_is_not_passed_round_the_ring`.

**Cost.** A harmless request that meets three crashes by chance is given up too. At first [orderly exits](rolling-restart-calls-a-harmless-submit-deadly.md) counted as well. `failures` does not list the structure, and a program that repeats the submit by itself crashes more peers.

**Tried and failed.** Rejected: counting crashes on the peers' disks, as for children. A peer cannot tell which of up to 64 queued submits killed it, and would bar harmless structures for good.
