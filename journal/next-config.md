# The next members as one function

## The problem

A hub granted requests as they came, and kept the standing order's clock. Three faults on real processes had that one cause.

| Fault | Why |
|---|---|
| 14 of 20 get SIGTERM within a second, and most exit without leaving | Each asked once, and was refused because the others were exiting |
| Under churn the standing order never fires | Its clock was the hub's, and the hub moves with every join |
| After a requeue with one task absent it never fires | It went through Paxos, which waits for that very peer |

## What was built

A peer's wish and its downtime are in its gossip row. `next_config` maps the config, the run state, the rows and one round's votes to the
next config. A hub still batches the calls, but remembers nothing, and the token's holder makes the same call when the ring is quiet.

On real processes with slept evaluations, all 14 of 20 now leave. An order of 40 s fired 45 s after the death, through 15 replacements.

## Choices

**The clock.**

| Option | Outcome |
|---|---|
| The wall clock at the verdict | Not built. Hours in a batch queue would count, and so would a clock's jump |
| The run's elapsed time at the verdict | Not built. A peer with an old disk would stamp a verdict that is overdue at once |
| An age in the row, which every peer with a majority adds to, merged as a maximum | Chosen. Any restart tops it up. It was meant only to run late, and [did not](late-and-stuck.md) |

The age used to be reset whenever fewer than three quarters were up, lest a heal retire those who are noticed last. It now runs on, and each
peer is probed just before it is retired.

**A leaver's vote.** Taking it away when the peer begins to leave would keep the majority safe in one step. But in a requeue whose signals are a
second apart, the last peer would end up as the only voter. So it is [taken away at once](bugs/wave-on-starved-cores.md#the-fix) only while three voters stay. Otherwise a leaver resigns in the last quarter of its time.

**Members that are down.** If 4 of 12 are dead and 5 more leave, 3 of 7 remain, and no config with those voters can be agreed. The dead then lose their
votes and stay members. That is an ordinary change of the voters.

**All have notice.** They used to exit at once. Now they wait out their time, since a replacement that arrives meanwhile saves the run.

**An applicant with notice** sees its application through and then leaves. A withdrawal could overtake a grant that another hub is making.

**Late copies of an application.** They were refused if anybody had been removed since the applicant's config, which under churn is always. One is now
stale only if an id that was given since has also been removed.

## Speed

All simulated, with a core for each peer, and one seed each.

| Change | Before | After |
|---|---|---|
| Hubs sit at fixed keys, not at an index that every join moves. An epoch waits 1 ms for each member after the last | 300 joins: over 26 epochs, and 510 MB of rounds | 3 epochs to join and 3 to vote, and about 100 MB |
| A holder of island copies that a newcomer displaces is kept for a random time of up to 130 s | The others' goodput while 10 join 10: 80% | 93%. The same bytes move, later |

My first guess for that 80% seemed wrong, since the cure changed nothing. In `kestrel`'s workload a random structure costs 0.5 ms, so newcomers fill 20 MB of
islands in two seconds and copy them three times. That hid everything else, and is probably part of the 6.2 points that the drill at 600 lost.

## Sets of peers

A set was an integer with a bit for every id ever given. Merging one round of 600 took 317 ms after 540,000 ids.

| Option | Outcome |
|---|---|
| Bits by position in the config | Not built. Every set would need its epoch, and those in the run state would have to be renumbered at each |
| `frozenset` | Not built. Each simulated peer would hold several of 2,000 ids, and packed sets would be 24 times larger |
| A mask for each block of 1,024 ids that has members | Chosen: 1.4 ms, and 0.6 ms for a ring's first ids, where a plain mask took 0.1 ms |

The sets were not all that grew. A walk over every table of a peer that had outlived twelve others found their ids in seven. The worst was each
breeder's last claim, which nearly every owner has: by arithmetic, over 100 MB after 540,000 ids. Removing entries when a peer goes down had been
tried in some tables, but a peer that is retired is down already, so nothing announced its end. Now the table of members prunes all such tables at
each epoch, and the walk is a test.

## What I got wrong

- With three peers staying, nobody could finish handing over: a copy of a stayer's islands had to be on three others. Its owner now counts as one.
- A config credits a leaver with the counts that the hub knew, which were up to a lap old. The leaver now tells three members its last row.
- Every removed peer set its bit in the set of those that are done, which would have grown for ever.
