# One submit crashed every peer, again and again

**Found by** a model that tested the clients.

**How it showed.** A structure whose evaluation kills its peer, submitted with `--wait 20`, crashed all 10 peers, 41 to 50 times in all.

**Cause.** The client took each crash for a dead peer, and tried the next.

**Fix.** The client tells a peer that was down from one that went down with the request in hand. After three of those, or two for a command, it raises `Deadly`, a kind of `Unsure` that neither patience nor `--wait` repeats. The message names the peers. This holds for every request but [those of a start](../blackbox-on-0.6.0.md#the-other-failures).

**Test.** `tests/web/test_failing_peers.py`, `test_a_request_that_kills_its_peer_is_not_passed_round_the_ring`.

**Cost.** A harmless request that meets three crashes by chance is given up too. At first [orderly exits](rolling-restart-calls-a-harmless-submit-deadly.md) counted as well.

**Tried and failed.** Rejected: counting crashes on the peers' disks, as for children. A peer cannot tell which of up to 64 queued submits killed it, and would bar harmless structures for good.

## Clients other than evoring's

**How it showed.** A `curl` loop that repeated such a submit crashed peer after peer, without end.

**Fix.** A peer writes each submit to a file before it queues it, and strikes it out at its end or at an orderly exit. The next process takes what is left for crashes, and tells the other members. After six in the whole ring the structure fails at once, with 422, and `failures` lists it. The objection above is met in two ways. Structures that have met two crashes are evaluated one at a time, so a harmless one gets through. And a crash is forgotten after a day.

**Test.** `tests/host/test_deadly_submits.py` and `tests/ring/test_deadly_submit.py`. The second was seen to fail when a submit is not written down, when the other members are not told, and when it is not refused.

**Cost.** A submit waits for one unsynced write, and the first on a disk that hangs for 5 s. A crash counts only once its peer has started again, so a loop that moves on at once can take down more than six. The file may not outlast a crash of the whole machine.

**Tried and failed.** A model that tested the fix had two harmless submits refused. One was a training job whose machine was killed six times, though it advanced between all of them. An attempt that had reported a new step was then struck out. The other ran beside six different deadly structures, as a suspect was kept apart only from other suspects. Now the attempt that would be a structure's last runs alone, and the submits behind it wait. Running every suspect alone was rejected: after two preemptions, one long job would hold up all others.

But a step was new by one machine's checkpoints, so each peer's first attempt was free. A model that tested the fix took down 10 of 10 peers with a submit that reports one epoch first. The members now tell each other the furthest step before a crash, and only an attempt that passes it is struck out. So the first crash always counts.

## A loop that moves on at once

**Fix.** The poll for an earlier result tells every peer who is taking the structure up. While three of those are down, a submit of it gets 503, for up to 10 minutes. So a harmless structure is only put off, and the peers' disks still decide whether it is refused (`tests/ring/test_deadly_submit.py`).

**Tried and failed.** In `7b912678`, a structure's holders noted which peers had reserved room for it. Once three of those were down within a minute, the next got 422. That passed the test, with no restart needed.
But on seven real peers, a harmless submit whose peers were killed three times then failed with 422 too, where it had been acknowledged. Only the crashed peer's disk shows whether the evaluation was advancing, or ran beside others.
