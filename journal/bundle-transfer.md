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
The receiver's thread is the limit there, at 1.5 to 1.8 CPU-seconds a GB. Hashing is 0.56 of that and decrypting 0.07; the rest was not profiled.

**The window.** The receiver clamps its window to its rate times two bare round trips and 8 ms. The first version took the bare round trip from its own connection, which is too long for one that begins behind others:
the median was 12 ms in one run. The connections to one address now share the least. The p99 at 100 Mbit/s is still over 50 ms. No link with added delay was measured.

**Loss,** with 20 MB on 1 Gbit/s:

| Lost | 5% | 10%, with Reno | 20% | 40% |
|---|---|---|---|---|
| MB/s | 2.6 | 0.8 | 7.5 | 4.0, 4.9, 5.7 |

Moderate loss is the worst case, as TCP then crawls without stalling for a whole second.
