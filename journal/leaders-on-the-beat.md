# Leaders travel on the beat

## The problem

At 50 ms an evaluation, three one-core peers used 4.3 points of their cores with 1,000 leaders, and 2.5 with 10. A leader's weights go to the three holders of its island, and again to the three of its id.
The plan was to send them once: the index would name the island's holders, and the bytes would move only to be archived. That changes `get`, export, backup, repair and the poll, and must pin leaders that leave their islands.

## What a leader costs

The guess behind that plan was that the bytes cost. They hardly do. With 1,000 leaders each peer's loop woke 48 times a second, and with 10 it woke 20 times.
A leader woke its finder, its owner, two more holders, their disk threads and two peers that are told of it, some of them twice. Each wake-up finds the caches emptied by an evaluation.
In a later profile by `perf`, 57% of a peer's CPU was the interpreter's. Copying, encrypting, checksums and the kernel's writes came to about 15%, and leaders were 30% of those bytes.

## The options

These ran in turn on real peers: three of one core each, with 50 ms burnt, 25 KB of weights and no clients, on a busy machine. Each is one window of 16 s, and equal runs differ by about 0.3 point.

| Design | Points | Loop and disk threads, µs an evaluation | Wake-ups a second |
|---|---|---|---|
| Before | 4.03 | 1,141 + 344 | 48 |
| Weights travel once, at best: a stub that reports every leader as copied and sends nothing, not even the migrant | 3.09 | 733 + 229 | 28 |
| **Leaders wait for the beat** | 3.02 | 738 + 253 | 29 |

So waiting gains all that the stub does, and the rest of that design was not built. It would still save bytes: 30% of what such a peer sends, and more with large weights, where nearly every result may lead.

## The design

Peers that are at ease commit and send their changes together, every 2 s, and the poll that lists leaders comes halfway between. A leader that is delivered at once therefore waits for the poll anyway.
Now it waits in the outbox, and goes with the beat. At a poll the waiting ones are about a second old, so none is overdue, and P8 needs no new allowance. The outbox is saved with the islands, so P2 covers it as before.

- A peer goes by when the last heartbeat's poll came, by its own clock. If that was not halfway, or none has come for 2.2 s, its leaders go at once. Clocks that disagree cost only the saving.
- A new best, a submit and an elite never wait. Nor does any leader in a ring with zones or large weights, whose peers are never at ease.
- Evaluators ring for a new best only. The finder writes to the three holders itself, and the leaders of one segment share a write of up to 120 KB.
- At ease, leaders are promoted every 10 s and not every 2 s. While the archive had room, promotions had cost about 0.3 point.

## What went wrong

- A retry timer of 0.5 s was trusted to fall on the beat. It often fell 0.25 s after it. The beat now has its own timer.
- A holder's usual wait of 0.3 s for a shared sync made some leaders arrive at 0.4 s, when a poll may come. Without it the CPU was the same, so there is none on the beat.
- **A poll out of turn finds the waiting leaders overdue.** A peer that has restarted asks for one. In three simulated runs of 16 peers with six kills each, 80 of 5,063 lists lacked exact ranks, where 29 of 5,062 had.
  A hub now answers with the last poll's outcome if that is under 2 s old and the polls keep the beat, which left 21 of 5,062.
- Larger pages for SQLite, again: 8 and 16 KB gave 2.9 and 3.1 points, against 3.0.

## Against 0.5.0

These are points of waste on a separate machine, with the wide island off, three runs of each in turn. They include all other changes up to `571ae88b`, or to `f2b04cbf` in the last three rows; those to the evaluators give about 0.6 point at 50 ms.
The first two rows are of `studies.speed.versus kestrel-fast` for 24 s. The others are the ring's share of the CPU over 16 s, without clients.

| Case | 0.5.0 | Now | Target |
|---|---|---|---|
| 50 ms, 3 peers of 5, calm | 2.17, 2.16, 2.16 | 1.63, 1.90, 1.61 | 1.1, missed |
| 50 ms, 15 peers of one core, 4 or 5 crashes | 6.75, 7.40, 6.23 | 7.45, 7.43, 6.56 | 2.4, missed |
| The same, calm | 4.17, 3.91, 2.93 | 3.50, 3.02, 2.92 | |
| 50 ms, 4 peers of one core | 4.99, 4.39, 3.38 | 3.53, 3.10, 3.05; with the wide island 3.40, 2.98, 2.80 | |
| 0.8 s, 4 peers of one core | 1.63, 1.17, 0.94 | 1.23, 1.21, 1.01; with it 1.19, 1.11, 1.07 | 0.7, missed |

The host took up to 11% from 0.5.0's first two runs of the last three rows, so only the third pairs compare well. In those the peers' own CPU is no lower than 0.5.0's. So either the release has added as much elsewhere, or the gain above is smaller on a quiet machine. That was not traced.

**Under crashes there is no gain, and it may be worse.** With a crash every 5 s, peers are probably seldom at ease, but that row was not profiled. Leaders could wait for the next whole second there, which leaves only 0.5 s before they are overdue. That was not tried.

**What is left is flat.** At 0.8 s a loop uses 6.4 ms a second: 3.5 on the beat, 2.2 at the poll, and 0.7 in stray wake-ups. No task has over 0.8. At 50 ms, half of the 16 ms is the beat, and a quarter is taking results and breeding.

Simulated on 32 cores with ten seeds, the time to the answer is the same: medians of 74 and 74 s on `nk`, and 95 and 91 s on `ellipsoid`, without the wait and with it.

## Cost

A leader reaches its owner's island a second later on average, and has three copies of its own that much later. The wide island's pushes do not wait. A leader is called `archived` up to 8 s later, and one that is displaced in that time is not archived.
After a crash, the dead peer's neighbours are not at ease for 10 s or more. While one of them has the token, polls leave the beat and every leader goes at once, which was half of the time with a kill every 17 s.
