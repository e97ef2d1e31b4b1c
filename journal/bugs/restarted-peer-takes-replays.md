# A restarted peer takes recorded messages again

**Found by** a model that listed the known faults.

**How it showed.** One recorded datagram was delivered to two successive processes at one address.

**Cause.** The window of counters that a peer has seen is in memory, and there is [no handshake](../wire-envelope.md).

**Fix.** None. A process on an empty disk can tell an old message only by a clock, which the promises do not trust, or by asking its sender.
`cea791aa` asked: it challenged each new sender, and took only what was sealed after the response. That drops the first datagram between any two processes. 21 of the 36 tests of the network failed, and so did a real ring of four, which was not traced.
Holding those datagrams until the response, and doing the same for connections, would be a new wire protocol. That was not built.

A replay is a late duplicate, which the promises allow. On four real peers, 171 datagrams for one that was down were recorded during five submits and five changes of the stop rules, and sent to it 200 times as it restarted. It then gave the latest rules, and no lower best.

**Test.** `tests/known_issues/test_replays.py`.

**Cost.** None.
