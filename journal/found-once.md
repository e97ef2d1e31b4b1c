# A run is founded once

## The problem

Every process began with a config made from the run file's roster, so empty disks were a working electorate. With no disk lost, four empty
peers of a roster of seven retired the three real members, and the run never finished. That cause was in 13 of 28 failing seeds.

`start` could also succeed more than once. Applicants elected a founder by nonce, and the election can have several winners. With `start` on
every node of six, under 10% loss and 0.3 to 0.6 s of delay, 21 of 30 simulated runs had two rings.

## What was built

A process without a config answers nothing but other applicants. The election stays, but only names a candidate. Its ticket is the right to
write the first config, and whoever starts the run keeps the first ticket that it was given. The same 30 runs now have one ring each.

All founders vote in the first config. A founder's nonce is in it, so it knows that it has promised nothing, and counts as caught up at once.
Its first incarnation follows from that nonce, so the founder can send everyone the whole table. That removed the second way to start (Paxos among
the roster), the wait for the first voters, and the recall of a start from islands.

## A start without a ticket

`POST /v1/start` has no file to keep one in, so some processes keep it.

| Who keeps it | Outcome |
|---|---|
| Nobody, but each applicant reports to one founder for a lease | Not built: a clock in a safety argument, and 26 s of waiting at 600 peers |
| Most of the asked peer's join addresses | Built first. A test with a partition founded two rings in 1 of 4 seeds, since the peers' lists differed and so did their majorities |
| Most of the roster if the start waits for that many, or else all join addresses | Chosen. Two such sets share a process whenever two lists share an address |

The price is a 503 for such a start while a join address is dead. It names the two ways that work.

## What I got wrong

- A ticket could name a process that had since lost the election, whose list of applicants then ran dry. A process that is shown its ticket now wins.
- Founders no longer go through a recovery round, which was what saved their table. One killed in its first 10 s came back knowing nobody.
- Empty peers used to relay gossip. Members that came back on new addresses, with only applicants among their join addresses, now never met.
  An applicant passes on the rows of the members that answer it.
- Appending a field to the config changes its digest, and so the version of every stored config. Unset fields at the end are left out of it.

Stop rules can no longer be changed, nor peers retired, before the start. Both needed the electorate that did not exist.
