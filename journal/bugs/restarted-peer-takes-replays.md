# A restarted peer took recorded messages again

**Found by** a model that listed the known faults.

**How it showed.** One recorded datagram was delivered to two successive processes at one address. To the protocols that is a late duplicate: on four real peers, 171 recorded datagrams were sent 200 times to one that restarted, and changed no answer.

**Cause.** The window of counters that a peer has seen is in memory, and there was [no handshake](../wire-envelope.md).

**Fix.** A process holds the first envelopes of each sender, and challenges it. The response is bound to the challenger's random salt, and names a floor: the sender's counter at the moment when the challenger bound its port. Only what lies above is delivered. A connection is not read until its hello has passed.

- **The floor comes from a duration.** The challenge says how long the port has been bound, and the sender counts back through the times of its last 8,192 envelopes. No two clocks are compared. A delay raises the floor, which loses a datagram and never admits one. Up to eight responses may lower it again.
- **The first process that a sender meets at an address** gets a floor of 0, since no process takes anything without a response.
- **The challenge must find the sender.** A connection comes from another port, and so does a datagram that was sent past a full buffer. So a salt now begins with its process's port, and no header grew. The response needs that too. At first it went only to the challenge's source, and a peer that was sending to 200 vanished machines heard a new sender after 3.06 s, where 0.5.0 took 0.01 s.
- **Loss.** A challenge is repeated 20 times in 9 s, and with each further envelope, at most every 50 ms.
- **A challenge is returned,** so the first reply does not wait for a second round trip.
- **Last words.** A process that exits waits up to 50 ms for the challenges of strangers that it has just written to. A test of the packer showed that those were lost.

**What failed.** `cea791aa` took only what was sealed after the response. That drops the first datagram between any two processes, and 21 of the 36 tests of the network failed. Holding the envelopes is not enough either: the recorded one is among them, so the sender must say where the new ones begin.

**What is left.** An envelope for a seed is bound to no address, so one that was recorded can still reach another peer, once. A process hears no new sender that its own datagrams cannot reach.

**Tests.** `tests/host/test_replays.py`.

**Cost.** One round trip and four datagrams, once for each pair of processes. Each envelope takes a reading of the clock to seal, and a look-up to open.
When 64 transports in one process all first wrote to each other at once, on a busy machine, each spent 7 to 16 ms of processor time, against 3 to 4 ms in 0.5.0, and all 4,032 messages arrived. With 30% of datagrams lost, 16 of them had all their large messages within 1.8 s, against 0.1 s.

The delay of a first message between two new networks in one process, on loopback, in 100 tries each on a busy machine:

| Challenges and responses lost | Median | 90th percentile | Worst |
|---|---|---|---|
| None | 0.3 ms | under 1 ms | 1 ms |
| 10% | 21 ms | 59 ms | 0.36 s |
| 30% | 66 ms | 0.37 s | 2.3 s |
| 50% | 0.16 s | 3.3 s | Given up, like any lost datagram |
