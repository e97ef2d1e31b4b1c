# A copy on the same machine hid a stale one elsewhere

**Found by** a model that tested the core.

**How it showed.** One machine ran 4 peers behind 10 Mbit/s. When it lost its disk, they resumed from up to 42 s before. Until then `under_replicated_s` had been at most 5.

**Cause.** A sibling confirms at once, and its copy counted everywhere: as the first copy, for the age of uncopied work, as proof that the link was not full, and in the link's measured speed. So the peers made more than the link could carry.

**Fix.** While a peer has a holder on another machine, a sibling's copy counts for none of those.

**Test.** `test_copies_on_siblings_hide_no_stale_copy_beyond_a_narrow_link` in `tests/peer/test_machines_as_domains.py`. The oldest work without a copy beyond the link was 21 s old, and is now 11 s old (simulated, one seed).

**Cost.** Such a machine slows down to its link, as a machine with one peer does. In that test its peers made 135 evaluations, where they had made 145.
