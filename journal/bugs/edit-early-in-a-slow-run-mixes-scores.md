# An edit early in a slow run passed, and old and new scores mixed

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** Three peers had one result each when the fitness was edited. All were verified, and the export ranked the three old scores above all new ones. Before the first result, the new code resumed the old code's checkpoints.

**Cause.** One sample alone convicted nobody, as it may be a fluke, and a peer gave samples away only once it had two. A result of over 12 MB was never a sample. A checkpoint did not say what had made it.

**Fix.** After an edit one sample is enough, and peers share a single one. A large result is a sample without its weights. A change under a running peer that has nothing to repeat is refused, or its result would become the yardstick. An edit before the first result forgets the earlier passes. For checkpoints see [the next](checkpoints-of-wrong-data-are-resumed.md).

**Test.** `tests/peer/test_check_blind_spots.py`.

**Cost.** A harmless edit is refused if the only result was a fluke.
