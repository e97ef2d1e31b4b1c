# After neighbours crashed, exact ranks lacked a leader that had all its copies

**Found by** a model that checked a record of clients' requests.

**How it showed.** Four neighbours of 10 were killed just after one had logged `replicated`. Then `top` called ranks exact without that result, in one round of six.

**Cause.** Until the next poll, only the finder, the holders and two random peers knew of a new leader. Those two could be holders, or die with them, and they were told after the event was logged.

**Fix.** The peers that are told hold no copy, and are told before the event. They are 2 to 4: in a ring of up to 14 that is enough for every majority to have a peer that knows. In a larger ring, four random peers must die within one poll as well as the finder and its holders.

**Test.** `tests/peer/test_what_outlives_a_peer.py`.

**Cost.** In a large ring, two more datagrams for each new leader, and two more peers name it in a poll.

**Tried and failed.** Calling no rank exact while all holders of some segment are silent was rejected. It would void most lists in a small ring with three peers down, although the index has their leaders. The remaining chance is that of the documented exception: a result that is only on peers that are down appears when they are back.
