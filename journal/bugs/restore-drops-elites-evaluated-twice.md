# A restore dropped elites that were evaluated twice

**Found by** a model that tested fronts and niches.

**How it showed.** Up to 9 of 400 cells were worse than in the backup, and the list was complete.

**Cause.** An import took only the best result of an id, by its score alone.

**Fix.** It orders results as the ring does, and imports an outdone elite as a repeat.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** None.
