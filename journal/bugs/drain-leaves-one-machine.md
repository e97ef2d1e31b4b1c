# A drain left every copy on one machine

**Found by** a model that tested the core.

**How it showed.** Machines ran 3, 1 and 1 peers. One small machine was down, and the other was drained. It exited with 0, and `status` missed no copy. The wide machine was then lost, and with it 40 of 40 acknowledged entries.

**Cause.** A hand-over asked for two zones, and never for two machines. It also compared the copies only with the holders that were up. `status` only counted copies.

**Fix.** A leaver that has the last copy outside a machine or zone waits until a peer outside has one, even if that peer is down or full for now; see [the design](../machines-as-domains.md). `status` names it. Entries whose known copies are on one machine count as `missing_copies`.

**Test.** `test_a_drain_does_not_take_the_last_copies_outside_a_machine` and `test_status_misses_the_copies_that_are_all_on_one_machine` in `tests/peer/test_machines_as_domains.py`.

**Cost.** Such a drain lasts until the other machine is back, is retired, or is replaced. A peer with notice waits for most of its time, and then goes.

**Tried and failed.** The leaver first waited for any usual holder outside. A model that tested the fix hung a drain with that: a peer that is passed over as slow is offered nothing, and so never confirms. A leaver now waits only for a holder that it asks, or that is down (`test_a_drain_does_not_wait_for_a_slow_peer_that_is_offered_nothing`).
On real processes with syncs of 5 s, the drain then still had not ended after 240 s. So for islands and rows a leaver waits for no peer that is passed over. If that is the only one outside a machine, they are on one machine until their holders have supplied it.
