# A calm ring called its niches incomplete

**Found by** seed 440000406 on `34c9786c`: two peers with 64 evaluators each, and no fault yet.

**Cause.** An elite had all its copies. Before the next poll, a newer result of the same peer beat it, and the outbox forgot it. Only its holders could then report it, and each does so once its copy is 1 s old.
The poll fell between those two moments, saw an elite with one copy, and called the list incomplete. By the timers, a poll just before both could have left it out of a complete list for up to 5.8 s, where 5 s are promised. No run showed that.

**Fix.** A copied elite stays in the outbox until the index has it, or has one that beats it.

**Test.** `test_a_copied_elite_is_reported_until_the_index_has_it_though_a_newer_result_beats_it` in `tests/peer/test_outbox.py`.
