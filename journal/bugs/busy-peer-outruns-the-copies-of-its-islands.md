# A busy peer outran the copies of its islands

**Found by** a model that checked a record of clients' requests.

**How it showed.** A peer made 16 results of 500 KB a second, on an uplink of 100 Mbit/s. When it lost its disk, with every holder up, it recovered a state that was 47 s old, and 61 s in another run.

**Cause.** A peer stopped only if no disk at all saved its work, and its own did. Each delta took longer than the last, since it held all that was made meanwhile.

**Fix.** Once it has sent over 1 MB at a time, a peer breeds nothing while its newest copy is over 1.5 s old. That holds only while copies move: some holder has confirmed one, or asked for a further batch, in the last 15 s.

**Test.** `tests/peer/test_narrow_uplinks.py`, `test_a_peer_does_not_outrun_the_copies_of_its_islands`. Simulated, the newest copy was up to 37 s old before the fix.

**Cost.** Such a peer evaluates only as fast as its link carries one copy in good time.

**What is left.** The copy is late by about 1.5 s for each time that three copies of the results exceed the link, and by what was bred ahead. So a peer that makes them ten times too fast can still date its state over 15 s back, though only a few seconds of work are lost.

**Tried and failed.** The first fix made the peer rest for up to 15 s after a late copy had been *confirmed*. While that copy was under way it bred flat out, so a model that tested the fix still lost 81 s at 30 Mbit/s.
Rejected: to go by the age of the newest copy alone. A peer that is cut off would then stand idle, and gain nothing by it.
That tester also found that a peer which was cut off meanwhile stood idle for up to 15 s, against the 10 s of P7. It now goes on as soon as its holders are down.

The second fix stopped a peer for good if only its holders' disks were slow, as another such model found. Migrants kept its deltas large, and each was late. It now waits only until its own results are copied. A limit of 30 s on that wait [was a bug](copies-of-islands-never-catch-up.md).
That case still costs much: with weights of 150 KB, five results a second and holders that sync in 1 s or 1.6 s, the peer made 52 and 24 evaluations where the others made 222 (real peers, slept, one run each). The test is `test_a_peer_goes_on_though_its_holders_disks_are_slow`.

## Results that each fill the link

This is open. Four real peers with three evaluators each made results of 12 MiB in 1 s (slept), on a machine whose cores were overloaded. With links capped at 150 Mbit/s, a peer that lost its disk resumed from state that was 29 s old,
with 4 of its 18 evaluations (one run). At 1 Gbit/s the state was 30 s old in one run of two. In the capped run, evaluations went on for about 20 s after the first results, and then stopped. A late copy stops only the breeding, and the children that were bred ahead are still evaluated.

`tests/known_issues/test_narrow_links.py` simulates it with results of 400 KB. One fix was tried: a peer whose copy is late withdraws its queued children each second, and begins none of them.

| Link | Greatest age of the newest copy, and evaluations in 50 s | With the withdrawal |
|---|---|---|
| 0.8 MB/s | 19 s, 39 | 14 s, 35 |
| 0.4 MB/s | 42 s, 19 | 37 s, 11 |

It was not kept, because the queue is only a part of the cause: 11 results cross the narrower link in 11 s. The rest has not been traced. Migrants, leaders and further copies share that link with the first copy.
