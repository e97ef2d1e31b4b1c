# Heavy waves

## The problem

In `falcon-heavy` most leavers do not hand over in their 52 s, and goodput misses 95%. The guess was that bytes were wasted.
All figures are simulated, at commit 2918c6c9, for seeds 0, 1 and 2 in that order. Each fetch was traced to the code that first asked for it.

P1 to P9 had no breach. Seed 1 fails the check `departures`, since four peers had notice in a sound ring and did not leave. The other two pass, though their leavers miss the notice too.

## The roofline

A link carries 125 MB/s each way. A state has 9 to 12 bundles of 100 MB on average, of which 8 are lineages' bests. In the calm, links are 5 to 7% full.

| The wave | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Peers that leave, and that stay | 6, 10 | 8, 8 | 6, 10 |
| Copies of islands on the leavers | 17.9 GB | 22.7 GB | 18.0 GB |
| Acknowledged entries that moved | 9.3 GB | 7.4 GB | 10.9 GB |
| Time for both, if all that stay took equal shares | 22 s | 30 s | 23 s |
| All that moved in that minute | 33.0 GB | 36.9 GB | 26.2 GB |
| To the busiest peer that stays | 6.7 GB, or 53 s | 6.7 GB | 6.6 GB |
| To the idlest | 0.7 GB | 1.6 GB | 0.4 GB |

So the ring's links would do, but **a few heirs' downlinks are full for the whole notice** while others idle. A leaver needs every one of its sets confirmed, so one such heir holds up most leavers.
Equal shares are a lower bound, which the rule of two zones may not allow.

In the minute after the zone's loss, 41, 30 and 32 GB move, which is 15 to 20 s of all 16 links. An owner begins no training once a new holder has taken 10 s, and two copies of a state take 16 s.
The retirement then deals the holders again: 14 of 39, 13 of 48 and 9 of 39 are replaced, and another 41, 32 and 37 GB move in 75 s.

Goodput has a ceiling too, by estimate. Of about 6,000 seconds of peers, each machine that goes takes 15 s of unfinished or unbegun trainings with it, and a check on an empty disk takes 33 s.
That leaves 96.5% with no churn, and about 94% with that of seed 0.

## Wrong guesses

| Guess | Measured from the zone's loss to the end of the wave |
|---|---|
| Leavers pass on copies that the owners send anyway | At most 0.2 GB reached a peer twice. Both go to the same holder, which fetches a bundle once |
| Members die before they arrive | Unfinished transfers were under 2% of the bytes. Those that arrived whole, but dead, were not counted |
| Everyone pulls the best | 3 to 4% of the bytes, and at most 0.1 GB in the wave |

## What was tried

Each row is one change by itself. [Their code](heavy-waves.patch) is kept.

| Change | Goodput, % | Leavers that missed | Fall after the zone, points | Fall in the wave |
|---|---|---|---|---|
| None | 86.0, 92.3, 91.5 | 5, 4, 6 | 37, 15, 18 | 11, 3, 8 |
| 1. A leaver lets the owner send first | 84.8, 91.3, 89.4 | 5, 4, 6 | The same | 22, 33, 38 |
| 2. A peer that stays keeps its holders while others leave | 86.2, 92.3, 91.6 | 5, 4, 6 | The same | 1, 2, 7 |
| 3. No pause for a holder while three others are current | 86.7, 92.5, 91.7 | 5, 4, 6 | 35, 13, 18 | 2, 3, 6 |
| 4. Stand-ins by a hash, and not clockwise | Not run, 90.5, 90.5 | 6, 6 | 42, 27 | 2, 3 |
| 5. Equal shares, and not up to 1.5, while peers leave | 85.5, 91.9, 91.6 | 5, 2, 6 | The same | 29, 12, 4 |
| 6. A new holder also fetches from the other holders | 86.3, 91.3, 92.1 | 5, 6, 6 | 37, 18, 18 | 20, 5, 6 |

The first shows that passing on is of use: it spares the owners' links, and so their evaluators.
With the fifth, seed 1 breached P8: during the wave, `top` called only 16 of 20 ranks exact.

The second looked like a gain, so it was run on seeds 3 and 4 too. The fall in the wave went from 4 and 11 points to 5 and 8, which is no gain.
With it or without, their goodput is 89.1 and 92.1%, 10 of 10 and 3 of 6 leavers miss the notice, and seed 3 fails `departures`.

## The decision

None was kept. The best gains 0.4 points on average, and lets one holder's copy grow older, which is P2's margin. Only the fifth lets more peers leave, on one seed, where it breaches P8.

## What was left then

- Placement is a function of the config, so it knows neither who has the bytes nor whose link is full. A leaver that could count a copy on any idle heir might come near the roofline. That is a redesign, and was not tried.
- A retirement could keep the stand-ins that have just been filled.
- Fewer lineages' bests with bundles would shrink every state.
- [Making two copies of each state before any third](bugs/leavers-wait-for-third-copies.md) lets two of the test's six leavers go in time, in place of none. A state there has 14 to 16 bundles, and even an urgent copy took 31 to 56 s.
  It shares its heir's link with changes to the copies that are there already, which P2 does not let wait. Its sender meanwhile takes such changes too, so the heir then lacks up to seven more bundles.

`tests/peer/test_heavy_wave.py` has the wave alone, with 12 peers. On seeds 0 and 1, one and four leavers miss their notice, and both fail `departures`. So it takes neither churn nor a lost zone.

## Choosing the heirs

A table of each peer's holders and fetches, every 8 s of that wave, showed three causes. Each step below is on top of the one before, simulated.

| Step | Seed 3: leavers that left, of 6 | Seeds on which all left |
|---|---|---|
| Before | 2 | |
| A leaver keeps its holders that stay, and makes only the copies that it lacks. It claims a place at the suitable peer with the fewest urgent copies coming (`island_replication/heirs.py`) | 5 | |
| Leavers that hold its state ask it where that goes. They had gone by the placement, and filled the busy heir again | 6 | 10 of 12 |
| An owner whose holders all leave keeps one of them current, not three, and that one stops taking changes once it has passed a copy on | 6 | 12 of 12, the last after 19 to 44 s |

- On seed 3, one heir was due five states, or 44 s of its link, while the other peer of its zone had no urgent copy. A leaver's state can go anywhere, since its holders adopt it. The state of a peer that stays must go to its real holders, or it would not be kept current.
- The last step was needed since an heir that adopts a state doubles its own. It sent all that to three leavers as well as three new holders, and each leaver then had to pass on the larger version.
- Every state still has two copies on peers that stay, in two zones, with the weights of its lineages' bests.

Passing on without asking the owner, and simply waiting for it to leave, was rejected by reading: two leavers that hold each other's states would wait for each other.

## Adopting a little at a time

In all of `falcon-heavy` the worst fall was not in the wave, but at the zone's retirement: for 40 s nearly every peer had stopped evaluating. Each had adopted about seven bundles, and its holders count a version only with all its weights.
So its own results waited behind 2 GB, and P2 made it pause.

An adopter now takes everything at once, as before, but its manifests name the new weights as lacking. It releases one bundle, or 64 MB, whenever its holders have caught up (`island_replication/adoption.py`). The former member's copy stays on its disk until then. A leaver, a stopping run and a restarted peer release all at once.

| Simulated, with only the clients that submit | Seed 0 | Seed 1 |
|---|---|---|
| Seconds in which peers had no room to begin an evaluation, summed: before, and now | 1,340, 923 | 1,149, 771 |
| Leavers that missed their notice | 1, 3 of 6 | 4, 6 of 8 |

The second row is worse in both, and two runs cannot tell whether that is chance. Adopting the candidates themselves a few at a time was rejected, since `lineages` would have lacked them for minutes.

## What is left

**That scenario's wave still misses its notice.** Its states have grown to 17 to 20 bundles by then. On seed 1, three peers stay in one of the two zones, and must take a copy of every state and entry. Their links are full from the first second to the last, while three peers of the other zone idle.
Only smaller states would help. Each peer keeps the bests of 16 lineages, and each of a former member's holders adopts them, so one result can come to have twelve copies. One adopter would do, but the rest must then keep their copies until it has made its own.

## Smaller states

A state was 8 members and 6 to 14 bests of lineages that no island had any more. `lineages` promises the ring's leading 16, and each of 24 peers kept up to 16 of its own.
Now the first live peer polls every 5 s for the 32 leading bests *that have two copies, one in another zone*, and its next poll tells everyone. A best with a bundle that those outdo is dropped once it leaves the islands. So the leading lineages keep all of P2, and no best is dropped for one that a single crash could take. A pitch export averages 32.

Gossip was rejected, since a list that is merged for ever would go on naming a result that has lost every copy. Keeping the record without its weights was rejected, since `lineages` would list what `get` cannot give.

The second cause was that **a pause does nothing for a copy that is late now, if a training takes 30 s.** The results under way come anyway, and the gap comes when the link is free again. So:

- Admission leaves out what the holders lack, as far as half of the link can carry it before a new evaluation would end.
- While another holder is current, in another zone if there is one, a new holder has the time of two evaluations before it is waited for. With evaluations of a second, that changes nothing.

Simulated, with only the clients that submit or read `top`, once for each of seeds 0, 1 and 2. Each row adds to the one above. Other changes landed in between, and a shift of the random stream moves goodput by half a point and a fall by several.

| Change | Goodput, % | Leavers that missed | Fall after the zone, points | Fall in the wave |
|---|---|---|---|---|
| Before, seed 0 only | 86.9 | 1 of 6 | 18 | 17 |
| Only the leading lineages | 88.5, 93.8, 91.2 | 0 of 6, 0 of 8, 3 of 6 | 10, 4, 2 | 9, 20, 19 |
| No pause in vain, and [the scheduler](one-scheduler.md) on seeds 0 and 2 | 89.8, 94.4, 91.6 | 0, 0, 1 | 4, 2, 1 | 0, 5, 18 |
| A newcomer goes by its founders' time until it has timed a child. Outdone bests go before a commit, and not at the next poll, by when they had been copied | 89.9, 94.4, 92.7 | 1, 0, 0 | 4, 3, 7 | 0, 3, 3 |

One change lost: "Hold adopted weights back while others leave". With it, seeds 0, 1, 2, 5 and 6 had 89.1, 93.8, 91.0, 90.2 and 93.5%, and without it 89.4, 93.8, 91.0, 90.4 and 93.6%. The same leavers missed.

### What stands in the way

**Goodput cannot reach 95% on these seeds.** Seed 0 has about 48,000 seconds of evaluators. By estimate, 11 machines that die take 1,300 with them in unfinished trainings, 4 checks on empty disks 1,100, and 6 leavers 700 even if they went at once. With repeats that leaves about 93%.
Of the 3 points that are missing from that, leavers that wait for their heirs take 1 to 2, a restarted peer that waits for its parents' weights 0.5, and pauses for copies 0.3.

**A wave needs one link's time for each 6 GB that must enter a zone.** P9 wants a copy of every state and entry in each of the two zones that are left. Where two peers stay in one of them, as on seed 2, both links are 90 to 98% full from the first second to the last, and the last leaver goes after about 50 of its 52 s.
On seeds 3 and 5 only one stays. About 15 GB would have to cross a link that carries 6.5 GB in that time, so nearly all leavers miss, and say so. No order of the copies helps there. Counting two copies in one zone as a hand-over would, but it would break P9.

## Newcomers as heirs

A newcomer's link is full of its own share, and it is the natural heir of its neighbours. A leaver with bundles now also offers its entries to the peers that would stand in for newcomers, and goes once any three have them, in two zones and on two machines as before. Its own state prefers a settled heir.

| Simulated | Without | With |
|---|---|---|
| `missed-notice`, four seeds that pass | 3 | 4 |
| 441000489: two of the first three leavers have gone after | 12 s | 9 s |
| 990370082, and the next seed: the lone leaver with 14 s | Misses on both | Leaves on both |

Both of those scenarios still fail, at a second wave. There most of the peers get 8 s of notice with weights of 20 MB, and the heirs' links are over 90% full.

Not waiting for the outbox after a third of the notice let the third leaver of 441000489 go too. It was not kept, since `top` could call ranks exact between its leave and the adoption of that outbox.
