# A peer that had just woken took stop rules that ended the run, without `--confirm`

**Found by** a model that read the code for faults.

**How it showed** In the simulator, a peer was paused for 20 s, and was given a budget that the ring had spent meanwhile. It made the change, and asked for no confirmation (3 of 3 seeds).

**Cause** The rules were compared with that peer's own table of counts, which only the token refreshes.

**Fix** Without `--confirm`, the peer first exchanges tables with three others. If none answers, it says that it is unsure.

**Test** `tests/peer/test_rules_at_a_woken_peer.py`.

**Cost** Two more round trips for `stop-rules`.
