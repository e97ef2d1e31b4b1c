# How far the link between zones may slow

## The problem

P9 lets a zone lose its last 15 s. [No design keeps that on every link](measuring-links-together.md#what-no-measurement-can-do), so the guarantees must say on which it holds.
The first sentence, "a third of the new results", was read off one scenario, and [failed in seven others](measuring-links-together.md#a-third-was-true-of-one-scenario) with ages of up to 53 s. In most of those the link could have carried the results in time.

This time each failure was traced batch by batch, its cause was removed, and the limit was then counted up from what the protocol still sends.

## What filled the link

All figures are simulated: the greatest age, in seconds, of a result that the other zone lacks. Zones have 3 and 4 peers. Each row includes those above it.

| What the trace showed | Change | 200 KB every 2 s, on 0.14 MB/s | 10 KB every 0.4 s, on 0.035 MB/s |
|---|---|---|---|
| | Before | 43, 18 | 47, 47 |
| A further copy had set out as one batch of 800 KB, and took 30 s | Whatever is not a first or last copy goes in a *window*: 32 KB, or what the link has lately carried in a round trip and 50 ms | 16, 16, 17 | 46, 46, 46 |
| Small leaders need no credit. Each slow write was hedged to every other peer, which sent 300 KB in 2 s on a link of 35 KB/s. Answers to polls took over half of the rest | Nothing goes without credit while a payload is late, and polls give way as they do on a peer's own link | 18, 18, 16 | 8, 12, 13 |
| Migrants that came just after the link had slowed doubled the first copy | A large migrant waits until a payload has crossed | 18, 18, 18, 25, 15, 15 | |
| Results and migrants from before it slowed were still waiting for the next round | Large ones are sent at once | 15, 23, 14, 15, 18, 14; the first 15 s were now sound | |
| Then the repair of entries ran four batches at a time for each peer, and the link is shared by connection | On a congested link it waits for first copies, and goes singly to receivers that are slow | 12, 13, 12, 14, 17, 11, 11, 17, 11 | |
| A migrant's wait ran out just as the first late payload set off | It also waits for that payload | 10 to 13 on twelve seeds | |

Large weights do not pass through those rules, and no test had narrowed their link. A late first copy went alone only while it kept three quarters of the highest recent speed, which a link that has just slowed never gives. So it shared the link with two leaders, and ages reached 31 s.
It now shares the link to another zone with no leader or further copy, and one holder keeps the role of first copy while it is late. That ring then had 11 s.

Two guesses were wrong. The wait of migrants alone made nothing better, since those from just before the slowing were as many. And queueing no evaluation on a congested link changed nothing, since the next one begins within a second anyway; it was removed.

### With the wide island

It changed when results and migrants come, and the first scenario then failed on two of six seeds, with 16 and 18 s. The traces showed four smaller gaps, which are closed:

- A burst left the window at 140 KB for over a second. It now fades in a quarter of a second, and is only 8 KB on a congested link.
- A payload that took 0.45 s counted as a sign that the link works, and let three migrants in.
- A migrant that came while a copy was under way waited for the next round.
- Evaluation went on for a second although a migrant was stuck on the link.

Eleven of twelve seeds now have 10 to 12 s, and one has 17 s. Pushes need no credit, and put about 100 KB on the link before it is known to be slow. The second scenario then has 7 to 18 s, and 9 to 11 s without pushes to the other zone.
A result of 100 KB or more is pushed only within its zone, as one push to many peers would pass the limit by itself. The budget allows one in 3 s at that size, which is how often the listed best comes anyway.
Both links are far below the limit that follows, so these are no breaches, but they show that a link's last third is still not used well.

## The limit

A peer sends to another zone at least once a second, and calls a payload overdue after 0.5 s. It stops beginning evaluations 1 s after the last copy. Let r be the bytes of results that the ring's fastest peer makes in a second, and u those of one result of each of its evaluators.
No peer owns, and so takes in or forwards, more leaders than that peer makes. This is what can be on a peer's link before its first copy is whole:

| What | At most |
|---|---|
| Results made before it stops, and those then under way | 2 s × r + u |
| As many migrants | 2 s × r + u |
| Small leaders and further copies, which need no credit in the second before a payload is late: two remote copies, a hedge and a further holder | 4 s × r |
| Windows, a second's pushes, a probe of the link, and 12 s of heads, polls and pulls | About 0.5 MB |

That is 8 s × r + 2 u + 0.5 MB. Three of the 15 s go to the wait for a round, round trips and the holder's sync, which leaves 12 s to carry it. Each later stretch of congestion begins with less.
Bundles have no migrants and no writes without credit, but they share the link for the first 3.5 s, and their evaluations stop later, by admission or after 10 s. For them the same sum is only checked, and not derived.
Submits and the repair of last copies come on top, since P1 goes first. The limit is of each peer's share, as a link that is shared by connection can starve one peer whatever its speed.

It is sufficient, and not the least that would do. The two scenarios above pass at 30% and 11% of it. No design can do with less than u in 15 s.

## The check

`ages_at_the_stated_limit` in `tests/peer/fixtures/shared_link.py` draws a ring from a seed, and slows its link to exactly the limit at a random moment. Rings have two or three zones, 1 to 16 evaluators a peer, evaluations of 0.1 to 8 s, and weights of 1 KB to 30 MB.

On 40 rings, simulated from seed 132 on, the greatest age was 13 s. It was 10 s without bundles. On 40 more, from seed 1000 on, it was 11 s. With the wide island, 40 from seed 2000 on had at most 12 s.

At first the test's link carried each part of a bundle, up to 4 MB, to its end, even if the fetch had yielded. Two rings had 22 and 35 s on that link, and 7 and 10 s once a part was 50 ms of the slow link's time.
A real link also has bytes in its buffers that cannot be taken back, so this was checked only in the simulator. Datagrams cost nothing on the simulated link, and came to 20 KB/s for four peers in the narrowest case.

### A second reading

A model that had written none of this checked it. That some limit must exist is sound. The sum is an estimate and no proof, and it leaves out the updates of [a distribution](one-distribution.md), which go from one peer to every other.

- On 32 more simulated rings, from seed 77000 on, the greatest age was 13 s.
- Seven real peers made 100 KB a second each, and `tc` narrowed their link to the limit, 4 Mbit/s. The larger zone was lost 20 or 40 s later, in three runs. The one that looked at islands found them 1 s old, the one that looked at the history lacked its last 6 s, and in the third every leader came back after `recover`.
- Leaders cross that link only within their finders' island states. So until those are adopted the other zone cannot serve them, `recover` calls some lost, and `under_replicated_s` grows by a second each second. It reached 41 s while the promise held.
- Two real peers behind one uplink of 4 Mbit/s acknowledged 13 and 18 s of it in two runs, and refused the rest.

## Cost

With weights of 100 KB or more, a peer in a ring of several zones commits and sends after each batch of results, and a migrant can wait 2.6 s. A further copy or a leader needs a few more round trips to a zone that has been quiet.
