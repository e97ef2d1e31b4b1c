# Measuring links together

## The problem

A holder acknowledges only what its link can send again in 25 s, and [measures that with padding](bugs/more-is-acknowledged-than-a-link-can-repair.md). Two gaps were left after five rounds of fixes.
Its first megabyte was not measured, so a link of 25 KB/s acknowledged 36 s of its time. And each peer measured alone, so three that share 1 MB/s each counted on 480 KB/s.

## The options

| Option | Verdict |
|---|---|
| Operators declare a bandwidth | Rejected. Safety would be an option, and a wrong figure would go unnoticed |
| Divide the speed among the peers of a machine or zone | Rejected earlier. Nothing says which share a link, so sound rings would refuse submits |
| A lower threshold | Rejected. It moves the gap |
| **Measure from the first byte, and all at once** | Chosen. Peers that share nothing do not slow each other, so no label has to be right |

A peer that holds under 120 KB proves its link by sending that much, or 16 KB if that covers it, in the 25 s.
Before its last step it has the others work up to theirs, and then all send a second's worth of what they have admitted. That is a model of the worst repair, at a 25th of its size. Each goes by its own speed, so one round renews the trust of all.

The others are those of its zone, [of any size](#zones-of-any-size). On a single machine nobody joins in, since no uplink is crossed.

## What went wrong

- Parts of 80 KB are short payloads, which overtake the queue in which copies wait. The simulated shared link does not let those see each other. A probe of 384 to 768 KB is now rounded up, so that its parts are long. Three larger parts were tried first, and a silent receiver then failed the probe.
- A small probe that passed ended the pause after a large one that had failed, and padding took over 15% of a link of 1 Mbit/s. The two are now kept apart.
- A small probe's speed was taken to refuse a large need for 3 s, though it mostly measures round trips.
- Probes drew on the peer's random stream, so every simulated search changed with them. They now take their receivers in turn, and send zeros, which the network encrypts.

All probes of a zone also went to a lone peer elsewhere, whose slow link then held up every acknowledgement. It is now one receiver of three, in rings of four or more.

## Zones of any size

At first a zone of over 32 peers measured by racks, and a rack of over 32 by machines, so each of those counted on all of a shared uplink. The limit was there because each peer called all the others, which is 360,000 calls when 600 start together.

Now a peer asks the zone's lowest live id, which calls the zone together once for all who ask meanwhile. It has no authority: a peer that gets no answer calls the others itself. A round takes two calls a peer, and renews every peer's trust.

Two things went wrong:

- The asker began as soon as the others had been told to, and so sometimes had the shared link to itself. Four of five peers were admitted where 2.5 fit. It now begins once they have answered.
- With 33 peers, a need of two fifths of the uplink was refused. The other 32 held next to nothing, but each sent its least probe, which stands for 25 s of its repair, within the asker's one second. A peer whose part of a round is under half of its least probe now sends just that part, and learns nothing from it.

A random 32 that each send for many was rejected: they would measure their own cards, and not the uplink.
The price is that a peer whose link has between half and all of the speed that it needs has its whole zone probe every 24 s. That is 4% of what a repair would take. A slower link fails its own first steps, and asks nobody.

## Partial rounds

A peer that restarts has no measurement, and one that stands in for another needs more. Each called a round, in which every peer of the zone sent 1.3 MB in 40 messages. Fifteen real peers with four crashes in 24 s sent 358 KB/s of padding each, where 0.5.0 sent 5. That is more than their islands' changes.
At 600 peers and 3% of crashes a minute, there would be a round every 3 s for the whole run.

A peer now sits a round out if it counts on at most an eighth of the speed that it got in the last *whole* round. All of those together need at most an eighth of any link that they share, so the peers of a partial round count on seven eighths of what they get.
Nobody sits out once that round is 150 s old, or for a probe over twice as large as it had. So whole rounds recur, and a growing archive has a few.

| Option | Verdict |
|---|---|
| Sit out by the latest speed, of whichever round | Unsound. Twenty peers that each measured alone could each count on a tenth |
| Sit out up to an eighth of the speed, whatever the probe's size | Unsound. Small probes end before the next begins, so each sees the whole link |
| The convener decides which rounds are whole | Built first. The convener is the lowest id, and each of its restarts made a whole round |
| Keep the measurement on disk | Not built. It would not serve stand-ins, empty disks or newcomers |

In the simulated drill, the five rounds that follow restarts now have 1 to 4 senders of 15.

## Cost

A peer sends at least 16 KB every five minutes while it acknowledges anything, and 170 KB once it holds more than that. On links of 0.2 MB/s with results of 400 KB, the oldest copy went from 13.1 to 14.5 s (means of 10 simulated seeds).
Three peers whose archives are at the limit of links of 1 Mbit/s sent 2.3 MB of padding in 100 s at first, where they had sent 1.35. Leaders now wait 24 s between probes, a stopping run makes none, and a small probe near the last speed skips its steps, which leaves 1.46.
A first submit waits for the probe.

## What no measurement can do

**A link can slow down later.** Acknowledge an entry, slow its last holder's link so that the entry needs 31 s, and destroy the other holders. Until the link slowed, the run looked like one in which it never does, and in that one the entry must be acknowledged.
The same holds for P9: an evaluation that is under way when the link narrows ends in any case. So the deadlines hold only down to some speed. The guarantees state it, and `status` gives the age of the oldest thing that lacks copies.

That argument shows that there is a limit, and not that it is where ours is. [For P9 it is about 3%](bugs/congested-link-starves-the-other-zone.md) of the rate of new results, in the scenario below. The rest is owed to leaders and migrants that cross the link too.
There, zones of 3 and 4 peers make 2.5 results of 100 KB a second each, and the link narrows without warning. These are the greatest ages of a result that the other zone lacks, simulated on seeds 100 to 111.

| The link, as a share of the larger zone's new results | Mean | Worst | Seeds with 15 s or more |
|---|---|---|---|
| 50% | 6.5 s | 8 s | 0 |
| 35% | 8.6 s | 12 s | 0 |
| 25% | 11.4 s | 15 s | 1 |

The limit is of that scenario. With other sizes, or other numbers of evaluators, it was not measured.

A peer that joins a round and is slowed by it stops acknowledging, but what it has acknowledged stays.

## A third was true of one scenario

The guarantees then said that P9's 15 s hold down to a third of the rate of new results. A model that had not written this ran the same ring with other evaluation times and sizes.
The link narrowed 8 s and three evaluations after the start. These are the greatest ages on the first seeds, simulated.

| An evaluation, and its result | The link | Its share of the larger zone's new results | That zone's four results under way cross in | Greatest ages |
|---|---|---|---|---|
| 2 s, 200 KB | 0.14 MB/s | 35% | 5.7 s | **43, 18 s** |
| 4 s, 200 KB | 0.07 MB/s | 35% | 11 s | **30, 35 s** |
| 8 s, 200 KB | 0.035 MB/s | 35% | 23 s | **46, 53 s** |
| 0.4 s, 10 KB | 0.035 MB/s | 35% | 1.1 s | **47, 47 s** |
| 2 s, 500 KB | 0.5 MB/s | 50% | 4 s | **26**, 12, 11 s |
| 2 s, 2 MB | 2 MB/s | 50% | 4 s | **18**, 12, 14 s |
| 1 s, 200 KB | 0.4 MB/s | 50% | 2 s | **15**, 9 s |
| 1 s, 100 KB | 0.14 MB/s | 35% | 2.9 s | 11, 14 s |
| 1 s, 1 MB | 2 MB/s | 50% | 2 s | 9, 12, 14 s |
| 2 s, 2 MB | 4 MB/s | 100% | 2 s | 6, 7 s |
| 8 s, 2 MB | 4 MB/s | 400% | 2 s | 4, 4 s |
| 0.4 s, 1 MB | 3.5 MB/s | 35% | 1.1 s | 9, 8 s |
| 0.2 s, 50 KB | 0.35 MB/s | 35% | 0.6 s | 8, 9 s |
| 0.4 s, 10 KB | 0.35 MB/s | 350% | 0.1 s | 6, 6 s |

So a share of the rate is the wrong measure. With slow evaluations, the results under way are many seconds' worth. The row of 10 KB was not traced; the ring's other traffic may fill so narrow a link.
The argument above excuses only the third row. The other misses were bugs, and [are fixed](a-link-that-slows.md).

On real peers, three of one machine shared an uplink that `tc` held to 300 KB/s, and took submits of 100 KB for 130 s. Their acknowledged copies came to 20 s of that link, and to 31 s with 0.5.0 (one run each, on busy cores).
