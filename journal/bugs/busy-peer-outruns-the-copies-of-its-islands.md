# A busy peer outran the copies of its islands

**Found by** a model that checked a record of clients' requests.

**How it showed.** A peer made 16 results of 500 KB a second, on an uplink of 100 Mbit/s. When it lost its disk, with every holder up, it recovered a state that was 47 s old, and 61 s in another run.

**Cause.** A peer stopped only if no disk at all saved its work, and its own did. Each delta took longer than the last, since it held all that was made meanwhile.

**Fix.** At first, a peer that had sent over 1 MB at a time bred nothing while its newest copy was over 1.5 s old. [Admission](#results-that-each-fill-the-link) has replaced that rule.

**Test.** `tests/peer/test_narrow_uplinks.py`, `test_a_peer_does_not_outrun_the_copies_of_its_islands`. Simulated, the newest copy was up to 37 s old before the fix.

**Cost.** Such a peer evaluates only as fast as its link carries one copy in good time.

**What the first rule left.** The copy was late by about 1.5 s for each time that three copies of the results exceed the link, and by what was bred ahead. So a peer that makes them ten times too fast could still date its state over 15 s back, though only a few seconds of work are lost.

**Tried and failed.** The first fix made the peer rest for up to 15 s after a late copy had been *confirmed*. While that copy was under way it bred flat out, so a model that tested the fix still lost 81 s at 30 Mbit/s.
Rejected: to go by the age of the newest copy alone. A peer that is cut off would then stand idle, and gain nothing by it.
It also turned out that a peer which was cut off meanwhile stood idle for up to 15 s, against the 10 s of P7. It now goes on as soon as its holders are down.

The second fix stopped a peer for good if only its holders' disks were slow, as another such model found. Migrants kept its deltas large, and each was late. It now waits only until its own results are copied. A limit of 30 s on that wait [was a bug](copies-of-islands-never-catch-up.md).
That case still costs much: with weights of 150 KB, five results a second and holders that sync in 1 s or 1.6 s, the peer made 52 and 24 evaluations where the others made 222 (real peers, slept, one run each). The test is `test_a_peer_goes_on_though_its_holders_disks_are_slow`.

## Results that each fill the link

Four real peers with three evaluators each made results of 12 MiB in 1 s (slept), on a machine whose cores were overloaded. With links capped at 150 Mbit/s, a peer that lost its disk resumed from state that was 29 s old,
with 4 of its 18 evaluations (one run). At 1 Gbit/s the state was 30 s old in one run of two. In the capped run, evaluations went on for about 20 s after the first results, and then stopped. A late copy stops only the breeding, and the children that were bred ahead are still evaluated.

It was simulated with results of 400 KB. One fix was tried first: a peer whose copy is late withdraws its queued children each second, and begins none of them.

| Link | Greatest age of the newest copy, and evaluations in 50 s | With the withdrawal |
|---|---|---|
| 0.8 MB/s | 19 s, 39 | 14 s, 35 |
| 0.4 MB/s | 42 s, 19 | 37 s, 11 |

It was not kept, because the queue is only a part of the cause: 11 results cross the narrower link in 11 s. A trace of one peer's uplink, by priority and second, showed the rest. For most of 25 s the first copy got 32 KB of the link's 400 KB a second, or less.

| Cause | Fix |
|---|---|
| A leader of up to 500 KB was sent without credit. Hedges kept 3 to 7 s of them in the queue, so every batch seemed slow and slots shrank to their least | Only what the link carries in 0.1 s goes without credit |
| Nothing bounded the results under way | `saved/admission.py`: what healthy holders lack, and what is under way will add, must cross the link in 4 s. If too much was begun, the queue is withdrawn |
| A version that gained only a migrant did not count as a first copy. It took 13 s at a sixteenth of a slot, and blocked its holder | Any version newer than every confirmed one does |
| Further copies yielded to leaders for 30 s, and evaluation stood still meanwhile | After 5 s they go first |
| The first copy yielded a sixteenth of a slot to entries, and leaders took the link before its first pull | It yields half. Leaders yield from its offer on, and after 3.5 s so do entries that have two copies |

A plain limit on the evaluations under way would idle a machine whose evaluations are long. So each counts only until the link could have carried its result, which spaces their starts and thereby their ends.
The speed is that of the islands' own batches. To time whole offers would take one holder's slow disk for a narrow link.

These are the greatest ages of any peer's newest copy, simulated, over four or eight seeds. Each row adds to the one above.

| Change | 0.2 MB/s | 0.4 MB/s | 0.8 MB/s |
|---|---|---|---|
| None (one peer, one seed) | Not run | 42 s | 19 s |
| Credit, admission, and half a slot | 38 to 78 s | 17 to 31 s | 12 to 18 s |
| Migrants, and late further copies | 37 to 39 s | 14 to 17 s | 8 to 12 s |
| Leaders yield from the offer on, and start with small batches | 22 to 35 s | 10 to 19 s | Not run |
| Entries yield to a late first copy | 18 to 28 s | 9 to 14 s | Not run |

On real peers with results of 12 MiB and links of 1 Gbit/s, the reproduction passes (one run).

**Tried and failed.** With the first copy always above entries, 14 entries missed their 30 s at 40% packet loss. With a whole slot beside the last copies of entries, those took over 44 s in place of 30.
At first a holder without any copy did not count, so a peer ran flat out for 20 s after a cut. Beginning only one evaluation for each evaluator until the first result gained 2 s at 0.4 MB/s, and would slow every start.

### The first results

The greatest ages were those of the start, when six or seven results were made before their size was known, and nothing had measured the link. `tests/peer/test_narrow_links.py` has that at 0.2 MB/s. Replies to draws of migrants still go without credit.
Nothing slows the migrants that a peer takes in, or clients' submits. On a full link the *oldest* of the three copies was 15 to 30 s behind, and up to 95 s at 0.2 MB/s. The peer begins nothing meanwhile.

In a trace of that test, five results were made blind, and need 10 s. Leaders had the link for 4 s before the first copy's first batch. Two small changes were tried on 12 seeds, and neither was kept:

| Design | Mean of the greatest ages | Seeds with 15 s or more |
|---|---|---|
| As it is | 19.8 s | 12 |
| Leaders begin with 32 KB on a path that is not measured, and that batch sizes the slot | 18.9 s | 10 or 11; the ages were rounded |
| Leaders yield from a result on, and not from its offer | 20.0 s | 12 |

It took all of the following together. A session has one evaluation under way for each evaluator, or three if that is more, until its first result, whose size then counts at once. Until some results have had a copy, the backlog may be only 1 MB.
Beside a late first copy, leaders and further copies get 2 KB at a time. These are means of the greatest ages on eight seeds, simulated:

| Design | Weights in records | In bundles |
|---|---|---|
| Before | 19.8 s | 19.8 s |
| One round at first, and both changes above | 19.7 s | 16.9 s |
| **Also the small backlog, and 2 KB beside a late copy** | 11.6 s, at most 13 | 10.2 s, at most 11 |

The cost is that fewer children are bred ahead during a session's first evaluation, and that large results come more slowly until the first have a copy.
