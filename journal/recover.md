# Recovering a ring that has lost its majority

With 84 of 148 machines gone, nothing that needs agreement worked, and the advice to add machines could not: a join needs a majority too.
Starting the 84 absent ids on empty folders did work. The plan was to make one command of that.

## What stands in for the absent

| Option | Verdict |
|---|---|
| A peer process for each absent id | Not built. 360 processes of 45 MB or more, on the operator's machine, which also needs the peers' secret and an address that the ring can reach. |
| Many peers in one process, on disks in memory | Not built. Repair would copy the archive to them, and they would count as holders of acknowledged entries. Stripped of that they are a second kind of peer. They can also be retired only a minority at a time. |
| A set of given-up members in the run state, which shrinks every quorum | Not built. The run state merges by union across a fork, so two sides that each recover would give up everybody at the heal. |
| **Count their votes, and start nothing** | Chosen. |

An empty stand-in agrees to every round and adds nothing to it, so its answer is known beforehand. `read_with_writeback` takes the set of peers
that are present. If all of those agree, the round counts as unanimous. That is the condition on which a real stand-in would have caught
up, so it gives up no more than empty disks do. The rest is the ordinary change of config, in one epoch, and a repeat completes it wherever the first try died.
It cost five lines in the register, and it works over HTTP with a client's token, and in the simulator.

The price: one survivor whose disk cannot sync blocks it until it is stopped, as it would block any catching up.

We thought of jumping the epoch, so that the recovered side always wins at a heal. Between two live sides it is not needed: whichever config is later wins, and the other side's members
join as newcomers. It [seemed needed](bugs/late-backup-stops-a-recovered-ring.md) after a `recover` from old disks, until [generations](generations.md) replaced it. `tests/peer/test_recover.py` checks that for one side recovered and for both.

## Counting what was lost

Leaders are easy, as every peer has their list: the count was that of a listing of the survivors in each simulated case (39 of 60, 15 and 0).
Other archived entries are known only to their holders.

| Option | Verdict |
|---|---|
| Scale the survivors' entries by the share of keys with no holder left | Spare copies and the preference for other hosts make that share a guess. |
| A list of all archived ids on every peer | 800,000 ids after three weeks. |
| **Each member's progress row has the count of its own segment** | Chosen. About 6 bytes a row, and one poll. |

A row also has a 16-bit mark of its segment, or a count from before a split would be reported as a loss. Promotion pauses without a majority, or new entries
would hide lost ones. We expected the count to be exact, and it is not. On real peers it said 53 for 48, 27 for 26 and 35 for 24, and simulated 75 for 81.
It misses what was archived after the last row. It overstates when a survivor has a copy that was never marked as archived, or a finder brings one back. So the
command says "about".

## A mistaken operator

A peer that is cut off sees the same as one whose ring has died. The client can often tell: it asks up to 64 of the absent at their HTTP addresses, and refuses if one answers
under its id. That is a guard, not a proof.

## The fleet

`studies/fleet` follows a timetable, so no machine needs to be told anything during a run. It first ran as processes
on one machine, with the figures [below](#the-fleets-figures), and later on [40 virtual machines](long-run.md#the-fleet). Fitness is a lottery, so that a leader found in the first minute has to survive every wave.

With 40 machines, `exact_to` was 293 after the waves, and 10 leaders and 42 acknowledged entries were gone. All lay between the keys `d1` and `db`, and the last of them had been
acknowledged on three peers that a wave without notice took in the same second. That is no rarity: 8 of 40 include a given three with a chance of 0.6%, and there are 40 segments, so
about one such wave in five loses a segment. A fleet that sees those waves should set `archive.copies` higher.

`recover` overstates the loss in a young run, by 20% at 150 peers, where it named 98 leaders and 25 were missing 20 s later. Their finders still had them in their islands, and
brought them back. Most of its 5 s is two passes of 1.5 s, each waiting to see that no absent member answers, and the client's own probe of 2 s.

## Two at once

With `recover` asked at two peers at once, one said 13 acknowledged entries where 27 were gone. The other's change had come first, so it compared the counts with the new config's
segments, all of which have a live owner. It now counts only against the config in which it found the members absent, and otherwise is repeated. The test had passed by its timing.

## The fleet's figures

`python -m studies.fleet` replaces every machine twice, in six waves a minute apart: 60% with notice, 20% without, 30% with, 20% without, 60% with, 20% without.
Nobody intervenes. After the finish it continues the run, loses 60% without notice, and recovers. It is judged by the fitness function's own log.
These are one run each, with every launcher on one busy 32-core machine and slept evaluations. A new machine is a launcher with an empty folder at the same
address, and one that goes without notice is frozen.

| | 20 machines, 50 s between waves | 40 machines | 150 peers on 6 cores, no waves |
|---|---|---|---|
| Left with notice; the slowest | 30 of 30; 4.2 s | 60 of 60; 4.2 s | |
| Finished by itself, with `exact_to` | 1,000 | 293: one wave took all three holders of a segment | 1,000 |
| Ranks called exact that were wrong; falls of the best | 0; 0 | 0; 0 | 0; 0 |
| `recover --confirm`, from launch to exit | 5.6 s | 5.5 s | 7.8 s |
| Acknowledged entries that it called lost; gone at the end | 609; 584 | 133; 109 | 850; 706 |

Ranks are judged without the results that a vanished machine found in its last 5 s. With 3 copies, about one wave in five that takes 8 of 40 machines
without notice takes all the holders of some segment, so set `archive.copies` higher on such a fleet.
In the simulator, giving up 360 of 600 peers takes 1.3 s (`python -m tests.peer.measure_recover`).

## What `recover` can know of its losses

| | What it can know |
|---|---|
| Leaders | Exactly, since every peer has their list. `top` goes on listing one whose weights are lost, and `exact_to` ends above it. A finder that still has it in an island brings it back. |
| Acknowledged entries | Exactly, by [the catalogue](catalogue.md), which replaced the counts above. If every peer that is left has restarted since the majority went, only a least number. |
| The best | It can fall, but only if its news had reached no peer that remains: the members given up count as [lost disks](../docs/guarantees.md#p4-the-best-never-goes-down). |
| Anything else that they had not passed on | Nothing. |

## Becoming one ring again

Twenty-three simulated seeds failed after a `recover` or a return on old disks. We expected one fault in how two histories merge. There was none: configs, run states and
entries merged rightly in every seed. The peer's faults were all in *who has heard of whom*, and fifteen seeds were the checker's.

| Seeds | Cause | Now |
|---|---|---|
| 7730665 | A config has no addresses, and a ping from a peer that it does not list is dropped. So a side that fetched the winner's config could reach none of its members, until the next greeting 30 s later | A later config comes with four rows |
| 7730665, and a script | Two sides that had given each other up met only through a join address, and never if those were dead | A peer also greets the last 16 that were given up. The special case of 30 s for a whole ring is gone; an address that leads to a live member is not greeted |
| 7730863 | **P2:** two old disks vouched for each other. We had guessed that they counted by the old config. They had the new one, and lacked the third member's row | The rows above. A restart also waits for its present successors, since an old disk names the holders of its own time |
| 31006309 | **P2:** a disk from before anyone had joined said `resumed` within 0.1 s, though a join address knew better | A sole voter first asks its join addresses, and no restart concludes while a later config is being fetched |
| 7710231 | Only an applicant remembered the ring, and the wiped members took it for a founder. It then waited for ever, and so did one that had heard it | An applicant that knows of a ring tells those that do not. The rule that bound an applicant to the first ring that it heard is deleted |
| 31002185 | A removed peer took the holder of its id in another history for its twin, and exited | A twin has the same grant |
| 7730085 | A peer whose id had gone to another showed empty islands | It refuses |
| 9512091, 13116051 | Members that only an applicant linked; the checker, on a rebuilt database | Both were mended elsewhere |

The checker's faults had one root: it read every id, and every answer, by the one agreed config, which a fork does not have.

| Seeds | What it took for a breach | Now |
|---|---|---|
| 9522131, 12092121, 12116316 | Both sides gave out one id | An id is read by the nonce in the config of the peer that names it |
| 14105087 | A peer was removed by one side, and got its id back from the other | That is a restart |
| 12103169, 30000738, 31000530, 31004526 | A read on a side that could not know of the other, which was down or gone | A fall is excused if no voter on the later read's side had the value. The sides have 20 s to meet once both are up |
| 7730487, 30000475 | A sole voter's old disk hid members that did not vote yet | That is a revived epoch too |
| 12083281, 7731823 | A backup brought an entry back during the call; an entry was handed over in a ring of one | The holder's disk is judged at every moment of the call, and the copies as the ring then kept them |
| 12122265, 12120101, 7732212 | `recover` decided an epoch that only the dead knew, or kept a member whose retirement had not been completed | Both are allowed |

**What cannot be mended.** If most voters come back on disks from before some members joined, and those members are down or cut off, no disk in reach says that they exist.
The ring then shows an older best, although an absent disk has a better one. Waiting for every join address would only trade that for a ring that a dead address stops for good.

**Not built:** keeping the given-up addresses on disk. It matters only if every peer of both sides restarts before the heal, and they share no live join address.

### What the next campaigns found

Of 15 more seeds, from about 34,000 fresh ones, two were the peer's. Both need newcomers that wait while the majority is gone, which is just how a fleet that replaces its machines meets `recover`.

| Seed | Cause | Now |
|---|---|---|
| 36360090 | `recover` never ended. Each application made a hub try a change, and each try raised the promise before it found that it had no majority. With eight applicants and disks that sync in 30 ms, `recover` was always outbid | A peer whose last round had no quorum reads before it promises. Always reading first would cost every join a round |
| 36370582 | After the `recover` a newcomer took 20 s to ask the survivor again, among addresses that were mostly dead | It keeps asking the member that answered last |

The rest were false alarms, each for a combination of two faults that some check had not met: the commits name them. Their rate did not fall from one campaign to the next.
Scenarios that we packed with `recover`, old disks and wipes, in rings of 3 to 10, found fewer than we hoped: 4 of about 9,900 failed in ways that belong here, all the checker's. Probably dense faults
make the checker excuse more, and so hide its gaps.

To see whether a reunited ring loses leaders, we ran every check on the whole of about 900 such runs and kept the breaches in the audit. All followed a `start --anew`, where the old results are given up.
So P8 and the copies are now judged in the audit after any other fork.

One more seed, 39300219, was a storm. For a second after a heal two hubs shared out the budget, and each sharing voided the other's: 26,000 timers and messages in 0.1 s. A hub whose shares were voided now pauses.
A pause for every outdated hub failed a test, because it lengthened a moment that exists anyway: as a newcomer becomes the hub, the allowances add up to 1,038 of 1,000 in one sample of 2 ms. That moment is not traced.
