# Under 20% packet loss the copies of a peer's islands fell behind without bound

**Found by** a model that tested the core under load and faults.

**How it showed.** One link of five lost 20% of its packets, with weights of 25 KB. After a minute that peer lost its disk, and came back with a state that was 57 s old, where 15 s are promised. `history` lacked 65 of its rows, and said that none was known to be missing.

**Cause.** Whatever is larger than a datagram went by TCP, which takes every loss for congestion and all but stops. Only acknowledged entries had [another way](repair-too-slow-under-packet-loss.md). The simulator's streams are merely late under loss, so it never showed this.
`history` compared its rows with the peer's count, which had gone back with the state.

**Fix.** The transport keeps each payload until TCP has it acknowledged. If the kernel loses a SYN, or times out twice in a row, those and later payloads for that address go as *parcels*: bursts of 32 datagrams, each followed by a question of which are lacking
(`host/network/parcels.py`). While pieces are being lost, small messages to and from that address go in three copies. This serves every protocol, and also a firewall that drops TCP.
A start that has heard of more work than it restored notes that in the history, and `history` counts those that have no row.

**Test.** `tests/host/test_parcels.py`, `tests/peer/test_undone_rows.py` and `tests/host/test_history_by_session.py`.

The state's age in seconds, on real processes with slept evaluations and a busy machine, one run each:

| Loss | 10 or 12% | 20% | 35% | 45% |
|---|---|---|---|---|
| Before, by the finder | 2.7 | 57 and 46 | | |
| Parcels for new payloads only | 2.4 | 2.1 | 27.6 | |
| Also for those stuck in TCP, and copies of the protocols' small messages | | 0.4 | 3.0 | 46.9 |
| Also copies of questions and answers | 1.7 | | 1.9 | 1.8 |

**Cost.** Two kinds of envelope. On a good link, one system call for each large payload. A payload that was under way at a stall may arrive twice, which the protocols allow. Evaluations that nobody heard of before the crash still cannot be counted.

**Tried and failed.** Taking one timeout, or a dial of 0.9 s by the process's own clock, for a stall set parcels off on a busy machine with no injected loss. Pausing the evaluations until a holder has caught up was rejected: the copy would be as old, and the peer idle for as long as the loss lasts.

At first an address went back to TCP only when no parcel was waiting. A model that tested the fix cut a link with a round trip of 100 ms for 8 s. A burst for each round trip was less than its load, so it stayed on parcels for good,
and `top` was 8 to 50 s behind. The waiting payloads now go back too (`test_it_goes_back_to_tcp_though_payloads_are_always_waiting`).
