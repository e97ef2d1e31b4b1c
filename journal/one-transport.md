# One reliable transport

## The problem

Three mechanisms carried large payloads: TCP streams, parcels of datagrams for an address whose stream had stalled, and the archive's own pieces for acknowledged entries. Each had its own
queue and acknowledgement. A full queue [dropped a payload in silence](bugs/full-queue-drops-replies.md), and so did a connection that was reset. A token waited behind every megabyte for the same peer.

The replacement had to deliver with 40% of packets lost and with TCP blocked, and to carry 500 MB/s on loopback and 90% of a 1 Gbit/s link, encrypted.

## The candidates

`python -m studies.transport`: two real processes on three cores of a busy machine, payloads of 1 MB (500 KB at 20 Mbit/s), 16 under way, one run of 5 s each. The kernel drops single packets of 1,500 bytes both ways,
on a link of 1 Gbit/s with no added delay. Each cell has MB/s, and in brackets the median ms that a payload of 5 KB took meanwhile.

| | Loopback | 1 Gbit/s | 20 Mbit/s | 2% lost | 10% lost | 40% lost | No TCP |
|---|---|---|---|---|---|---|---|
| Streams and parcels, as in 0.3.0 but with a queue of 32 MiB | 546 (29) | 118 (130) | 2.3 (3,201) | 9.4 (1,633) | **0.0** | 13 (945) | 54 (224) |
| QUIC: aioquic 1.12 | 20 | | | | 1.3 | 0.017 | |
| QUIC: qh3 2.1 | 65 | | | | 2.7 | 0.005 | |
| Datagrams only | 75 (4) | | 2.1 (72) | | | | 75 (4) |
| **One queue, two carriers** | 946 (1) | 119 (7) | 2.3 (267) | 45 (7) | 48 (8) | 31 (13) | 75 (4) |

The QUIC rows are from a throwaway script with one stream, each library's defaults, and no limit on the link. Both libraries fill a core without loss, and their congestion control takes loss for congestion, as TCP's does.
"Datagrams only" is the chosen design with TCP blocked. Python spends about 10 µs on each packet that it receives. Larger batches through the kernel's UDP offloads were not tried: they would also need a congestion control of our own for
the usual case, where TCP gives one for nothing.

So TCP stays the usual carrier, and everything above it is shared: `host/network/pieces.py` has the protocol.

In longer runs, 25 s at 40% loss gave 29 MB/s, and the slowest short payload took 2.6 s, which was not traced. With TCP blocked for the first 3 s of 10, the mean was 610 MB/s.
Payloads that were accepted during a cut of 9 s arrived at its end.

## What each change gave

| Change | Before | After |
|---|---|---|
| Write pieces into one buffer that becomes the payload, and do not join them | 501 MB/s | 946 |
| Poll soon once 128 KiB are queued, and not at the next tick; payloads of 25 KB | 141 | 597 |
| Count TCP as stalled while it waits for a timeout, and not only after one; 2% lost | 6.6 | 45 |
| Send polls in three copies under loss; 40% lost | 7.8 | 31 |

The last two were made together, and each is credited with the case that it was made for. The machine's load moves the loopback figures by a third.

## What it costs

- A poll and its acknowledgement, two datagrams, for each tick in which an address is sent anything large. The kernel's acknowledgement was free, but said nothing of the receiving process.
- Payloads of 12 MB on loopback fell from 1,290 to 935 MB/s, and those of 25 KB from 711 to 597.
- Payloads no longer keep their order, which the port never promised.
- A short payload still waits behind the 512 KiB that the kernel has taken: 0.27 s at 20 Mbit/s.
- Datagrams carry at most 128 pieces a round trip. By arithmetic that is 1.4 MB/s at 60 ms with 40% lost.

## Wrong guesses

- I took the old design to be sound under any loss. At 10% it delivered nothing in 5 s, probably because it looked for two timeouts in a row, and only every 2 s.
- One timeout had earlier been rejected as the sign of a stall, because a busy machine causes some. That mattered only while a change of carrier closed the connection and sent whole payloads again.
- I took `socket.TCP_NOTSENT_LOWAT` for granted. conda-forge's Python lacks the name, so no connection could be dialed there.
- The simulator lost a large payload after some vain retransmissions, and charged no bandwidth for them. It now resends in rounds, as the real transport does.
