# What an evaluation costs the ring

## The problem

At 50 ms an evaluation, the ring may use 0.8 ms of CPU for each on a one-core peer, and 0.4 ms on a wide one. It used 2.0 and 1.1.
With 2 MB of weights it used more than the evaluation itself. Wide peers had further faults of design: jobs were dealt to workers by
count, so one long evaluation held up its queue, and every worker had four spare children, whose parents were four generations old.

All figures here are from `python -m studies.cost`: real peers on one shared virtual machine (load 20 to 150 on 32 cores), with
the problem's own CPU measured and left out. Noise is about 10%, so variants ran at the same time or in turns.

## Where the time goes

No function stood out in any profile. The cost is that of **cold code**: whatever runs once after an evaluation is about ten times as dear as in a loop.
Single steps of a worker, in microseconds, each after 20 ms of other work:

| Step | After burning | After sleeping |
|---|---|---|
| Nothing (the clock) | 5 | 10 |
| Read a ticket from a pipe | 15 | 25 |
| Make two `Candidate`s | 22 | 52 |
| Decode a 25 KB parent | 33 | 68 |
| Call `evaluate`, check, seal and frame a result without weights | 91 | 150 |
| Spool 200 bytes; a bare `pwrite`; a mapped file | 58; 31; 11 | 93; 53; 22 |
| Send 200 bytes | 26 | 42 |

So copying 25 KB is a small part, which was our first wrong guess: at that size, dropping losers' weights and naming parents together saved 0.08 ms, all in the worker.

## What was built

- **One queue for all workers.** Orders and parents lie once in shared memory. A 32-byte ticket goes through a pipe, and the kernel reads it straight into memory
  that the ring process sees, so a worker cannot die with a job unaccounted for. Withdrawing is reading the pipe, and waits for no worker.
  The memory is System V's: a file in `/dev/shm` is capped at 64 MB in containers, and `memfd` obeys `RLIMIT_FSIZE`.
- **A loser's weights never leave its worker.** Each job carries the score under which no island, lineage or leaderboard would keep it. That score only rises while the job waits, unless settings change.
- **Spare children belong to the peer.** With long evaluations, 64 evaluators now have about 3 spare children, and had 256.
- **Fewer looks and commits.** The ring process looks every 1 s for evaluations over 0.25 s, and every 0.5 s at 50 ms. It commits once a second. The spool covers a kill in between, and
  now has failures too. A power cut costs up to a second more. Slower looks at first broke P8, whose 5 s had no second to spare (seed 240055). A result above the
  floor now rings the doorbell, and a look 0.2 s later serves those that follow it. The tables below are from before that; it costs most in a young, small ring.
- **Freed buffers stay mapped,** until a trim every 10 s. A delta passes through about eight large buffers, and each had cost a fault for every page.
- **64 KB pages for candidates over 256 KB.** SQLite makes about five system calls in the life of each page.

## Options, in ms an evaluation

| Variant, one run each, 25 KB, slept | One core | 8 evaluators |
|---|---|---|
| Shared queue and losers only | 1.82 | 0.97 |
| A commit a second | 1.70 | 0.92 |
| And buffers that stay mapped | 1.54 | 0.83 |
| **And a look every 0.5 s** | 1.26 | not run |
| A look every 1 s instead | 1.43 | 0.84 |

A look every second saved 0.06 ms more in the loop, and its total is noise from the disk's thread. It needs 70 children under way in place of 35, so 50 ms evaluations keep the half second.

| Tried and dropped | Result |
|---|---|
| Pages of 16 or 64 KB for every database | 25 KB: 0.02 to 0.17 ms worse, as small commits grow. 2 MB: the disk's thread fell from 84 to 54 and 47 ms |
| Five evaluations to a ticket, prepared together while warm | 0.04 ms less in the worker, twice; 0.1 more in one burnt run. It needs a way to hand back the rest when one is slow |
| `zlib-ng` for the checksum | 1 µs for 8 at 25 KB: not worth a dependency |
| Weights that are decoded only when read | Not built. `Candidate` is a struct, and copying or pickling one would silently see none |
| A mapped spool | Not built. It would save 0.05 ms, but a full copy-on-write disk is then SIGBUS in the worker |

## The result

Three runs each, in turns, at 50 ms. *After* includes the quieter claims and heartbeats of the same days.

| ms an evaluation | Before (`ec17ae2`) | After | Of that: loop, threads, workers | Target |
|---|---|---|---|---|
| 4 peers of one core, slept | 1.76, 1.96, 2.17 | 1.49, 1.57, 1.74 | 0.88, 0.36, 0.32 | 0.8 |
| 3 peers of one core, burnt | 1.94, 2.07, 2.09 | 1.46, 1.63, 1.99 | 0.98, 0.33, 0.32 | 0.8 |
| 4 peers of 8, slept | 1.03, 1.09, 1.13 | 0.82, 0.83, 0.86 | 0.35, 0.15, 0.34 | 0.4 |
| 4 peers of one core, 2 MB, populations of 20, slept | 46, 63, 64 | 9.3, 10.0, 11.4 | 4.2, 3.5, 2.2 | |
| Share of the time that those evaluated | 55 to 67% | 93 to 94% | | |
| Pitch, 3 peers, populations of 20, first 25 s | 4.3, 4.9, 4.9 | 3.7, 3.8, 4.1 | 2.4, 1.2, 0.2 | |

**Both targets are missed by a factor of two.** A worker's 0.3 ms is the table above: a result must be checked, and be somewhere that a SIGKILL cannot reach,
before the next evaluation begins. Only native code for that step would halve it. In the loop, claims and their known ids are about a third, and the breeder and the queue another.
The threads write each quarter of the results to four disks, twice each through SQLite's log. Pitch costs more because so young a search makes a leader of most results.
