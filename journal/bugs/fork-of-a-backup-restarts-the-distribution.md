# A fork of a backup began its evolution strategy at `start`

**Found by** a model that tested the operator's tools.

**How it showed.** The old best was 0.51. The fork's samples scored 1.02, and still 0.85 after 800 evaluations. They now begin at 0.51.

**Cause.** The hub made the first generation as soon as it had no part in hand, from the best of its own island. No peer has a part of a backup at first.

**Fix.** The first generation waits while the ring can import more. The hub then polls, and begins at the ring's best. It does not wait for the import's end, since one missing folder would then keep the strategy from ever beginning.

**Test.** `tests/peer/test_distribution.py`. Its first version showed nothing of the score, since a simulated old run has another problem than its fork.

**Cost.** The strategy begins only when the slowest peer has imported its share. Until then the islands breed.
