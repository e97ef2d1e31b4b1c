# Reads across sites

## The problem

On 2,016 real peers the median `best` took 72 ms, 318 with 60 ms between three sites, and 385 with one site down. `get` left out healthy holders that were over 80 ms away. There were four causes:

1. Every wait allowed for the median peer, which is local where one site is large. The committee then never answered in time, and each read polled the ring.
2. Where the median peer was remote, distance passed for load, and a hub spaced its rounds two round trips apart.
3. `get` waited a fixed 80 ms after the first holder had answered.
4. A site takes 8 of the committee's 24 with it, and a read needs 20.

## Waits

Each peer now has a distance, the shorter of its last two round trips. A call allows twice its receiver's distance, or the slack if that is more. A peer that has not answered yet counts as the farthest
of the last 16 that did. `get` waits for every holder that is not suspected, for two tries beyond that holder's distance.

## A committee for a ring with a third down

| Option | Verdict |
|---|---|
| Need only 14 of the 24 | A majority would need 11 of them. By arithmetic, a random side of 51% could then not read in one case of 4, against 1 in 2,000 |
| A second, wide committee of 300, of which 180 confirm | Refuses hardly more majorities, but asks 200 peers for each read. Up to 360 peers that is no better than a poll |
| Name a stand-in committee in the run state | Needs its own rule for when the one before it is retired, and so a second agreement protocol |
| **Let the config pass over voters that are down** | Built. It uses the joint quorum that a change of voters has |

[An earlier entry](read-committee.md) says that a committee cannot be replaced. That holds when a whole read quorum is out of reach. With 16 members left, a quorum still meets every read quorum, so it can tell the old committee that its epoch is over.

The coordinator proposes the change once five members have been down for 2 s, unless its core is full or under 60% of the voters are up. It restores the usual committee once at most two of that are down.

The model of the register now has the committee's reads (`tests/agreement/test_committees.py`). With five voters and a committee of two, which is replaced while a best is written, none of 1,128,511 states has a breach.
It finds a breach if the epoch is not joint, or if its first round need not meet the old committee, or the new one. The tests run it with three voters.

## Figures

Simulated, 90 peers, 100 requests a second, one run each: `python -m studies.reads --peers 90 --sites 1 1 1 --round-trip-s 0.06 --faults calm site`. Each cell has before and after.

| | `best`, median ms | p99 | Messages a peer a second | Finds that name all three holders |
|---|---|---|---|---|
| One site | 6; 6 | 14; 14 | 48; 48 | All |
| Three equal sites, 60 ms apart | 177; 128 | 271; 170 | 37; 43 | All |
| Sites of 80%, 10% and 10%, 100 ms apart | 61; **120** | 241; 232 | 123; 37 | 53%; all |
| A third cut off, no delay | 18; 6 | 195; 190 | 103; 89 | |
| A third cut off, 60 ms apart | 174; 128 | 578; **836** | 97; 81 | |

The first three rows are of the waits alone. In the last, the waits alone gave a median of 147 ms. The new committee was agreed 6.7 s after the cut.

## What is left

- A read takes two round trips, one to the hub and one to the committee, so 120 ms is its floor at 60 ms.
- Where one site has most peers, a poll ended with that site's answers, while the committee needs some from afar. So the median rose there, for a third of the messages.
- The p99 of a cut is its first 4 s, in which readers try hubs that are not yet known to be down. No later read of the best took over 0.45 s. Counting the way to the hub once in the wait before the next hub, and not four times, took it from 976 to 836 ms.
