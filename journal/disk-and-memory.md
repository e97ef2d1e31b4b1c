# The disk thread, and the memory of a peer

## Page size: a wrong guess

A candidate is 25 KB and SQLite makes two system calls for each page that it logs, so we began with 16 KiB pages. Then we
measured a commit like the real one: 3 candidates in, 3 out and a 20 KB manifest, among 3,200 candidates (two runs, ext4).

| Page | CPU a commit | Written a commit | File |
|---|---|---|---|
| 4 KiB | 385, 365 µs | 233 KB | 77 MB |
| 8 KiB | 372, 357 µs | 298 KB | 78 MB |
| 16 KiB | 478, 482 µs | 568 KB | 100 MB |
| 32 KiB | 538, 550 µs | 840 KB | 100 MB |

A commit also touches index and free-list pages, and each is logged whole. The default of 4 KiB stays.

## One write fails in a shared commit

Running the others again would be simplest, but a work that has consumed an iterator would write nothing the second time
and be acknowledged. So each work runs once, under a savepoint. When the commit itself fails, SQLite cannot say whose
pages were too many: all fail, and from then on each gets its own transaction until a whole group succeeds.

A read commits the patient writes before it. Reading inside their transaction would save syncs, but a peer could then
confirm that it holds something that a power cut can take away.

On a 64 MB tmpfs that we filled before the start, during the run and across a SIGKILL, a ring of one kept running, and
emptied its outbox each time there was room again. Of 604 evaluations that it resumed with and about 650 that it had made,
the difference was made while the disk was full, when the spool could not grow either.

## Memory

One of 4 peers with full islands of 25 KB candidates, about a minute after the start; one run each.

| Allocator | Ring process, resident | Proportional share |
|---|---|---|
| glibc's defaults | 102 MB | 78 MB |
| One arena | 90 MB | 66 MB |
| `malloc_trim` every 10 s (about 1 ms each) | 88 MB | 64 MB |
| Both, as shipped | 88 MB | 64 MB |

The worker adds 30 MB resident (19 MB proportional) with a problem that does not import numpy. The ring process's peak was
97 MB.

## Memory under TLS clients

In both 600-peer runs of `kestrel-fast` the worst peer took 136 to 148 MB, against a median of 91. We had blamed the open TLS
connections of the peers that clients ask most, and had tuned the allocator for them. The drills' own samples said otherwise. The
busiest peer of all stayed at 108 MB or less. The worst ranked 2nd to 12th by requests, and grew by about 2 MB every 10 s, with a
sudden drop now and then. Those are peers that each client asks every 10 to 60 s, so its connections, kept for 30 s, often expire.

| Cause | How it showed | Cure |
|---|---|---|
| A closed connection and uvloop's TLS protocol referred to each other | 20 connections left 20 sets of TLS objects to the collector, and a real peer made no full collection in its first 45 s | Drop the reference |
| uvloop gives each TLS connection 256 KiB to read into | With 30 open, the heap held 9 MB more than an idle peer's. glibc maps a large block by itself only if no hole fits, and evicted weights leave many holes, whose pages are already resident. | Drive `ssl.SSLObject` ourselves, and read into the buffer that plain connections share |
| OpenSSL's memory buffer never shrinks | Each idle connection kept 17 MB after one download of 16 MiB. The drill's answers are small, so it had not shown this. | Seal a record at a time |

With the first cure alone, 300 open connections still cost 18 to 19 MB, and 30 that came and went 8 to 9. Subclassing asyncio's
`SSLProtocol` for a smaller buffer was not tried: it is undocumented, and would leave the third cause. The cure is 50 lines, and
replaced a subclass that existed only to time handshakes.

The test bed is a ring of 4 with the `kestrel-fast` workload, slept, and full islands. For 60 s one peer gains TLS clients until it has
300, and another gets 10 new ones a second that each stay 3 s. Three alternating runs; the peak growth of the ring process's private memory:

| Peer | Before, MB | After, MB |
|---|---|---|
| 300 open connections | 22.3, 22.6, 20.8 | 9.5, 9.6, 9.2 |
| 600 connections, 30 open at a time | 23.2, 20.0, 17.4 | 4.2, 3.2, 2.8 |
| No clients, the larger of two | 1.0, 0.3, 0.8 | 1.0, 1.2, 1.7 |

Both loaded peers also pay about 1 MB once, for X.509 code. This has not been repeated on 600 peers.

## What an idle peer is made of

Of 68 MB of private memory, 20 are the islands' weights and 33 are Python and its imports: the interpreter 3, msgspec and the standard
modules that it brings 4, the command line 6, uvloop 3, the peer 6 and the HTTP server 11. Most of the rest is SQLite's cache and free
heap. The evaluator adds 15. rich is never imported, and prometheus_client (0.9 MB) only at the first scrape.

Nothing here was cheap to cut. cyclopts alone accounts for 2.6 MB, which would take a second parser for `evoring peer`. aiohttp loads
the system's certificate authorities for a client that we do not use, at 0.5 MB.
