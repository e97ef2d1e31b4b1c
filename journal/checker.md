# The checker: excusing no more than the promises do

## The problem

Every promise has limits, and random scenarios hit them all the time: in 400 long random runs, 151 missed an acknowledged
candidate with every copy gone, 227 had a restart with no fresh state in reach, and 53 saw the best fall after a majority
was wiped. A checker that excuses too little drowns the real bugs. One that excuses too much passes anything. And it has
to judge real processes, where nobody can look inside a peer at the moment of a crash.

## The choice: reason about what *must* be true

Three designs were weighed. Only the last was built.

- **Look inside the simulated peers.** Exact, but a drill would need a second checker, and a planted bug in a peer's
  bookkeeping would fool it.
- **Excuse by pattern**, such as "three crashes within 30 s, anywhere". At 600 peers that is true at every moment.
- **Derive certainties from the recorded faults.** Which disks must hold a candidate, which peers must hold a fresh copy,
  who surely could be reached. A miss is a breach if one certainty contradicts it.

That leaves two kinds of question, with a gap between them. "Surely reachable" lets the checker demand something. "Surely
cut off" lets it call something impossible. Under 40% loss neither holds, and any outcome is accepted. The thresholds (5%
loss, 0.25 s delay, up for 5 s) were a first guess, and no failure so far has turned on them.

Other choices:

- **A state's age comes from the fitness log.** It is older than the first result that it lacks. The report's `state_time`
  is on the peer's clock, which scenarios move by a day; it is checked only for understating a loss.
- **The report's count is the ring's own claim**, so it is held against the islands: a result that it counts is either
  there or outdone by a whole population. The first version of that rule was "no better than the worst of a full island".
  Reading the island code showed that an exchange can lower an island's worst, so the rule counts over all islands.
- **Every report is judged, not just the last.** A peer that says `lost` and takes it back 2 s later has still told the
  operator something false. That strictness found the first bug below.
- **P4 needs no search for a linearisation.** A max-register only needs each read compared with the highest one that had
  ended. A stack of peaks gives the *latest* higher read too, which is the one that an excuse has to cover. A property
  test compares it with trying every pair.

## Where the checker was wrong

| Seen in | What it said | Why that was wrong | The fix |
|---|---|---|---|
| seeds 161, 248, 260, 372 | The islands lack a result that the report counts | The disk was damaged and no intact copy was in reach. The peer had said so, but only in words | Reports now have `unreadable`. Such a gap is excused, and a new check breaches it if the state came from a copy and a fresh holder was in reach |
| seed 2245 | The same | The gap was stated and then mended, and the peer crashed 0.2 s later, before it had saved the mend | A retraction counts only if the peer outlives it by the promise's 15 s |
| a long scenario | A peer gave up a candidate that its holder must have had | Its own damaged disk named a candidate newer than any copy | That check applies only to a state taken from a copy |
| seeds 493, 1081, 1192 | A kept result never reached the archive | An earlier report counted it; a later one had rolled it back | Ask the peer's final state |
| reading the breeder | (nothing yet) | "Dropped" assumed a queue of at most 20 children. After a near-free fill it held about 208 | A child was passed over only if a later-bred one was evaluated |
| reading the repair | Copies restored in 10.05 s | A peer with an old spare copy logs `supplied` too, and counted as a full copy | Only a peer that holds the whole segment counts. The same drill then showed 11.31 s |
| seed 5108 | A peer evaluated before its restart report | It had rebuilt its database inside one process, and the evaluator finished the job that it had in hand | That one job belongs to the earlier life |
| a test with a tiny archive budget | A good result never reached the archive | The bar rightly tightens once the budget is half used | The history records the budget; past half, only a record is demanded |
| a drill | P6 was not exercised, though the token's holder was killed | A watcher sent the token again, which makes no new generation | A late pulse after a crash counts, and so does the death of a peer that had just said it held the token |
| a drill | "Dropped: 0, met" | No child had been bred in the window at all | It says "not seen" |

The first fix for the wiped ring excused any `new` after a majority had lost its disks. That was too wide: if the run goes
on without a new `start`, the peer must correct itself. The narrower rule found two of the bugs below. The excuse for a
fall of the best was also too wide: it counted an old disk as wiped even if it was newer than the read.

## What it found in the peer

| Seen in | Promise | Fault |
|---|---|---|
| seeds 2269, 3092 | P2 | `lost` 0.2 s after a start, with a holder up: the hub had reached the holder, but the newcomer had not yet |
| seeds 3001, 3401, 3447 | P2 | A twin that took over gave up candidates that a healthy holder had |
| seed 3290, a long scenario | P2 | With an old disk, the peer stopped waiting after 3 s although a holder was in reach |
| long scenarios | P5 | A wiped peer learned from the ring that it was done, logged that, and went on evaluating its queue |
| a long scenario | P2 | After a majority was wiped, a peer said `new`, learned that the run had finished, and never corrected itself |
| long scenarios | P2 | Nine of ten disks were wiped, the tenth came back old, and the run went on with peers that had said `new` |
| seed 4473 | P2 | After a boot on a full disk, a report credited that boot's results to the one before |
| seed 4121, a long scenario | none | A holder crashed when no owner of its copies was alive |
| the count of children | none | The fill made evaluations look free, so each peer queued 166 s of children and bred none during a 100 s drill |

Seeds are those of `evoring simulate --random 1 --seed N` on the code of the day; any change of timing moves them.
The long scenarios are random ones stretched to 150 s, with churn in which nine disks in ten come back empty or old. The
usual ones last at most 60 s, which leaves P1's 30 s window little room.

## Planted bugs

Twelve of the fifteen were caught at the first try. The other three were the test's fault, and each taught something.

- **No write-back.** It was caught in none of 3 seeds on 6 peers, and in 3 of 6 on 12 and 20. More submits made it worse:
  none of 8, probably because every asker offers its own best to the hub. With one busy reader and islands of one member,
  which set records often, it shows 7 to 38 times in each of 8 seeds.
- **Never replacing the token.** The token survived, because any peer that passed it on sends it again, and a restarted
  peer made a "first" token. The plant now removes both.
- **Reporting a state that was not loaded.** By the audit, 35 s later, the islands had refilled with better members. The
  check has force only soon after a restart, so the scenario restarts the peer just before the stop.

## Speed

A constructed history of 600 peers with 3.5 million evaluations and 4.6 million children, already in memory, takes 3.9 s to
check and 8.2 s to measure, in 1.8 GB (one core of a busy Xeon). The careful reasoning runs only for a miss, and misses are
rare; everything else is a pass or two over the logs.

## An excuse that was too wide

The independent check removed the code that fetches unreadable candidates from holders, and every run still passed: once a
report admitted any `unreadable`, all earlier results were excused. Now, with a fresh holder in reach, only results too new to
have been copied are. That did not settle it: the checker cannot see *which* candidates were given up, and the independent
check's own mutation still passed. The scenario `damaged-disk-mended` therefore got a direct test that nothing is given up.

Later the `restart` event was made to name them. Giving one up is a breach if the crashed process had bred it, or had been seen
to hold it, 10 s before the crash, and a holder was surely in reach. The first version, on that scenario, caught a peer that never
mends in only 1 of the 5 seeds in which it gave something up. It dated only the peer's own results, and with a crash every 12 s few
of those were old enough. With the clients' reads of the islands as a second date, and slow islands that are damaged every 20 s, it
catches 10 of 10. A migrant that no client has seen still cannot be dated.

## After campaigns of 10,000

Fourteen seeds failed in the first and eight in the next two. Ten were the ring's fault (see [bugs](bugs.md)). The checker or the
operator was wrong in the others:

| Seeds | What was wrong | Change |
|---|---|---|
| 101099, 109389 | A result looked missing from an island because the candidate that had outdone it was itself unreadable | The floor counts the stated number of unreadable candidates as rivals |
| 100080 | A submit queued before a database rebuild was counted as the new boot's first evaluation | Submitted jobs that end before the new report belong to the old boot |
| 109395 | A vote logged before a rebuild was taken to stand, by the checker and the operator alike | A rebuild ends the vote |
| 100777, 102581, 104935, 106748 | A replacement was called needless by counting a retirement that had been lost with the disks | Not judged if the disks lost after a retirement and the absent make a majority |
| 203446 | The bar was worked out from the final archive, though entries lost with all their holders had raised it | It counts every acknowledged entry |
| 204416 | A database that was rebuilt 11 s after the launch, once there was room, counted as kept from the launch | A rebuild is a loss at its own time |
| 503132 | A peer whose database had been rebuilt 0.8 s earlier was taken to have had 3 s to catch up | Time counts from its last boot |
| 102481, 106864 | Boots on full disks went unrecorded, so the disks rightly counted as old | Not judged if such peers and the absent make a majority |

A second independent review then found three of these changes too wide. The worst: since a rebuild counted as a loss, a peer that
rebuilt and emptied its database at *every* start passed with 171 of 212 entries gone. A rebuild without recorded damage is now a
breach, and a planted bug. The full-disk excuse now lapses once the peer has voted. The count of rivals summed unreadable
candidates over all reports, mended ones too, which loosened 7 of 767 comparisons in that review. It now takes each life's last report.

## The checker had adopted the ring's weakness

An independent harness made the best fall: ten peers split 6|4, a record read on the six, a power cut, five of them back on old
disks and the sixth late. Ten thousand random scenarios had passed, for two reasons. The checker counted an absent machine as a lost
disk and ignored a holder that could not be reached, so it would have excused the fall. And the generator had no move that brings
back many old disks with one machine away. The same held for `new` after nine of ten disks were wiped, which was excused if the peer
took it back.

The rules now say what the promise says, and no more:

- A disk is lost once it has come back empty, old or damaged, or its peer is retired. A fall is a breach if any other disk surely has
  the value, reachable or not. Only peers that ran during the read count towards the lost majority.
- A fall is held against the first higher read as well as the last. An old disk that was copied between the two has the value.
- After the start, `new` is a breach unless every disk was lost at once.
- Refusing is the cheap way to keep P4, so a refusal is a breach while a majority is sure and nothing has happened for 10 s. At the
  audit it is one also if every unretired peer is up.

For a while there was an excuse for an operator who starts a ring with nine tenths of its disks lost. The ring then stopped
accepting such a start, and the excuse went. So did the one for boots on full disks, with the clause of the catch-up that needed it.

On the peer code before the fix, `old-disks-one-late` breaches P4 in 12 of 16 seeds and `wiped-but-one` breaches P2 in 4 of 4. Of
240 random scenarios, 47 had the new kind of disaster, and 10 breached P2 or P4 on that code.

The campaigns on the fixed code loosened three rules:

| Seed | What the checker said | What had happened | Change |
|---|---|---|---|
| 600302 | The islands lack a result that the report counts | With a noisy fitness, two forks had evaluated one id. The merge kept the result that was there, the worse, and that was then outdone | An id is owed by its worst result |
| 601070 | The same | The empty islands were those of an older twin, which was waiting for room to rebuild | Islands are not judged while two processes run as one peer |
| 601806 | A sure majority refused everything for two minutes | Ten of eleven disks were wiped, so boot ids began low again. The eleventh returned with higher ones, and four peers took new ids and lost their votes. With three absent they could not catch up. That is safe and has a remedy, but no event showed it | Peers log `renumbered`. It ends a vote for the checker and the operator, the checker only on a peer that has lost a disk |

The next campaign failed at 702604 and 704075. Every disk had been wiped or retired, so the ring was rightly new and empty. Then a
backup from before the wipe was launched, and 0.1 to 0.2 s later a peer still said so. The checker had asked what was lost at the time of
the answer, by when the backup counted as a disk that was never lost. It now also asks just before each backup's launch.

A review then planted bugs in two of the new rules, and both passed. Any lasting fault switched off the rule against refusals, so a
majority could refuse all through a partition; partitions and wrong clocks no longer do. And any `renumbered` ended a vote; now only
one that another life's higher boot id forced.

The last independent check found that one slow disk, pause or lossy link anywhere still switched that rule off, and that a peer could
lose its vote for good unnoticed. Its patch closed both. Two gaps that it found remain, both after *every* disk has been lost: `new`
is then excused even from a peer that came back on a backup, and even once backups have restored the run everywhere.

## Second round: bad disks, budgets and the true top

Version 0.2.0 passed 10,000 random scenarios and still gave wrong answers under default settings. The checker had written each
of them down as an excuse: a full disk excused any lost work, a stalled sync was taken off a state's age, and once the archive's
budget was half used only a record was demanded. Each excuse had been added to make a seed pass, by reading the peer's
documentation instead of the promise. The simulator had no read errors at all.

The faults and checks were written first, and run on the unchanged peer:

| Scenario | The old checker | The new one, on the same peer |
|---|---|---|
| `unreadable-after-power-cut`, `unreadable-neighbours` | had no such fault | P1: a 404 that claims to have asked everyone |
| `stalled-then-power-cut`, `full-then-killed` | passed | P2: `resumed` without 60 results; it had evaluated for 29 s with nothing saved |
| `full-then-terminated`, and the stored `random-5209` | passed | P2: exit 0 after SIGTERM, without 15 and 38 results |
| `full-disk-at-the-finish`, `clients-hang-up` | passed | P5: not finished 31 s after the stop, with every peer up |
| `twin-on-a-full-disk` | passed | The healthy process gave way |
| `uneven-machines`, `tiny-budget` | passed | Mended before their checks existed. The old behaviour is planted instead, and caught |

Choices:

- **Unsaved work is measured in work, not in age.** A peer that stops after 10 s and crashes a minute later has a state that is 70 s old,
  and has lost 10 s. The check looks at the span from the first lost result to the start of the last one.
- **P8 asks for each result, not for each rank.** Comparing the i-th fitness of the list with the i-th of the truth handles ties, but names no
  culprit, and an excuse needs one. "Every kept result above the last exact rank is in the list" is the same condition, result by result.
- **`exact_to` is checked from both sides.** Zero would satisfy the first check for ever.
- **The first margin hid a planted bug.** A result was owed only 10 s after a heal, and a ring that is stopped at the heal is audited sooner. An outbox
  cut to 256 passed. A finish is now itself the proof that the ring has settled.
- **The audit of disks is a verdict of its own**, `storage`. Its balance check runs only without faults, since spare copies rightly outlast one.

| The checker was wrong | Why | The fix |
|---|---|---|
| "Only 2 ranks exact, where 3 fit" | With room for two entries a segment, the floor's rounding decides | One entry of slack a segment |
| A leader was missing from an exact list | Two holders had been rolled back and the third was down. Nobody in reach could know | Absent holders make it owed only if none has lost its disk |
| An archived entry had one copy | All its holders were lost. The copy was a displaced leader on a fourth disk | Copies are owed to what is listed; P1 and P8 judge what is not |
| A leader was over 5 s late | Its copies had been lost, and it had just been sent again. The first date was joined to the second holders | Only acknowledgements over 5 s old name the holders |
| A side of one had no token for 25 s | The cut was one-way, and under heavy loss the others went on sending it pulses. No token was lost | Such a side is owed none while links are poor |
| "Only 14 ranks exact, where 26 fit" | Many results tied with the one that filled its segment, and the ring may rank them below it | Only strictly better ones are due |
| A result was missing from `top` | It was the job in hand when a database was rebuilt, which belongs to the earlier life | P8 uses the same division into lives as P2 |
| "No evaluation for 12 s" | 29 evaluators shared one core | The history records how far sharing may stretch an evaluation |

What the wider scenarios found in the new peer code:

| Promise | Fault |
|---|---|
| P8 | `exact_to` counted entries above the acknowledged best, which the list leaves out. 9 of 250 seeds |
| storage | Displaced leaders went only when the next entry came, so the first burst left disks at up to 9 times their budget. 9 of 250 seeds |
| P2 | Every read between two writes cost a sync. With 3 s syncs the disk's queue never drained, and a peer's own state waited 25 s |
| P8 | The floor rose on an entry above the acknowledged best, so for a moment a calm ring called one rank too few exact. 2 of 700 seeds |

## A review of one day's excuses

About 60 changes to checks, tests and the simulator were made in one day of campaigns. A model that had written none of them read each against the
promises, with one rule: only an injected fault may excuse a check. Each excuse had a true cause, and none was taken out. But 15 covered more than their cause.
For each of those a small history was written that holds a breach, and that the checker passed. It now catches them.

| The excuse | What else it let through | Now |
|---|---|---|
| A wiped member cannot vote while its fitness is checked | A check that never ends, and so a ring that never votes or finishes | For 5 s and three evaluations after the last fault on its machine |
| No rank is due while a wild record is held | A hold without end | The same limit |
| The finish may take a third evaluation | Any evaluation that was slow, for whatever reason | Only with a held record |
| A leaver's work in flight may be done again | All that it began after its wish to go | Only what it had begun |
| Clocks differ by what the machines measured | A peer that tells a wrong time could excuse any fall of the best | At most 0.5 s |
| Too few members are up to archive a leader | A leader that is not even listed | It must be listed |
| A holder's disk was once damaged | Candidates that were made afterwards | Only older ones |
| A bad disk leaves results in the spools at a power cut | A disk that had long worked again | The fault must last until the cut |
| `recover` may decide an epoch of which nobody in reach had heard | A peer that already followed a later epoch had "not heard" | Later epochs count |
| After `recover`, retired members count towards a majority | Runs without a `recover` | It needs one |
| Voters that lost their disks may decide an epoch again | Disks that were wiped in turn, long before, under a decider that stayed up. That would have hidden a fault in Paxos | The decider must have been launched since |
| No vote is due while a former voter is awaited | False accusations and replaced tokens | Only votes and reads |
| A twin has a disk of its own | One id named twice as a holder | Two ids |
| Migrants that a bad disk did not save may have outdone a result | A disk that had long worked again | The fault must last until the crash |
| A side may not have seen a change of voters end | A ring that never spreads that news | A fault within 5 s of the end |

Eleven seeds behind these excuses were replayed on the commits on which they had failed. Each fails there, and passes with the narrower rule.

The other changes are as strict as what they replaced, or stricter. Five tests changed their workload or timing, because they depended on a race or on luck, and compare what they did
before. The test of spare copies still catches a peer that drops them too soon. With OpenMP's threads set to sleep, the plain fork that one of them guards against still hangs or crashes.

The last ten or so excuses came with the final campaign, and were only read. Each needs an injected fault or a budget that is spent. One scenario of the outside check got 30 s more
to plant its record after it had failed; what it then demands is the same.

**Do the fixes have tests?** Thirty commits that mend the product were taken out again, one at a time, and each time a test of that commit failed. One fix had no test, and has one now.
Another had lost its test: a later commit wrote a new file under the same name. A list of the test names that have gone found that.

**A planted bug stopped being caught.** After a shift in timing, `forgetting_the_leaders_of_retired_peers` passed with six leaders missing from an exact list. Five other seeds caught it,
and changing the seed would have hidden an old gap: a leader counted as indexed only if nothing had changed in the 10 s before its copies, which is never so just after the launch.
It now counts once a ring that has had no fault has been whole for 15 s. Leaders that get their copies near a later fault are still not owed in that way.

## A second review

Another model read the next changes to tests and checks, and then narrowed five excuses. Each has a test in `tests/proving/check` that fails with the wider one.

| The excuse | What else it let through | Now |
|---|---|---|
| A holder's disk was damaged after a candidate was made | Holders that never mend their copies | Until the holder has had time to read its copy and be sent a change |
| The newest copy may be on a damaged disk | Damage to a peer that held no copy | Not if three holders were surely in reach |
| The sides of a fork have not met | Sides that ignore each other for as long as another fault is still to come | Any 20 quiet seconds will do |
| The ring was not calm while a wild record was held | A wrong `exact_to` whenever any peer was down | Only if the finder was out of reach |
| The last stop waits for an applicant's check | A check that takes far too long, which the audit used to meet | The check has a deadline of its own |

On the histories of 150 seeds each from 91000000 and, with `--elastic`, 92000000 (`7952ad1`), the narrower checks found nothing new. But 213 of those runs reach the last row, and only 3 any of the others. So 51 scenarios were drawn to aim at damaged holders, wild records and mistaken recoveries, and they pass too.

[Open failures](open-failures.md) has what is still looser than the promises.
