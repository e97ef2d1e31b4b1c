# Clients' records before 0.4.0

A model that wrote none of the ring ran real peers under faults, recorded what clients sent and got back, and judged the records with a checker of its own.
The commit was `40698563`, installed with pip into a new environment. The load script and the checker are not in this repository.

**25 records hold 189,275 requests. No acknowledged entry was lost, and no answer broke a promise.** One bug was found, which is [a stall](#the-stall).
The checker flagged three records, for [reasons that the guarantees allow](#what-the-checker-flagged).
Six of the scenarios were played again on `374e009e`, after a change to the breeder. All passed, with 45,459 requests.

## Method

The rings had 6 to 15 peers, and one had 45. They lay in two to four zones, and each peer had 1 to 8 evaluators. Each ring had its own network namespace, and up to eight shared 13 cores of a busy machine.
A run lasted 54 to 209 s. Evaluations **slept** for 0.02 to 1.5 s, and there were 213,087 of them. A structure carries its own score, and the fitness function's own log is the truth, so the checker needs no code of the ring.

Eight clients asked random peers, including those that were down or cut off. They read, submitted and changed a setting, while `evoring backup` ran again and again.
Of the requests, 169,530 got 200, 8,631 got 503, 1,415 got 409, 1,006 got 404, and 8,693 got no answer.

| Records | Faults |
|---|---|
| 1 | None |
| 1 | Peers are killed, paused, wiped, cut off, ended with SIGTERM and put on an old disk; 15% of packets are lost; all are killed at once |
| 6 | Whole zones are wiped, cut off, killed, paused, put on old disks or given notice. The variants have niches, a Pareto front, weights of 1.5 MB, evaluations of 20 ms, and zones of 5 and 3 peers |
| 3 | A standing order retires zones that vanish, pause or are cut off. In two, half of the peers get 15 s of notice; one of those has 45 peers |
| 3 | A zone loses its disks while all peers are killed, another zone leaves or is paused, or newcomers join. One also loses a zone just after `stop` |
| 7 | A zone that was cut off returns, mostly after its retirement, and is at once wiped, killed or given notice. In one it returns after the finish |
| 1 | One of two equal zones is lost, and `recover` gives it up, twice |
| 1 | Two zones of three leave together, twice; the zones are dealt out anew; a zone is wiped after each change |
| 2 | Thirteen faults, most of them a second or two apart |

In all, a zone lost its disks 42 times. Except where this page says otherwise, that came once `status` showed every member voting and no entry at risk.

## The promises

| Promise | What was demanded | Cases |
|---|---|---|
| P1 | Every id that an answer or an event called archived is listed at the end, and has the right weights | 20,183 |
| | A read of such an id succeeds, or names peers that are missing | 79,014 |
| | A submit names three holders | 6,572 |
| P2 | A process reports its outcome before its first result | 647 |
| | A restart never says `new`, ends as `recovered` after a lost disk, and has state within 15 s of the last result | 253 |
| P3 | No list names an id twice | 28,406 |
| P4 | No `best`, `top` or `status` is worse than one that ended before it began | 78,509 |
| P5 | Each member reports done before the finish, and evaluates nothing after it. All 25 runs finished | 263 |
| P6 | The token's events, which come every 2 s, are at most 22 s apart, also on each side of a partition | 2,096 |
| P7 | A peer that is cut off for over 12 s never idles for 10 s | 78 |
| | The smaller side refuses `best`, `top` and commands | 4,599 |
| | After `stop`, nobody finishes in the 8 s for which a zone is cut off | 13 |
| P8 | The exact ranks of `top` lack no kept result that is over 5 s old, and none at all at the finish | 24,999 |
| | Each rank of an export from the stopped disks has the right weights. Six exports did without one zone's disks | 3,045 |
| P9 | A submit's holders lie in two zones, unless only one could take it | 4,546 |
| | The history has every evaluation that ended over 15 s before its peer was killed | 166,788 |
| Elites | No list is worse than an earlier one, and the last is complete and true | 3,256 |
| Backups | One that exits with 0 has all that was acknowledged before it began. Two more exited with 1 | 181 |
| Notice | A peer exits with 0 within 15 s, or with 3 if it is cut off | 92 |
| Standing order | A zone that is gone is retired within 10 s of the order's time | 4 |

To show that the checker can fail, one record was doctored in 22 ways, with at least one for each of P1 to P9. The checker caught each under the right promise.

## The stall

A peer on an empty disk that is cut off while it fetches its islands idles for 24 to 26 s. It then reports `lost`, and works. The checker allows 10 s for P7.
A script that cuts a zone off 0.1 to 0.6 s after its peers boot showed this in 3 of 8 tries, two of them on `40698563`. With the cut 5 s later, no peer idled.

By the code, the peer asks its holders in turn from a list that it made before the cut, and each pull may take 10 s to fail. It is a known issue, with a [simulated test](../tests/peer/test_cut_off_while_fetching.py) in which the peer idles for 15 s.

## What the checker flagged

| Records | Flag | Why it is no breach |
|---|---|---|
| 1 | 398 rows of the history were lost | All three zones were wiped within 7 s, and a row has two copies. `history` said that rows were missing, and no entry was lost. With the wipes 20 s apart, no such row was lost |
| That one, and its repeat | Four peers of nine answered 56 reads while they were cut off | Two of the other five did not vote yet, so the four were a majority of the voters |
| 1 | 42 answers of `top` lacked results | The results were on the smaller side of a partition, which is P8's exception. The checker had excused the wrong side, and passes the record now that it does not |

The checker also excused 375 answers of 404 that named no missing peer. Each entry had been acknowledged within a zone that was cut off, and the standing order had retired that zone, which is P1's third exception.
All of those entries came back with the zone. Backups were excused in the same way.

The script was developed on `6750fc3b`, with 36 more records of 176,536 requests. The checker learnt several of the guarantees' exceptions from them. None lost an acknowledged entry. One showed a peer that idled through a cut of 15 s, which led to the stall above.
Two lost old rows of the history, when a zone was wiped under 2 s after the ring had agreed on new names for zones, or before it had. P9 holds only once the copies have moved, and four repeats that waited 25 s or more lost no such row.
But `status` showed no entry at risk at that moment, so **it cannot tell an operator to the second when the copies have moved**.

## What was not checked

- Rings of hundreds, runs of hours, real networks and their delays, and every target of speed.
- Disks that are full, slow or damaged, and the loss of unsynced writes. A killed process leaves the page cache intact.
- P6 from outside: the peers' own events are the only evidence of the token.
- Forks, `restore`, upgrades, `join`, `launch`, `drain`, racks, constraints, stop rules other than `stop`, and the promise of one fitness function.
