# A catalogue that half of the peers lacked stayed so, and a loss was counted late

**Found by** a simulated scenario, `news-behind-a-cut`, on one seed of four, after other fixes had shifted its timing.

**How it showed.** After most disks were wiped, about half of the peers knew of nine more acknowledged entries than the rest. Those that were to hold them were among the rest, so for 20 s `status` counted none of them as lost.

**Cause.** A peer reconciled only after several censuses in a row had differed from its own catalogue. The token's holders were of both kinds in turn, so each peer's count kept going back to 0.

**Fix.** A peer also reconciles when it hears the same differing edition a second time.

**Test.** `test_a_peer_reconciles_although_every_other_census_lacks_what_it_lacks` in `tests/peer/test_news_behind_a_cut.py`, beside that scenario.
