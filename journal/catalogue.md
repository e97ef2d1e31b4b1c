# The catalogue of acknowledged entries

## The problem

`lost_entries` was [inferred from a tally](bugs/status-calls-a-ring-with-lost-entries-healthy.md) of each segment: a count and four ids. On real peers it said 33 for 110, and 138 for 97.
It said 0 if later entries made up the number, or if the entry was newer than its owner's last row. `status` then called the ring healthy.

## Options

| Option | Verdict |
|---|---|
| Grow-only counts of acknowledgements, against the distinct entries held | Not built. Two peers can acknowledge one entry: a submit that is retried across a partition, or a holder that steps in for the owner. Only the id shows that they are the same, so the alarm would never end |
| A sketch that gives the difference of two sets, such as an invertible Bloom filter | Not built. Adding a key twice corrupts it, so it has the same fault |
| A sample of the ids, which does merge | Not built. It misses small losses |
| Each segment's ids on a few more peers | Not built. Those lists need placement and repair of their own, and a wave that takes a third of the ring takes some of them |
| **Every key on every peer** | Chosen |

We had [rejected the last](recover.md#counting-what-was-lost) for its size: 800,000 ids after three weeks. That was a wrong guess. The first 8 bytes of an id tell it apart, so those take 6.4 MB in a sorted array.
Each leader already goes to every peer, with a label of 40 bytes. The keys ride on the census, so they add no message. Only the two witnesses cost one each, for a submit or a batch of promotions.

With the keys the question is plain: which of these does nobody hold? A member asks it of its own segment, from memory, and the ring is polled only while the answer is not the known one. So a loss that has been counted costs no more polls, where the tally cost two every 5 s for ever.

Two things came up while building it.

- **A member that is down.** To wait for every member would hide all losses in a fleet where one is always down. To wait only for the usual holders raises a false alarm if a stand-in has the last copy. So each row named the parts of the ring in which its peer had entries, and only those waited. [That has gone](#unfound-is-not-lost).
- **A lost leader that comes back from an island** came back as a plain leader, and was dropped again once the floor passed it. A holder now pins any entry that is in the catalogue.

## What cannot be counted

A loss shows only if some survivor knows that the entry existed. Take two runs that differ in one submit, and stop every peer that has heard of it. The survivors are in the same state in both runs, so they give the same count, and one is wrong.
More witnesses only move that line, unless an acknowledgement waits for every peer. At the acknowledgement the holders know, and two witnesses are told. After the next census all live peers know, and 2 s later their disks do.

### Behind a cut

In the scenario `news-behind-a-cut`, entries are acknowledged 0.8 s after a census, and the ring is cut in half 1.3 s later. Then 28 of 31 disks are wiped, and the count lacked entries although the other three had been on the acknowledger's side. There were two causes.

- **The news waited for the token.** One side had none until it had made its own, 5 s later. Now a peer that has witnessed a key broadcasts it if no census has published it in 2.3 s, or 2.7 s if another peer gave the acknowledgement.
  To broadcast every key at once would need no timer, but at a finish each of 600 owners would tell 600 peers. To ask a hub for a census would share that work, but it waits for hubs and relays beyond the cut, a second for each.
  A peer on a full core still waits for the census, since the load is why that is late.
- **Keys that came during a commit were saved only with the next census.** I expected the broadcast to be enough, and the scenario still failed: the first broadcast began a commit, and those that came milliseconds later missed it. They now follow at once.

What is left is the other side of the cut. Take two runs that differ in one submit, which is acknowledged on one side just as the cut begins. No message crosses, so the peers of the other side are in the same state in both. If only their disks survive, they give the same count in both, and one is wrong.
The only escape is an acknowledgement that waits for a peer on every side that a cut might make, and that is every peer. One machine that is down would then stop all acknowledgements. `recover` says that its count is a lower bound if a segment has lost its holders and witnesses.

`tests/peer/test_news_behind_a_cut.py` has the scenario, and a ring in which no census comes at all.

The witnesses were [random at first](bugs/recover-misses-an-entry-whose-witnesses-went-too.md). They now follow from the config, so `recover` can see that a segment has lost them all, and says so.

The witnesses are told before a submit is answered. So an entry counts if its peer and its holders all fail between the two, although no client was told. No order of the messages avoids both that and a miss. The checker counts only answered submits, and took that for a breach in one random scenario.

Two ids with the same first 8 bytes count as one. Among 800,000 entries that has a chance of 2 in 100 million.

## Unfound is not lost

A member that is down may have taken a copy as a stand-in since the last row of it that a survivor has. That is seconds before its end, or as long as it was cut off. If all other copies were then lost, that entry was counted although a member had it.

| Option | Verdict |
|---|---|
| Each row also names the five segments for which its peer is a likely stand-in | Tried in 463184c7. It ended the false count in its test, but a true loss then went uncounted while an unrelated member of twelve was down |
| A notice from each stand-in before its first copy | Not built. It would not help one that is cut off |
| Wait for every member | Right, but by itself it hides all losses in a fleet where one is always down |
| **Wait for every member, and report the rest under another name** | Chosen |

The fault was to make one number answer two questions. What no peer in reach has is known exactly, and is `unfound_entries`. It is `lost_entries` once every member has answered. Nothing is inferred from rows any more.

For the new count to mean what it says, it must include entries whose holders are only down. So a segment's first live holder compares it, not just its owner, and the token's holder asks about segments whose holders are all down. To ask about every segment whose owner is down would be simpler, but is a poll every 4 s for ever in a ring with churn.
A smaller side counts nothing as unfound, since it would list most of the archive. An unfound entry that is still on an island is archived again, as a lost one is.

Of 400 random scenarios with 4 to 16 peers, two showed unfound entries with every member in reach. In one, a retired peer counted as silent while its removal waited for `recover`. In the other, a verdict from before a mass wipe outlived the return of all peers by 17 s. Both are fixed, and are the regressions `unfound-*.toml`.

**Cost.** In a ring in which some member is always down, a true loss stays unfound. So that has an alert of its own.

## Scores

A peer that finds a lost entry on an island archives it again. With keys alone, it could not tell the entry from [a worse evaluation of its structure](bugs/lost-entry-is-still-on-an-island.md). So the catalogue has each key's best acknowledged score, in a second array: 12.8 MB in place of 6.4 after three weeks.
The fingerprints by which peers reconcile cover the scores, or a peer that had missed a better score would never get it. Keys that an earlier release stored have no score, and get it from their holders at the next start.

A structure that is archived anew, by a submit or as a leader, ends the loss whatever its score. Otherwise submitting a noisy structure again would end the alarm only half of the time.

## Checks

`tests/peer/test_lost_entries.py` and `test_uncounted_losses.py` compare the count with the `archived` events and the disks, in the simulator. In those runs the tally said 38 for 53, 60 for 65, and three times 0 for 1.

In 198 random scenarios of up to 14 peers, we compared each verdict with what the members held. Twelve had a loss, and one verdict named entries that a member had: it had been cut off for 15 s, most of its side then lost their disks, and it never returned.

On 10 real peers, four were killed just after a submit and started on empty folders. Of 177 acknowledged entries, 13 could not be read. The six others all said 13 within 12 s of that start, and 0 for the first 9 s. That is one run.

With 800,000 keys and no scores, a start spent 0.9 s of CPU on sorting them, and a census that added 4,096 took 11 ms. With scores, on busy cores, a start takes 1.5 to 1.8 s where keys alone take 1.0 to 1.4, and that census about 40 ms.

`tests/ring/test_unfound_entries.py` takes real peers from unfound to lost.
