# A backup waited for a member that had died with its peer

**Found by** `test_it_outlasts_the_peers_that_it_reads_and_needs_to_reach_only_one`, which failed once in CI. The backup said that one member of an island had no intact copy in reach, until its time was up. Nothing was lost, and the answer was cautious.

**Cause.** A peer's inventory named a member that it had not yet copied, and the peer was killed before the fetch. Its version of the islands covered the holders' versions, so every later round listed that member again.

**Fix.** A silent peer's version that was not fetched whole gives way to the copy on one of its holders, which is what a backup begun a second later would have read. Excusing the member would have been shorter. But the island would then have a hole, while the holder's copy still has the member that the lost one displaced. If no holder answers, the version stays and the backup is incomplete.

**Test.** `test_islands_with_a_member_that_died_with_its_peer_give_way_to_their_copy` in `tests/ring/test_backups.py` plants such a member, and failed with the same words.
