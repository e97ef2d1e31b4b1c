# Batches shrank for a long round trip

**Found by** [a run on real machines](../falcon-on-real-machines.md).

**How it showed.** With round trips of over a second, a peer's copies fell 40 s behind on a quick link, and a lost disk took 712 evaluations.

**Cause.** A batch that took over a second made the next one smaller, down to 32 KB, though its size was not the cause. Each pull also began with four names, and the sender slept for 4 s before it asked after its offer.

**Fix.** If even the smallest calls to a peer take over 0.25 s, that time is taken off a batch's. The islands' batches for another zone may then grow to 4 MB and begin with 160 names, and the sender does not sleep. Whether a link is congested is judged as before, so a router's queue does not pass for distance there.

With a delay of 1.2 s, the oldest copy was 40 s old before, 23 s with the discount alone, 20 s without the sleep too, and under 15 s with the larger batches.

**Test.** `tests/peer/test_long_round_trips.py`.

**Cost.** Behind a router with a long queue, a batch takes a second plus that queue. The peer still evaluates little while its round trips are that long.
