# The first elites of a run waited for a floor

**Found by** a campaign of random scenarios (seed 853000158, `--zones`).

**How it showed.** A peer's first 48 results came at once, and `front` truly called itself incomplete in a calm ring.

**Cause.** Until there is a floor, a peer sends only its best few results for each poll. Elites of low rank waited 2 s for their turn, and are overdue after 1.5 s.

**Fix.** A result that is an elite both in the index and in its outbox is sent at once.

**Test.** `incomplete-front` in `tests/peer/test_mended_seeds.py`.

**Cost.** Some results are copied that another peer's would have beaten a poll later. In one simulated start of 40 peers with 32 evaluators and three objectives, 10,053 of 30,500 results got copies, against 8,457. A large real ring was not measured.
