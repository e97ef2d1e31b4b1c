# Streams from `rng.spawn` repeated in every worker

**Found by** a model that used `minimize`.

**How it showed.** Four workers drew the same noise.

**Cause.** Reseeding changed the state, but not the `SeedSequence`.

**Fix.** It renews that too.

**Test.** `tests/optimize/test_spawned_streams.py`.

**Cost.** None.
