# Checking a ring whose members change

The checker was written for a fixed roster: a peer's number was its id, its position followed from N, and a majority was
N // 2 + 1. With [membership in epochs](epochs.md) none of that holds. Fourteen of the shipped and regression scenarios
failed at once. The checker was extended by a model that had written none of the membership code.

## Places, ids and configs

Two things were possible: rewrite each history in terms of ids, or keep the scenario's numbers and translate what the ring
says. Faults, disks and clients belong to a machine and a folder, and one disk can outlive several ids, so the numbers
stayed and are now called places. A process that changes its id is cut into two lives, as one that rebuilds its database already was.

The peer that decides a config logs it whole, and every peer logs which one it follows. The *agreed* config at a moment is the
latest that any process has known; it goes back only when no disk has it any more. Members, majorities and placement come from
that. This trusts the ring's word on what was decided, so each step from one config to the next is judged separately: who asked for
it, and whether a majority of the earlier voters could have been reached.

Where the checker cannot know who holds something, it demands less. It names no holders for 5 s around a change of the
members. For a peer that has left, it demands that its entries are somewhere, unless three disks were lost since shortly before it began to leave.

## What the first campaigns found

All simulated. Of the first 200 random scenarios with changes, 41 failed, most through the peer.

| Found | Cause | Now |
|---|---|---|
| The run never finishes: a member exists that nobody runs (18 of the 41) | A wiped peer asks three members at once. The first gave it its old id; the second then found that id alive, took the applicant for somebody else, and had a new id made | A machine and folder has one id. The probe is deleted |
| A wiped peer without `--id` never gets in | The same probe took longer than the applicant waited | The same |
| No token, for ever | A token is sent again when its receiver leaves. The copies were told apart by distance travelled, which means nothing once the ring has shrunk; each then made the other's last heartbeat look new | Laps and a position; the count of heartbeats never falls |
| The run ends early, for good | A removed peer added its own count to a total that already had it, and spread that the budget was met | Only members apply ring-wide rules |
| Live peers retired at the heal of a split | The standing order's clock ran while the margin was too thin to act. The first peers to come back made it wide, and those not yet noticed were overdue | The clock runs only while the margin is wide |
| `new`, and an empty archive, in a running ring | The ring had grown past its roster, and the whole roster lost its disks. They heard each other, which is everyone they knew of | They first ask their join addresses |
| The ring waits for a peer that is up | An old disk brought back an id that its place had since exchanged. Confirming that removal needed a majority, which was waiting for the newer id | The peer takes its place's id without asking for a change |
| A newcomer never votes | It waited for a supplier that had died | An unfinished offer counts for 15 s |
| Newcomers vote after 8 s, not 4 | A peer's segments seemed to change with the next config, since it did not count as alive while loading | They depend on the config alone |
| A founder that is alone has no token | It waited for a majority of the run file's roster | It looks at the present config |
| An acknowledgement with two copies | The coordinator still knew a ring of two | The sender counts the holders |
| An applicant that members ping never joins | Its join addresses had all moved | It also asks its last caller |
| A peer crashes when it restores after `configure` | A holder's copy keeps the empty slots of islands that have shrunk | They are skipped |
| A peer crashes at every start | Damage took the config and left the entries; without a roster there was no segment for them | One segment until a config is known |
| Two rings never notice each other | A whole ring did not look at its join addresses | It does every 30 s |

One guess was wrong. A calm ring claimed no exact ranks, and I blamed the outbox for passing a crowded-out result's age on to all
the others. It now keeps that result's own rank and age, which is more exact and cured nothing: results that had waited
a moment for a second evaluation were being posted as infinitely late.

## Planted bugs

No joint quorum, an epoch revived by most of its voters, removal before copying, newcomers that count as voters, a standing order with a bare majority, reused
ids, a new id for a wiped peer, dropped islands, a forgotten count, a patch of stale rules and stopping when cut off are each caught.
The missing joint quorum is the hardest, and no timetable hit it: the test runs a scenario once to learn when a decision is made, and again with the
split 0.1 ms before. It needs enough newcomers in one step for the old and the new voters to have majorities that share nobody.

## Judging every run

A run that made two rings, or revived an epoch, used to be set aside: 3% of those with changes. So the ring's own misbehaviour
turned the checks off, and it hid two faults that needed no lost disk at all.

| Option | |
|---|---|
| Judge everything, with more excuses | After a fork there is no agreed config, and nearly every check begins from one |
| Two spans in every run that loses most disks | A quarter of all runs would lose P5 to P8 from then on, though nearly all of them keep one line of configs |
| **Two spans only if the line does break, from the injected fault that allows it** | A break without such a fault is a breach. The rest are judged in full, as before |

The first span is judged on a copy of the history that ends there, so no check had to learn about spans.

**The operator knows no remedy.** It used to start ids on empty disks, and to start a wiped ring again, when it saw fit. That proved that a way out existed, and not
that a user would find it. Now it runs the commands that `status` and refusals name, and every run must finish. In its first 150 runs that found two dead ends, in 8 runs: a lone survivor
whose join addresses were gone could not start anew, and applicants of a ring with no member left were told to ask a member. Both needed only
other words.

**The standing order** passed in any ring that was not steady, because the peer that completes a change need not be the one that proposed it. The order is now logged by the peer that
gives it, so each one is judged. Its deadline is demanded through joins and restarts, whenever three quarters of the voters were up throughout.

**An application granted twice** took three tries. "No nonce twice" is wrong, because a process that is removed applies again with its nonce. "Only after it logged
`removed`" is wrong too, because an applicant can be granted an id and retired without ever hearing of it. The rule is that the process must have seen that its id is gone, and must not have left.

## What the harder campaigns found

All simulated, in about 14,000 seeds. About half of the failures were the checks' own, nearly all of one kind: a rule that was written for three copies, or for one history,
met a ring of one, a `start --anew` or a fork. These were the peer's:

| Found | Cause | Now |
|---|---|---|
| A drained peer is leaving for ever (9 in 6,700) | A `stop` had put off its fork's import, and it leaves only after that | A stop lets it go |
| The run never finishes, and status names no remedy | Most members had failed to leave and were down. They were done, so nothing awaited them, but a finish needs most members | Status says so, and advises `recover` |
| `recover` retires live newcomers, and says that it gave up nobody | It removed whoever had not answered its first round, from a config that had grown since | It refuses if members have joined meanwhile |
| After a mass loss an applicant takes 9 s to hear of its id | It asks one random address at a time, and most are dead | It asks again where it got news |
| An applicant waits for ever after `start --anew` | It had heard one message of the old ring, and kept to that | Only until that ring has been silent for 5 s |
| A fork never says that its old folders may go | A crash came between the import's last save and its event | A restart says it again |

## What remains

**A revived epoch cannot always be noticed.** If every voter of an earlier config that heard of a later one returns with an old or empty disk, and none of
their join addresses answers, they cannot tell that from a ring that never grew. In a ring that grew from 3 to 600 that takes
three disks, not a majority. They show an old best until a member reaches them.
