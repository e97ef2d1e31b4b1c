# Carrying bundles

## The problem

The [reliable transport](one-transport.md) keeps each payload in memory and handles it on the peer's loop. A bundle may take 20 GB. Its transfer had to resume from any source, fill 90% of 1 Gbit/s,
reach 500 MB/s on loopback, end under 40% loss, and leave the loop and the link fit for votes.

## The design

A fetch has a TCP connection of its own, on the peer's one port. The listener reads the hello and hands the socket to a thread. The sender copies the file from an offset and hashes nothing; the receiver checks each chunk,
and tells the sender of a wrong one. The sender then reads its own copy before it gives that up. Sockets block, with the kernel's timeout, so that a frame costs one wait for the GIL.
When TCP stalls, the same reader asks for parts through the reliable transport. So there is no second protocol for datagrams.

## Figures

`unshare -n python -m studies.bundles`: two real processes, from file to synced file, encrypted, on eight shared cores of a machine whose load was 35 to 60. Round trips are of datagrams between the two loops,
and pass the shaped queue of 50 ms twice. Three runs each, alternating.

| | MB/s | Median round trip, ms | p99 |
|---|---|---|---|
| Loopback, 1 GB, TCP's own window | 398, 465, 489 | 0.2 to 0.3 | 4 to 6 |
| With the window limited | 487, 440, 418 | 0.2 to 0.3 | 4 to 6 |
| 1 Gbit/s, TCP's own window | 118.2 to 118.3 | 2.3 to 2.4 | 21, 18, 11 |
| With the window limited | 117.9 to 118.2 | 2.3 to 2.4 | 15, 16, 20 |
| 100 Mbit/s, four of 4 MB at once, TCP's own window | 11.8 to 11.9 | 43, 39, 33 | 112, 131, 116 |
| With the window limited | 11.8 | **8, 9, 8** | 97, 78, 113 |

The receiver wrote 1.000 times the size, and took 44 to 54 MB of memory in all. One earlier run on loopback gave 602 MB/s.
The disk takes 1.5 GB/s or more, so the receiver's CPU is the limit. A GB costs it 0.30 s to receive, 0.29 to decrypt, 0.13 to join frames, 0.61 to hash and 0.32 to write: a roofline of 600 MB/s for one thread.

**A second thread** now does the first two, which raises the roofline to 940 MB/s. The table is from before it. With no core free, nine alternating pairs gave a mean of 406 MB/s without it and 438 with it,
and it lost four of them. So its gain is not shown, and nor is a steady 500 MB/s.

**The window.** The receiver clamps its window to its rate times two bare round trips and 8 ms. The first version took the bare round trip from its own connection, which is too long for one that begins behind others:
the median was 12 ms in one run. The connections to one address now share the least. The p99 at 100 Mbit/s is still over 50 ms. No link with added delay was measured.

**The segment.** The least window was at first eight segments, which is 512 KB where packets take 64 KB. Segments are now at most 4 KB, and the least window is three.
On four real peers with candidates of 4 MiB and full uplinks of 100 Mbit/s, that took `best` from a median of 148 ms to 26, and from a p99 of 325 to 73, in one run each.
Two further guesses gained nothing: allowing 4 ms in place of 8 (25 and 72), and locking the receive buffer against the kernel's tuning.

**Loss,** with 20 MB on 1 Gbit/s:

| Lost | 5% | 10%, with Reno | 20% | 40% |
|---|---|---|---|---|
| MB/s | 2.6 | 0.8 | 7.5 | 4.0, 4.9, 5.7 |

Moderate loss is the worst case, as TCP then crawls without stalling for a whole second.
