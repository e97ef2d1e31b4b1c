# Voting is not enough to vouch for the best

## The problem

After a whole-ring power cut nobody votes, so the first design lets a peer vote once all but a tenth have answered. An independent
check on real peers split ten peers six to four, set a record on the six, cut the power, brought five back from old copies and kept the
sixth away. The nine showed an older best. Only five disks were lost, which is not a majority.

The same check wiped nine disks of ten. The nine said `new`, and that the archive was empty, while the tenth held the run.

The nine cannot tell either case from a harmless one. An old copy looks like a good disk, and nine empty disks look like a new ring
with one broken machine. So whatever they answer in the harmless case, they answer in the other.

## Options

| Option | Verdict |
|---|---|
| Keep the rule, stricter where a loss can be seen (empty disks, unknown boots), and state that an absent peer counts as a lost disk | Built first (`a825098`). The breach stayed, and the checker's excuse for it was wider than the promise. A stated limit is no fix |
| Show a value only once a majority and a tenth have synced it | Not built. Seven peers of twelve could show no new record, and a value on one absent disk could still be missed |
| Wait for every peer before voting | Not built. A peer that is gone could never be retired, as retiring needs votes |
| A fact "recovered without peers X", cleared when they answer | Not built. It is stored state that an old disk can lose too |
| Two strengths of the same catch-up: *voting* as before, *sure* with everyone | Chosen |

A boot is sure when a sure majority has answered it, or every unretired peer has. Nothing is stored, and the special cases of the first
option went. The price is that after a power cut one missing machine in 600 makes the best unreadable until an operator acts. Under
standard churn, a simulated ring of 100 refused for 60 to 90 s, until each peer that was down had been up once.

## What we got wrong on the way

The first version of this (`1c0548d`) was broken four ways within the hour, three by the independent check and one by a review.

- **The start was an exception.** We let `start` go ahead with nine in ten, and made its witnesses sure, reasoning that an operator who
  starts a run vouches that it has no past. But repeating `start` is documented as harmless. On a wiped ring it lowered the best.
  Now only a sure ring starts. That also removed the start's random id and its poll, our third attempt at deciding who may say `new`.
  A lab with a broken machine must start its ids elsewhere, or retire them, before the run begins.
- **Retired peers that had returned still counted**, but nobody waited for them after a restart. With two of five retired, one lost disk
  lowered the best. They no longer count.
- **Finishing needed only voters.** Five old disks forgot an extension of the stop rules, and the run finished 3 s before the intact
  disk came back. It now needs sure peers.
- **Waiting was dear.** Every unsure peer kept asking the hub for the whole table: 95 to 373 KB/s there, at 200 simulated peers. They now
  ask the missing peers directly when those appear, and the hub ever more seldom.

## What is left

Answers are added up over time, since 600 peers under churn are never all up at once. A review moved a value from the last unheard peer
to one that had already answered and was cut off, and then replaced the first one's disk. The best fell until the heal. It takes old
disks on a majority, a partition, and an operator who gives up the one good disk. We know of no cure short of a ballot that every peer
answers, and the guarantees state it.
