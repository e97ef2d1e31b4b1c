# Three limits that were wrong answers

Most limits of the guarantees are waits. In 0.2.0 three were not: the best could fall, a rollback could pass for `resumed`, and `new` had a
wide excuse. One is closed and two are narrowed to what no protocol can avoid. `tests/peer/test_lost_work.py` has the first two, and both
tests failed before.

## The best moves off the last good disk

After a power cut a peer is sure once it has heard every other. Answers add up over time. Let X hold the only good copy of the best, and
let Y answer before X is up. X starts beside Y, cut off from the rest, and gives Y the value. X is then wiped, and answers. Everyone has been
heard, and the best falls until Y is back.

**What any protocol must do.** Compare that run with one in which X never started before it was wiped. There the value is rightly gone. The
asker sees the same messages in both until it hears from Y again. So it must hear Y *after* the start of the X that answered. An old disk looks like
a good one, so the same holds for any two peers: each answer that it relies on must come after the start of every process whose answer it
relies on. Then all those processes were up at one moment, the last of their starts.

With 3% of peers down, all of 100 are up 5% of the time, and all of 600 one hundred-millionth of it. So a protocol either waits for such a
moment, or can be fooled by a long enough chain of moves.

| Option | Verdict |
|---|---|
| Wait for one ballot that every peer agrees to | Exact, and never ends at 600 peers under churn. It is the fast path whenever it does happen |
| Do not let an unsure peer take the value | Keeps the letter of the promise by losing the value for good |
| Hear everyone again whenever an answer comes from an empty disk | Misses old disks, and under churn every pass has such an answer |
| Hear everyone twice | Chosen |

With k passes the value must move k times, each time from a disk that is then lost to a peer that is then cut off. The second pass
costs nothing if all are up. Under standard churn it is dear: a simulated ring of 100 refused the best after a power cut for 1, 45, 53, 133 and 153 s
with one pass, and for 1, 154, 53, 318 and 264 s with two (`python -m tests.peer.measure_rescues`). We pay that once, as a wait is better than a
wrong answer. A third pass would pay as much again for a chain of three.

### What a fall still takes

The [model](agreement-checked.md#two-limits) lowers the best of five voters with four lost disks, of which no three are blank at one moment. Is that outside
the promise's limit?

Take the first recovery that ends without a value which a majority W has synced. Until then, a member of W lacks the value only from the loss of its disk until
it has caught up. If the recovery ended by a round, that round had a caught-up member of W in it, or every voter agreed to it and so all of W were blank together. So take
one that ended by passes. It heard every member of W in its second pass, and none had the value. Therefore **each peer of a majority had lost its disk, and had
not yet caught up, at some moment of one pass of one recovery; and no other voter had the value when it answered.**

That is the promise's limit if "at once" means "within one recovery", much as P1's means "within 30 s". It is not if it means "at one instant". The manual says which.
The span is short unless the recovering peer stays without a quorum: it tries a round about once a second, and in the model's trace three voters are caught up nearly throughout.

Since votes [say whether a disk is lost](lost-disks.md), this takes snapshots. A peer of W that answers the second pass without the value has not caught up, and so says that its disk is lost. If it later says
otherwise, that answer brings the value. So the asker has the value, or has all of W down as lost, and then it does not catch up. The model agrees: with five lost disks that say so, among three to five voters, the best never falls.

For snapshots, we looked for a rule that gives the stricter reading, on paper only:

| Rule | Verdict |
|---|---|
| Count the second answer only from the incarnation that gave the first | Exact: all of W are then blank between the passes. But any restart spoils a pass, and at 100 peers under churn a pass takes minutes, so it would seldom end |
| The same, in small rings only | Exact there. But a small ring with one peer always restarting would never finish, against P5 |
| A peer writes back what it has read before it counts as caught up | Ends this trace. The same chain then needs more losses |
| Use passes only while half of the voters stay not caught up, and add a third that writes to all | We believe that it is exact. It adds half to a wait that is already minutes long, and a second kind of evidence to the hardest protocol here. Not built |

## A second rollback of the whole ring

The ring is rolled back and works on. Then one peer and its holders come back on backups of the abandoned history, with higher boot ids.
The ledger kept the later life's row only if its clock was later too, and only in memory. With the clock set back and the witnesses restarted,
5 of 8 seeds said `resumed` without 33 s of work.

The mistake was to rank lives at all, which we did in [four ways](ordering-lives.md). A witness cannot know which of two lives is the later,
and need not: the peer's own version vector says which lives its state holds. So a witness now keeps every row that another life displaces, on
its disk, until the peer has been back at work for a minute. The peer checks each against its state. Covering is the only order left
among versions, and it also picks the copy to fetch. The boot id still says which row status shows.

We had rejected this, because the row of a life whose loss had been reported would make a later, intact restart say `recovered` again.
The state now carries a watermark of the losses that it has reported. That watermark, like the one that prunes the vector, hides a life only if
both its boot id and its time are below it.

## `new`

Take a ring whose every disk is wiped, and a ring that has never run, with the same run file. Each peer has the same input in both, so it gives
the same report, and in the second that must be `new`. If a peer is retired unheard, or a backup is out of reach, its disk is no input either.
What a protocol can do is not act on the report, and empty peers never start by themselves.

The excuse was wider than that in two ways. An unreadable disk counted as an empty one; see [bad disks](bad-disks.md). And the checker excused `new`
even with a restored disk in reach, which it now calls a breach.
