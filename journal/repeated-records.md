# A record is repeated before it is listed

## The problem

The best never falls (P4), so one false record is the answer for good. 0.5.0 held only a *wild* one, which was 30 times the usual distance above the best.
A simulated machine that began to add 0.5 to scores below 1 set a best of over 1 before its next check. Any margin has such a band, so the guess had to go.

## The options

| Option | Why not, or why |
|---|---|
| A narrower margin | The band remains |
| Every record waits in its worker, as a wild one did | Nobody could breed from it, and it would be on one disk only |
| Another peer repeats it | One evaluation would show a fluke and a wrong machine alike. But a difference does not say who is right, and [that vote failed](one-fitness.md#the-vote-and-why-it-went). The parents' weights would have to travel, too |
| Each peer repeats its own latest record | No coordination. But at the start all 600 first results are records: 1,200 evaluations, or 1% of a run of two minutes (computed, not run) |
| Repeats get 4% of the time | On one core, the best would lag by 50 evaluations |
| **The finder's peer repeats it and the reference, and a hub picks the best of each 0.8 s** | Chosen |

The record's repeat shows a fluke. It cannot show a machine that is wrong every time, so the worker that found it also reproduces the reference. Both run at once where a peer has two workers.
A fluke gives way to the result on which two repeats agree. A wrong reference refuses the machine.

A waiting record is on its island, and in the saved state with its parents. It is posted once any result as good has passed, at any peer. The hub has no authority: a peer that gets no answer repeats its own.

**One repeat is three evaluations.** A worker has begun its next job before the peer sees a result. So a peer with one worker needs that job, the reference and the record; one with more needs at most two evaluations' time.
Holding the worker would save one, but it would idle through the hub's round. A record counts as overdue only after those three, so lists stay exact meanwhile. If it takes longer, they say that they are not.

## What it costs

`python -m studies.records`, simulated, one seed, 0.8 s an evaluation, for two minutes and the finish. With `--climb`, the scores rise with time, so records never cease.

| Peers × evaluators | Search | Evaluations | Repeats | Their share | A record has its copies after, median and most | Lists with exact ranks |
|---|---|---|---|---|---|---|
| 75 × 8 | The standard workload | 115,406 | 21 | 0.036% | 1.1 and 1.9 s | 248 of 248 |
| 75 × 8 | Climbing | 109,610 | 93 | 0.17% | 1.9 and 2.7 s | 248 of 248 |
| 1 × 8 | Standard | 1,510 | 7 | 0.9% | 1.1 and 1.8 s | 213 of 213 |
| 1 × 8 | Climbing | 1,282 | 93 | 14.5% | 1.9 and 2.7 s | 213 of 213 |
| 1 × 1 | Standard | 197 | 4 | 4.1% | 1.5 and 2.7 s | 213 of 213 |
| 1 × 1, 2 ms | Climbing | 26,388, against 26,657 without | 141 | 1.1% | 0.4 and 0.7 s | 51 of 51 |

One round in 0.8 s takes at most two cores at that cost, whatever the ring's size. So **a small machine pays most**, while its search improves with every wave. Rounds are 200 evaluations apart if that is less, so quick functions pay at most 1% of one core.
Slower functions fit more rounds into one evaluation, and were not measured. Nor were 600 peers of one core: that run was ended before its result.

## What went wrong on the way

- **A peer's only worker took five evaluations.** The job that was under way gave a better record, after the first one's repeat had been queued. The record is now chosen once that job has ended.
- **Islands fell 17 s behind on a narrow link,** against 12.5 s at most in eight seeds without repeats. I blamed the weights of the saved parents, and leaving those out changed nothing, so they are copied again. Leaders' weights shared the link with a late first copy, which the delay had made likelier. They now yield to it, and six of those seeds give 8.5 to 12.5 s.
- **After a restart every peer repeated its own record,** since the hub gave up at once on a repeat whose duration was unknown. The reference's time now stands in.
- **A finish killed a repeat in the user's code,** and `status` took a slow repeat for a stall. Both now count it as work.
- **A finish on slow disks took up to 32.4 s,** with syncs of 3 s and records until the stop, against P5's 30 s. Repeats were not the cause: they ended within 0.3 s of the stop. The finish had 1 s to spare, and two needless rounds of syncs, which a trace showed.
  See [the finish](#the-finish-on-slow-disks).
- **With several objectives, a peer's repeats followed one another.** It first walked down its whole front by the first objective (random seed 914000061), and then took one repeat for each objective in turn (914000079, 461 s from the stop to the finish where 391 are allowed).
  They now run side by side, up to one for each worker, and each finder reproduces the reference once. That scenario takes 340 s. The hub hears the highest score in each objective.
- **Open: a narrow peer with several objectives.** With two workers for each objective, such a repeat takes one evaluation's time. With fewer it can take two, and a stop may meet one repeat under way and another due.
  A lone peer with three objectives breached P5 in 6 of 6 seeds with one worker, 2 of 6 with two, 2 of 12 with three, and 0 of 6 with eight. No order of the work helps one worker, which has up to four evaluations to make after its job. Other peers could take some, but a lone peer has none.
- **Random scenarios:** of 249 from seed 913000000 with `--peers 1-12`, and 93 from 914000000 with `--peers 1-6`, five failed. Two are those above, and two were the checker's, about late records. In 913000205 a peer kept 23 unnamed bundles, since the simulator left drafts that real evaluators delete.
- **The small falcon's goodput** fell by up to 6.4 points in its worst 5 s, since the measure counted repeats as lost time. They now have a row of their own, "Repeats of records", with a target of 0.3% from 600 cores on.
  They are no goodput, and are not "evaluated twice". Only the dip after a fault leaves their time out, before and after alike. A simulated worker logs each. In a drill, a logged repeat explains at most one later evaluation of its record and one of the reference, at that peer and during it.

## The finish on slow disks

From the stop to the finish in `test_slow_finish.py`, in seconds:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Without repeats | 28.6 | 28.5 | 28.9 | 27.0 | 26.6 | 28.2 |
| With them | 31.7 | 28.1 | 26.2 | 31.3 | 25.7 | 32.4 |
| A longer timeout for promotions, which was not kept | 31.7 | 31.5 | 28.0 | 33.2 | 25.7 | 32.4 |
| The promoter tells its index once the pins are synced, and not after the holders have synced that they are enough | 28.6 | 24.4 | 26.2 | 31.3 | 23.8 | 26.5 |
| That, and the finish's promise goes with the last done reports, not a round later | 28.6 | 24.4 | 22.0 | 25.2 | 21.2 | 26.5 |

Twelve more seeds took 18.7 to 27.5 s. The early promise was not measured alone. Both apply only on slow disks. The pins are the acknowledgement (P1), so the index claims nothing early.

## Putting repeats off

The wide island made a record of nearly every wave, and repeats then took 16% of eight cores. One repeat is two evaluations, and serves for every earlier record, so the only saving is in how late it begins.

Repeats as a share of the evaluations, simulated, on `nk` at 0.8 s with costs from 0.5 to 1.5 times that, for three seeds. They include the one evaluation with which each peer joins.

| Rule | 8 cores | 64 cores |
|---|---|---|
| A round each 0.8 s | 15.5 to 16.4% | 3.2 to 3.3% |
| Each peer names when its records are due, and the hub waits for the first of those | 11.8 to 13.4% | 2.8 to 3.3% |
| That, with a grace of 1.5 s | 6.8 to 7.9% | 1.4 to 1.8% |
| **With a grace of 1 s, and put off for at most 1.8 s** | **8.4 to 9.7%** | **2.2 to 2.5%** |

On 600 cores, one seed, they are 0.32% before and 0.31% with the longer grace, without the joins: that search ends in 22 s. The seconds to the target differ more between seeds (136 to 152 before and 126 to 145 after, on 8 cores) than the 7% that this saves.
With `studies.records --climb` and evaluations of 10 s on 8 cores, the second rule left the cost at 15%, but made all lists exact where a third had not been.

- **Deadlines alone did little.** I expected them to halve the cost. But a record is due three of its own evaluations after it was found, and the repeat may wait for a job that is three times as slow. With frequent records, some quick one was always due at once.
- **The grace is P8's own 5 s.** A poll's list is exact for 3.3 s, so a result had to be copied 1.5 s after it was due, although the next poll comes after 2 s. Now a poll reports how far beyond those 1.5 s the oldest record is, and its list expires so much sooner. With a grace of 1.5 s it could expire before the next heartbeat, and an earlier poll finds the leaders that wait for the beat: six of seven seeds had lists with no exact rank. With 1 s none of nine has. A peer with a slow or lossy network does not plan on the grace.
  My first version forgot a record once it had left the outbox. One that the outbox dropped for better ones, which were not due yet, was then missing from an exact list for 5.4 s. The checker now also demands exact ranks until 2 s after a record is due, where it stopped at 1 s.
- **A later repeat shows the best later.** Repeats of cost c that are P apart delay the answer of a run of T by cT/P + P/2, so the hub spaces them by the root of 2cT, unless a record is due first. A fixed share of 0.25% would have put off every record in a young ring of 64 cores. I first let a slow function's repeat wait for a whole evaluation, as P8 allows. The outside check then found a record of 5 s shown after more than 15 s, so no repeat is put off for over 1.8 s. A record that meets the target, or that a client waits for, is repeated at once.

| Not built | Why |
|---|---|
| No reference | It would halve the cost, and miss the wrong machine that repeats exist to find |
| The reference on whichever worker is free first, which would shorten the wait | Two workers that have gone wrong alike would vouch for each other |
| Each repeat vouches for the machine, for the next record | That record must be older than the repeat, which takes twice as many repeats |
| Another machine repeats it, with no reference | Half the cost where it is already small, and no gain on one machine |
| Repeats only while somebody reads | The first read after a pause would break P8 |

What is left is set by P8: two evaluations in about 2.5 s, on any ring whose records never cease. With slower evaluations the grace counts for less: at 8 s, 600 cores spent 1.2% under the first two rules, which misses the aim of 0.3%.
**One core pays most,** since its repeat fills all three evaluations and cannot be put off: five one-core peers with a record in every wave of 20 s spend a third of their time on repeats.

The same bound keeps two known issues open. A repeat needs the reference, which may be far slower than a quick record. And one worker with three objectives has five evaluations to make where P5 allows three. Neither has a fix on a lone peer.

## Three more faults

- **A machine that went wrong between its reference and the repeat set a false best.** The reference agreed, both repeats then gave the same wrong score, and that took the record's place. A shift in timing made an existing test meet it. A result now takes a record's place only after its worker has reproduced the reference again.
- **Every adopter of a state repeated its fluke,** and the fluke stayed the best on other islands. Its first repeater now tells all peers. That alone was not enough: the hub gave up on a repeat after three evaluations, and a fluke takes five or six.
- **A slow first evaluation was made again with every record,** since it stood in for the reference. With one of 12 s among 30 quick ones, `minimize` took 64 s. The second result now stands in if the first took five times as long as most, and the call takes 15 s.

## Slow functions

An evaluation of over 10 minutes is listed at once, unless it meets `target_fitness`. When a stop rule is met, the best is repeated. It cannot be taken back then, so a difference is reported, and a wrong machine is refused.
If such evaluations use checkpoints, nothing is repeated, since they may outlast every machine.

A newcomer to a run without a reference used to be let in on its hash until there was a result. It now waits while some member is evaluating, and reproduces the first result. One result may be a fluke, so after a difference it waits for the second.
Founders still have only their hashes.

## Stopped runs

A stopped folder or a backup may have a record that had no repeat. A fork or a restore scores it again. `export` lists it, warns, and calls no rank exact.
`load` showed it as `best`, with a warning; it is now in `unchecked`. If there is no other result, `load` raises. A peer that is told to exit waits up to 1 s for a quick repeat.

## A fluke that got round its repeat

A check of clients' records found a false best of 7.0007 for a true 2.0007, although the fluke had failed its repeat. While it waited, it was also its lineage's best on two peers that had adopted it.
A peer that wanted its copy of the best fetched that id from one of them, and kept what it got. From there it spread, and a submit of the structure archived it. A failed repeat also emptied the lineage's place, so `lineages` lost the true best.

A record now becomes its lineage's best only when it is released. Two other doors are shut with that one: the copy of the best takes nothing above the register's score, and a submit reuses no member of an island that is above it, since pooling shares records at once.

The same check then found a fourth. A fluke that has migrated stays on the other island, and a restore listed it like any member. An import now scores again any member that is above every leader of the old run. One below the best [stays a migrant](bugs/migrated-fluke-is-listed.md).

## What a repeat does not show

- A wrong score below the best. The next reference finds its machine.
- A machine that is wrong every time for this structure, and right for the reference.
- A fluke whose repeat fails three times, or whose parents are gone if its problem looks at them. Only the reference vouches for it.
- A fluke in a later objective alone, which may be a measured time. A fluke in a niche or inside the front is no record.
- A fluke that was released below a record that had passed, if that record is then lost with all its copies.
