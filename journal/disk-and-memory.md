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
