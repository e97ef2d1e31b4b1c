# `recover` gave up a live member whose address the peer had lost

**Found by** the simulator, with seed 7200000221 and `--elastic`, on `813f0a3`.

**How it showed.** Peers 0 and 6 were on one side of a partition. A `recover` at peer 0 went on with peer 0 alone, and removed peer 6, which had been up for 15 s.

**Cause.** Peer 0 had started 0.4 s earlier on a damaged disk, which kept its config and lost the members' addresses. Its join addresses were dead or cut off. So it could not ask peer 6, and took
that for an absence. Peer 6 probed it half a second later.

**Fix.** In a peer's first 10 s, `recover` asks to be tried again while an absent member has no known address. The command does so by itself.

**Test.** `test_a_peer_that_has_lost_its_addresses_gives_the_others_time_to_find_it`.

**Cost.** Such a `recover` waits up to 10 s. The wait is no proof: a lone survivor probes about four absent members a second, so in a large ring it can take longer to find this one. It is then given up, and
joins again when the two meet, as after any mistaken `recover`.
