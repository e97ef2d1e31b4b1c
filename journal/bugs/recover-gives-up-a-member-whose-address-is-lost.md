# `recover` gave up a live member whose address the peer had lost

**Found by** the simulator, with seed 7200000221 and `--elastic`, on `813f0a3`.

**How it showed.** Peers 0 and 6 were on one side of a partition. A `recover` at peer 0 went on with peer 0 alone, and removed peer 6, which had been up for 15 s.

**Cause.** Peer 0 had started 0.4 s earlier on a damaged disk, which kept its config and lost the members' addresses. Its join addresses were dead or cut off. So it could not ask peer 6, and took
that for an absence. Peer 6 probed it half a second later.

**First fix.** In a peer's first 10 s, `recover` asked to be tried again while an absent member had no known address. That left two ways to the same answer. A member that was cut off during those 10 s had no chance to find the peer.
And a lone member probed about four absent ones a second, so in a large ring it needed minutes.

**Fix.** The 10 s count from the operator's first try, and the command repeats by itself. Each peer probes all the members between itself and the next live one within four turns of about a second. Those gaps cover the ring, so the wait has time for two sweeps.

**Tests.** `test_a_peer_that_has_lost_its_addresses_gives_the_others_time_to_find_it`, and `test_a_lone_member_of_a_large_ring_probes_every_other_within_that_time`.

**Cost.** Such a `recover` waits 10 s. A side makes one probe a second for every four absent members, so the last of 2,000 peers makes 500. A gap of up to four costs what it did.

**Not built:** a wait that grows with the ring, which would be half an hour at 2,000 peers; and refusing for good, which would leave no way on if the members are really gone.

**What it cannot do.** If the peer has also moved to a new address, and shares no live join address with a member, neither can reach the other. That member is given up as one behind a partition is, and joins again when they meet.
