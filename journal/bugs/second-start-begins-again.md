# A run could be founded twice

**Found by** a model that traced the failing random scenarios.

**How it showed.** With `start` on every node of six, on a poor network, 21 of 30 simulated runs had two rings. A repeated `start` on empty disks began again, and said that no work was lost.

**Cause.** Applicants elected a founder by nonce, and that election can have several winners. Nothing outside the ring recorded the first start.

**Fix.** Only the holder of a ticket may found the ring, and the ticket is kept in a file beside the run file. Beginning again takes `--anew`.

**Test.** `test_starts_without_a_ticket_at_every_peer_found_one_ring`, `test_its_ticket_keeps_the_run_from_beginning_again_on_empty_disks`, and the scenario `started-on-every-node`.

More is in [A run is founded once](../found-once.md) and [Starting once, and passing notice on](../start-and-notice.md).
