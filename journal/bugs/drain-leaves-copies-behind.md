# While most of a ring with large weights was drained, new results had no copy

**Found by** a campaign of random scenarios (seed 441000656, `--elastic`, on `54b449c2`). The loss is fixed; that such a drain takes over a minute is open.

**How it showed** In simulation, 19 of 22 peers with weights of 20 MB were drained at once. 15.7 s later, 11 peers lost their disks. Five of them resumed without results that were
15.1 to 16.5 s old, where P2 allows 15 s. One lacked nine results, and the others one each. All reported `recovered` with the time of their state, and two later found their missing result. No acknowledged result was lost.

**Cause** A holder that is leaving refuses every change at once, and its owner no longer counts it as a holder. A new holder saves a state only when it has all of its weights. So if all three holders of
a peer leave together, nothing new is copied until one new holder has everything. Here three peers had to fetch about 350 MB for each of the others. Their links of 100 MB/s were about 90% full or more,
and after 15 s the two holders of one peer had 4 and 8 of its 20 bundles. That peer made seven more evaluations meanwhile. The checker is right.

The peer should stop after 10 s, and does not. It judges a holder only while an offer to it is open, and one without a copy from the start of that offer. The holder answers each at once with "not yet", probably because it is still fetching the older copy
that a leaver passed on. A peer that kept its disk made 16 evaluations between 23 and 59 s after the drain, nearly its full pace, with no confirmed copy. So the loss can be as long as the backlog.

**Possible fixes** Neither is in 0.4.0.

- A leaving holder takes changes until its successor has a whole copy, as one that a newcomer displaces does. That changes when a hand-over is complete.
- A peer stops as soon as it has no confirmed copy. That loses less, but the evaluations under way still end and have no copy, so the promise is still broken.
  A stop after 10 s without one was tried. It took those 16 evaluations to none, but the test still lost the same 10 results.

**Fix** Both are in now. An owner keeps sending its changes to holders that are leaving while no holder that stays has a current copy, and a leaver takes them until it has passed that state on.
The drain of the test ends at about the same time as before.

**Test** `tests/peer/test_copies_during_a_drain.py`. The slow drain is `tests/known_issues/test_large_drain.py`.


**A later trace of the slow drain.** Each of the three that stay must fetch every state, and the one that is wiped at 20 s begins again. It took 5.5 GB in the first minute, on a link of 100 MB/s.
[Ordering the copies](leavers-wait-for-third-copies.md) moves no byte off that link: the last peer left after 69 s in place of 65 s. Only fewer copies would be in time, and a drain has no deadline that could justify them.

**Later.** [A change of design](../leaving-with-two-copies.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
