# Long, lossy and narrow links in the simulator

**Problem.** No simulated scenario had foreseen what failed on real machines: a zone behind 200 ms and 1% of loss halved the whole ring, and repair missed its 30 s at round trips of 150 ms.
A simulated stream took its latency and the sender's bandwidth, and nothing else. Under loss it went at the largest burst of the datagram carrier, 680 KB/s on that link. All peers had the same link, and a fault could harm only all that a peer sends.

## The window

`sim/tcp.py` sends one window a round trip, with slow start, CUBIC's cut and growth, and the decay of an idle connection. `studies/links.py` runs the real transport over a tun device that delays and drops packets, and the model beside it.
Payloads go one after the other. Each real figure is one run of 10 to 50 payloads, on a busy machine, and each figure of the model is the mean of 200. The model was not tuned after these runs.

| Round trip | Loss each way | Payload | Pause | Real, KB/s | Model |
|---|---|---|---|---|---|
| 150 ms | 0 | 270 KB | 3 s | 391 | 400 |
| 1 s | 0 | 100 KB | 1 s | 64 | 64 |
| 200 ms | 0.1% | 500 KB | | 607 | 755 |
| 200 ms | 1% | 500 KB | | 83 | 118 |
| 200 ms | 1% | 25 KB | 1 s | 59 | 70 |
| 200 ms | 2% | 500 KB | | 65 | 74 |
| 40 ms | 1% | 500 KB | | 382 | 446 |
| 40 ms | 2% | 500 KB | | 280 | 305 |
| 200 ms | 5% | 500 KB | | 256 | 42 |
| 200 ms | 10% | 500 KB | | 173 | 27 |
| 40 ms | 5% | 500 KB | | 724 | 183 |
| 200 ms, with BBR | 1% | 500 KB | | 983 | 118 |

Up to 2% the model is 0 to 42% too quick. It knows no timeouts and loses no acknowledgement. Three things were not expected:

- **More loss is quicker.** From 5% on the kernel times out, the transport leaves TCP, and datagrams carry three to four times what TCP does at 2%. So the simulator keeps its rounds of datagrams from 3.5% on, which is the middle of what was tried. The ring's worst link is one with a little loss.
- **BBR is twelve times as quick** as CUBIC at 200 ms and 1%. Asking for it on each socket, where the kernel has it, may be the cheapest gain of all. That has not been tried in a ring.
- **The old model was not wrong, but was of other machines.** Its 680 KB/s is near BBR's 983. A test on a kernel whose default is BBR cannot show the stall either.

## A setting, or always

The window is the setting `machines.tcp_window`, which is off by default. Real machines are of both kinds. And with it always on, every seed that a test or this journal names would replay differently, so that a scenario which once met a race would no longer meet it. Random scenarios draw it from a new range of seeds.

## What it shows on the peers of 0.6.0

| Scenario | Result |
|---|---|
| `tests/known_issues/far-zone.toml` | The peers of the two sound zones evaluate at 31% of their rate. Real machines had 46% and 80% |
| `tests/peer/links/narrow-uplink-beside-migrants.toml` | P2 is breached, as on real processes |
| `tests/peer/links/narrow-new-holder.toml` | 18 of a segment's 31 acknowledged entries are lost; real processes lost 22 to 26 of 33 |

The checker of P1 passed that last run. It counts the 30 s from 5 s after a failure, so it cannot see a repair that takes 30 to 35 s. The test therefore compares the audit with the acknowledgements itself.

**What failed.** The loss beside other peers' leaders on a narrow last holder did not show in a search that climbs from its beginning: admission then gives that peer too few entries. The real case fills the archive on a plateau first, which the simulator's workload cannot do yet.
Nor did the loss of distant holders. At 150 ms a flood of 95 s filled a segment with 88 entries, and repair copies about 140 in 30 s. At 300 ms admission let in only 9. That scenario needs a longer fill, and already took a minute of CPU.
